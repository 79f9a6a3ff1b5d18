#include <array>
#include <iostream>

#include "base/call_context.h"
#include "base/config_reader.h"
#include "cli/command.h"
#include "cli/output.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

// Column titles and metric names.
constexpr std::array<std::pair<const char*, const char*>, 7> kByteRates{{{"WRITE/s", "written_bytes"},
                                                                         {"READ/s", "read_bytes"},
                                                                         {"SAVED/s", "compression_saved_bytes"},
                                                                         {"TO STORE/s", "store_sent_bytes"},
                                                                         {"FROM STORE/s", "store_received_bytes"},
                                                                         {"TO PEERS/s", "peer_sent_bytes"},
                                                                         {"FROM PEERS/s", "peer_received_bytes"}}};
constexpr size_t kLinesPerHeader = 20;

// A ratio is null for an interval in which its denominator did not change.
nlohmann::json summarize_interval(const nlohmann::json& before, const nlohmann::json& after, double seconds) {
  const auto get_increase = [&](const char* name) { return after.value(name, 0.0) - before.value(name, 0.0); };
  const auto divide = [](double dividend, double divisor) {
    return divisor > 0 ? nlohmann::json(dividend / divisor) : nlohmann::json();
  };
  const double cache_read_bytes = get_increase("cache_read_bytes");
  nlohmann::json sample = {
      {"dirty_bytes", after.value("dirty_bytes", 0.0)},
      {"open_files", after.value("open_files", 0.0)},
      {"commits", get_increase("commits")},
      {"io_errors", get_increase("io_errors")},
      {"mean_flush_seconds",
       divide(get_increase("flush_total_seconds_sum"), get_increase("flush_total_seconds_count"))},
      {"cache_hit_ratio",
       divide(std::max(0.0, cache_read_bytes - get_increase("cache_miss_bytes")), cache_read_bytes)}};
  for (const auto& [title, name] : kByteRates)
    sample[std::format("{}_per_second", name)] = get_increase(name) / seconds;
  return sample;
}

std::string format_header() {
  std::string line;
  for (const auto& [title, name] : kByteRates) line += std::format("{:>13}", title);
  return line + std::format("{:>11}{:>5}{:>6}{:>8}{:>9}{:>7}\n", "DIRTY", "HIT", "FILES", "COMMITS", "FLUSH", "ERRORS");
}

std::string format_sample(const nlohmann::json& sample) {
  const auto format_size = [&](const std::string& key) { return format_byte_size(sample.at(key).get<uint64_t>()); };
  const auto format_ratio = [&](const char* key, double scale, const char* unit) {
    return sample.at(key).is_null() ? "-" : std::format("{:.0f}{}", sample.at(key).get<double>() * scale, unit);
  };
  std::string line;
  for (const auto& [title, name] : kByteRates)
    line += std::format("{:>13}", format_size(std::format("{}_per_second", name)));
  return line + std::format("{:>11}{:>5}{:>6}{:>8}{:>9}{:>7}\n", format_size("dirty_bytes"),
                            format_ratio("cache_hit_ratio", 100, "%"), sample.at("open_files").get<uint64_t>(),
                            sample.at("commits").get<uint64_t>(), format_ratio("mean_flush_seconds", 1000, "ms"),
                            sample.at("io_errors").get<uint64_t>());
}

class TopCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("MOUNTPOINT", &mountpoint_, "A mount, or any path in it");
    arguments.add_optional("--interval", &interval_, "Time between samples");
    arguments.add_optional("--count", &sample_count_, "Exit after this many samples (default: at SIGINT)");
    arguments.add_optional("--json", &is_json_, "Print one JSON object a line");
  }

  Status run(const std::stop_token& stop_token) override {
    if (interval_ < Duration(10)) return make_error(ErrorCode::kInvalidArgument, "--interval must be at least 10ms");
    const nlohmann::json request = {{"command", "stats"}};
    nlohmann::json before = TRY(fuse::query_mount(mountpoint_, request));
    SteadyClock::time_point start_time = SteadyClock::now();
    for (uint64_t index = 0; index < sample_count_.value_or(UINT64_MAX); ++index) {
      if (!is_json_ && index % kLinesPerHeader == 0) std::cout << format_header();
      if (!std::cout.flush() || !sleep_unless_stopped(interval_, stop_token)) break;
      nlohmann::json after = TRY(fuse::query_mount(mountpoint_, request));
      const SteadyClock::time_point now = SteadyClock::now();
      const auto sample = summarize_interval(before, after, std::chrono::duration<double>(now - start_time).count());
      std::cout << (is_json_ ? sample.dump() + "\n" : format_sample(sample));
      before = std::move(after);
      start_time = now;
    }
    return {};
  }

 private:
  std::filesystem::path mountpoint_;
  Duration interval_ = std::chrono::seconds(1);
  std::optional<uint64_t> sample_count_;
  bool is_json_ = false;
};

const CommandRegistration<TopCommand> registration("top", "Print a mount's throughput, hit rate and flush time, live");

}  // namespace
}  // namespace sparsefs::cli
