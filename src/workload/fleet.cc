#include <fcntl.h>

#include <bit>

#include "workload/workloads.h"
#include "workload/writes.h"

namespace sparsefs::workload {
namespace {

constexpr Duration kDefaultWatchInterval{50};

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string get_cold_file_name(uint64_t host_index) { return std::format("fleet-cold-{}.bin", host_index); }
std::string get_hot_file_name(uint64_t index) { return std::format("fleet-hot-{}.bin", index); }

std::string get_next_host_file_name(const Options& options) {
  return get_cold_file_name((options.host_index + 1) % options.host_count);
}

// Returns `cold_file_name` and this host's share of the hot files.
std::vector<std::string> list_file_names(const Options& options, std::string cold_file_name) {
  std::vector<std::string> names{std::move(cold_file_name)};
  for (uint64_t index = options.host_index; index < options.hot_file_count; index += options.host_count) {
    names.push_back(get_hot_file_name(index));
  }
  return names;
}

// Hosts that are given the same --seed still write different data, and so do runs with different start times.
uint64_t get_host_seed(const Options& options) {
  return mix_seed(mix_seed(options.seed, options.host_index), std::bit_cast<uint64_t>(options.start_time));
}

Json make_fleet_record(const Options& options, const std::string& file_name) {
  return {{"workload", options.workload}, {"file", file_name}, {"host_index", options.host_index}};
}

Result<Header> read_header(const std::filesystem::path& path) {
  return File::open(path, O_RDONLY).and_then(Header::read);
}

}  // namespace

Status create_fleet_files(const Options& options) {
  uint64_t seed = get_host_seed(options);
  for (const std::string& name : list_file_names(options, get_cold_file_name(options.host_index))) {
    FileModel model(options.file_size);
    seed = mix_seed(seed, UINT64_MAX);
    if (!options.is_sparse) TRY(model.append_step(make_fill_step(seed, options.file_size, options.data_kind)));
    Json record = make_fleet_record(options, name);
    record["data"] = get_data_kind_name(options.data_kind);
    record.update(TRY(publish_file(options, options.directory / name, model)));
    record.update({{"step_count", model.header().step_count}, {"digest", model.header().format_digest()}});
    print_record(record, options.is_json);
  }
  return {};
}

Status run_fleet_cycles(const Options& options) {
  const std::string cold_file_name = get_cold_file_name(options.host_index);
  const Header header = TRY(read_header(options.directory / cold_file_name));
  TRY(header.append_step(make_step(options, 0, header.file_size)));
  Workers workers = make_cycle_workers(options, false);
  const double interval_seconds = convert_to_seconds(options.interval);
  const double first_time = (options.start_time > 0 ? options.start_time : get_unix_time()) +
                            (options.is_staggered ? interval_seconds * options.host_index / options.host_count : 0);
  uint64_t failure_count = 0;
  for (uint64_t index = 0; index < options.cycle_count; ++index) {
    const uint64_t seed = mix_seed(mix_seed(get_host_seed(options), header.digest), index);
    const bool is_hot = options.hot_file_count > 0 && seed % 100 < options.hot_file_percent;
    const std::string name = is_hot ? get_hot_file_name(seed / 100 % options.hot_file_count) : cold_file_name;
    const double due_time = first_time + interval_seconds * index;
    TRY(sleep_for_seconds(due_time - get_unix_time(), options.stop_token));
    Json record = make_fleet_record(options, name);
    record["data"] = get_data_kind_name(options.data_kind);
    record["cycle_index"] = index;
    if (index == 0 || interval_seconds > 0) {
      record.update({{"due_time", due_time}, {"start_delay_seconds", get_unix_time() - due_time}});
    }
    const Result<Json> result =
        run_cycle(options, workers, {options.directory / name, make_step(options, seed, header.file_size)});
    record.update(result ? *result : Json{{"error", result.error().message}});
    print_record(record, options.is_json);
    failure_count += result ? 0 : 1;
  }
  if (failure_count > 0)
    return make_error(ErrorCode::kIo, "{} of {} cycles failed", failure_count, options.cycle_count);
  return {};
}

Status verify_fleet_files(const Options& options) {
  for (const std::string& name : list_file_names(options, get_next_host_file_name(options))) {
    Options file_options = options;
    file_options.file_name = name;
    if (const Status status = run_read_workload(file_options); !status) {
      Json record = make_fleet_record(options, name);
      record["error"] = status.error().message;
      print_record(record, options.is_json);
      return make_error(status.error().code, "{}: {}", name, status.error().message);
    }
  }
  return {};
}

Status watch_fleet_file(const Options& options) {
  const std::string name = options.file_name.empty() ? get_next_host_file_name(options) : options.file_name;
  const Duration interval = options.interval > Duration::zero() ? options.interval : kDefaultWatchInterval;
  TRY(sleep_for_seconds(options.start_time - get_unix_time(), options.stop_token));
  const Deadline deadline = make_deadline(options.duration);
  std::optional<uint64_t> last_digest;
  do {
    const Header header = TRY(read_header(options.directory / name));
    if (header.digest != last_digest) {
      Json record = make_fleet_record(options, name);
      record.update(
          {{"visible_time", get_unix_time()}, {"step_count", header.step_count}, {"digest", header.format_digest()}});
      print_record(record, options.is_json);
      last_digest = header.digest;
    }
    TRY(sleep_for_seconds(convert_to_seconds(interval), options.stop_token));
  } while (SteadyClock::now() < deadline);
  return {};
}

}  // namespace sparsefs::workload
