#include "workload/measure.h"

#include <algorithm>
#include <cmath>
#include <iostream>
#include <thread>

#include "fuse/control_client.h"

namespace sparsefs::workload {
namespace {

constexpr double kStopPollSeconds = 0.1;

Result<nlohmann::json> query_counters(const std::filesystem::path& directory) {
  return fuse::query_mount(directory, {{"command", "stats"}});
}

std::string dump_json(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

std::string format_bytes(double byte_count) {
  if (byte_count >= kGiB) return std::format("{:.2f} GiB", byte_count / kGiB);
  if (byte_count >= kMiB) return std::format("{:.1f} MiB", byte_count / kMiB);
  return std::format("{:.1f} KiB", byte_count / kKiB);
}

// The suffix of `key` gives the unit. An object inherits it, as in "cycle_seconds": {"p50": ...}.
std::string format_value(std::string_view key, const Json& value) {
  if (value.is_object()) {
    std::string text;
    for (const auto& [name, field] : value.items()) {
      text += std::format("{}{} {}", text.empty() ? "" : ", ", name, format_value(key, field));
    }
    return text;
  }
  if (key.ends_with("bytes")) return format_bytes(value.get<double>());
  if (key.ends_with("bytes_per_second")) return format_bytes(value.get<double>()) + "/s";
  if (key.ends_with("seconds")) {
    const double seconds = value.get<double>();
    return seconds < 1 ? std::format("{:.2f} ms", seconds * 1000) : std::format("{:.2f} s", seconds);
  }
  return dump_json(value);
}

std::string format_label(std::string key) {
  for (const std::string_view suffix : {"_bytes", "_seconds"}) {
    if (key.ends_with(suffix)) key.resize(key.size() - suffix.size());
  }
  if (key == "bytes_per_second") return "throughput";
  std::ranges::replace(key, '_', ' ');
  return key;
}

std::string format_record(const Json& record, const std::string& indent) {
  std::string text;
  for (const auto& [key, value] : record.items()) {
    if (value.is_object() && !value.contains("p50")) {
      text += indent + format_label(key) + "\n" + format_record(value, indent + "  ");
    } else if (!value.is_array()) {
      text += std::format("{:<20} {}\n", indent + format_label(key), format_value(key, value));
    }
  }
  return text;
}

}  // namespace

double get_unix_time() { return std::chrono::duration<double>(get_wall_time().time_since_epoch()).count(); }

Status sleep_for_seconds(double seconds, const std::stop_token& stop_token) {
  const Stopwatch stopwatch;
  while (!stop_token.stop_requested()) {
    const double remaining_seconds = seconds - stopwatch.get_seconds();
    if (remaining_seconds <= 0) return {};
    std::this_thread::sleep_for(std::chrono::duration<double>(std::min(remaining_seconds, kStopPollSeconds)));
  }
  return make_error(ErrorCode::kCancelled, "interrupted");
}

Json summarize_samples(std::vector<double> samples) {
  std::ranges::sort(samples);
  const auto get_percentile = [&](size_t percent) { return samples[(samples.size() * percent + 99) / 100 - 1]; };
  return {{"p50", get_percentile(50)}, {"p99", get_percentile(99)}, {"max", samples.back()}};
}

TrafficMeter::TrafficMeter(std::filesystem::path directory)
    : directory_(std::move(directory)), initial_counters_(query_counters(directory_)) {}

void TrafficMeter::add_traffic(Json& record) const {
  if (!initial_counters_) return;
  const auto counters = query_counters(directory_);
  if (!counters) return;
  const auto get_increase = [&](const char* name) {
    return counters->value(name, int64_t{0}) - initial_counters_->value(name, int64_t{0});
  };
  for (const char* name : {"store_sent_bytes", "store_received_bytes", "peer_received_bytes"}) {
    record[name] = get_increase(name);
  }
  // After compression, but without parity and retries.
  record["stored_bytes"] = get_increase("uploaded_bytes") - get_increase("compression_saved_bytes");
}

Json TrafficMeter::get_metric_increases() const {
  Json increases = Json::object();
  if (!initial_counters_) return increases;
  const nlohmann::json counters = query_counters(directory_).value_or(nlohmann::json::object());
  for (const auto& [name, value] : counters.items()) {
    if (!value.is_number()) continue;
    const double increase = value.get<double>() - initial_counters_->value(name, 0.0);
    if (increase != 0) increases[name] = std::round(increase * 1e6) / 1e6;
  }
  return increases;
}

void print_record(const Json& record, bool is_json) {
  std::cout << (is_json ? dump_json(record) + "\n" : format_record(record, "")) << std::flush;
}

void print_progress(std::string_view label, const Json& record) {
  std::string text;
  for (const char* key : {"elapsed_seconds", "flush_seconds", "written_bytes", "read_bytes", "bytes_per_second"}) {
    if (record.contains(key)) text += std::format("  {} {}", format_label(key), format_value(key, record[key]));
  }
  std::cerr << std::format("{:<12}{}\n", label, text);
}

}  // namespace sparsefs::workload
