#include <unistd.h>

#include <map>
#include <random>

#include "base/hash.h"
#include "cli/command.h"
#include "workload/cycle_timeline.h"
#include "workload/file_model.h"
#include "workload/workloads.h"

namespace sparsefs::cli {
namespace {

constexpr uint64_t kMaxThreadCount = 1024;
constexpr uint64_t kMaxDeltaSize = 1 * kGiB;

// The defaults are those of options that the command line leaves unset.
struct Workload {
  Status (*run)(const workload::Options&);
  uint64_t delta_count = 120;
  uint64_t min_delta_size = 1 * kMiB;
  uint64_t max_delta_size = 16 * kMiB;
  uint64_t thread_count = 32;
  uint64_t hot_percent = 25;
};

const std::map<std::string, Workload>& get_workloads() {
  static const std::map<std::string, Workload> workloads = {
      {"cycle", {workload::run_write_workload}},
      {"read-modify-write", {workload::run_write_workload}},
      {"tiny",
       {.run = workload::run_write_workload, .delta_count = 200'000, .min_delta_size = 1, .max_delta_size = 4 * kKiB}},
      {"commit",
       {.run = workload::run_write_workload,
        .delta_count = 200,
        .min_delta_size = 4 * kKiB,
        .max_delta_size = 4 * kKiB}},
      {"publish", {workload::run_write_workload}},
      {"rewrite", {.run = workload::run_write_workload, .delta_count = 3, .hot_percent = 0}},
      {"verify", {.run = workload::run_read_workload, .thread_count = 8}},
      {"read", {.run = workload::run_read_workload, .thread_count = 1}},
      {"mmap", {.run = workload::run_read_workload, .thread_count = 1}},
      {"random-read", {.run = workload::run_read_workload, .delta_count = 1000, .thread_count = 1}},
      {"fleet-setup", {workload::create_fleet_files}},
      {"fleet", {workload::run_fleet_cycles}},
      {"fleet-verify", {.run = workload::verify_fleet_files, .thread_count = 4}},
      {"fleet-watch", {workload::watch_fleet_file}},
  };
  return workloads;
}

std::string list_workload_names() {
  std::string names;
  for (const auto& [name, workload] : get_workloads()) names += (names.empty() ? "" : ", ") + name;
  return names;
}

Result<workload::DataKind> parse_data_kind(std::string_view name) {
  const auto& names = workload::kDataKindNames;
  const size_t index = std::ranges::find(names, name) - names.begin();
  if (index == names.size()) return make_error(ErrorCode::kInvalidArgument, "--data {} is not random or bf16", name);
  return static_cast<workload::DataKind>(index);
}

Status check_range(std::string_view name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, but must be from {} to {}", name, value, minimum, maximum);
}

Status check_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  return make_error(ErrorCode::kNotDirectory, "{}: {}", path.string(), error ? error.message() : "not a directory");
}

Status check_options(const workload::Options& options) {
  TRY(check_range("--size", options.file_size, 2 * workload::kTableSize, workload::kMaxFileSize));
  TRY(check_range("--span", options.span, 2 * workload::kTableSize, workload::kMaxFileSize));
  TRY(check_range("--cycles", options.cycle_count, 1, UINT32_MAX));
  TRY(check_range("--count", options.delta_count, 1, workload::kMaxDeltaCount));
  TRY(check_range("--max-delta", options.max_delta_size, 1, kMaxDeltaSize));
  TRY(check_range("--min-delta", options.min_delta_size, 1, options.max_delta_size));
  TRY(check_range("--threads", options.thread_count, 1, kMaxThreadCount));
  TRY(check_range("--hot-percent", options.hot_percent, 0, 100));
  TRY(check_range("--hot-file-percent", options.hot_file_percent, 0, 100));
  TRY(check_range("--host-count", options.host_count, 1, UINT32_MAX));
  TRY(check_range("--host-index", options.host_index, 0, options.host_count - 1));
  TRY(check_directory(options.directory));
  return options.verify_directory.empty() ? Status() : check_directory(options.verify_directory);
}

class BenchCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("DIRECTORY", &options_.directory, "A directory on the filesystem to measure");
    arguments.add_optional("VERIFY_DIRECTORY", &options_.verify_directory,
                           "The same directory on a second mount, through which every byte is checked");
    arguments.add_optional("--workload", &options_.workload, "One of " + list_workload_names());
    arguments.add_optional("--file", &options_.file_name,
                           "The file to create or reuse, and to keep (default: a temporary file)");
    arguments.add_optional("--size", ByteSizeArgument{&options_.file_size}, "The size of a new file");
    arguments.add_optional("--sparse", &options_.is_sparse, "Create a new file as one hole instead of filling it");
    arguments.add_optional("--data", &data_kind_name_,
                           "What to write: random bytes, or bf16 values that compress like weights");
    arguments.add_optional("--seed", &seed_, "The seed of data and offsets (default: random)");
    arguments.add_optional("--json", &options_.is_json, "Print each record as one line of JSON");
    arguments.add_optional("--mount-pid", &mount_pid_,
                           "The mount's process. Adds each cycle's phases and use of resources to its JSON record");
    define_traffic_arguments(arguments);
    define_verification_arguments(arguments);
    define_fleet_arguments(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    const auto found = get_workloads().find(options_.workload);
    if (found == get_workloads().end()) {
      return make_error(ErrorCode::kInvalidArgument, "--workload {} is not one of {}", options_.workload,
                        list_workload_names());
    }
    const Workload& workload = found->second;
    apply_defaults(workload);
    options_.data_kind = TRY(parse_data_kind(data_kind_name_));
    options_.stop_token = stop_token;
    TRY(check_range("--mount-pid", mount_pid_, 0, INT32_MAX));
    options_.mount_pid = static_cast<pid_t>(mount_pid_);
    // A wrong PID would otherwise fail the first cycle after its commit.
    TRY(workload::CycleTimeline(options_.mount_pid).finish());
    TRY(check_options(options_));
    if (workload.run != workload::run_write_workload && !options_.verify_directory.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--workload {} takes no VERIFY_DIRECTORY", options_.workload);
    }
    if (!options_.file_name.empty()) return workload.run(options_);
    if (workload.run == workload::run_read_workload) {
      return make_error(ErrorCode::kInvalidArgument, "--workload {} needs --file", options_.workload);
    }
    if (workload.run != workload::run_write_workload) return workload.run(options_);
    options_.file_name = std::format("sparsefs-bench-{}.bin", generate_random_id());
    Status status = workload.run(options_);
    ::unlink(options_.get_path().c_str());
    return status;
  }

 private:
  void define_traffic_arguments(Arguments& arguments) {
    arguments.add_optional("--cycles", &options_.cycle_count, "The number of cycles");
    arguments.add_optional("--count,--deltas", &delta_count_,
                           "Deltas per cycle (default 120; tiny 200000, rewrite 3), commits (200) or reads (1000)");
    arguments.add_optional("--min-delta", ByteSizeArgument{&options_.min_delta_size},
                           "The smallest delta (0 means 1MiB; tiny 1, commit 4KiB)");
    arguments.add_optional("--max-delta", ByteSizeArgument{&options_.max_delta_size},
                           "The largest delta (0 means 16MiB; tiny and commit 4KiB)");
    arguments.add_optional("--span", ByteSizeArgument{&options_.span}, "Keep the deltas below this offset");
    arguments.add_optional("--hot-percent", &hot_percent_,
                           "The share of deltas aimed at the hottest 5% of the span (default 25; rewrite 0)");
    arguments.add_optional("--threads", &thread_count_,
                           "Concurrent deltas (default 32) or read streams (1; verify 8, fleet-verify 4)");
    arguments.add_optional("--rate", ByteSizeArgument{&options_.bytes_per_second},
                           "Pace a cycle to this many bytes a second (0 means no limit)");
  }

  void define_verification_arguments(Arguments& arguments) {
    arguments.add_optional("--verify-every-cycle", &options_.verifies_every_cycle,
                           "Check each revision, not only the last");
    arguments.add_optional("--digest", &options_.expected_digest,
                           "Read only the revision with this digest, as the writer printed it");
    arguments.add_optional("--visibility-timeout", &options_.visibility_timeout,
                           "How long to wait for the expected revision");
    arguments.add_optional("--skip-holes", &options_.skips_holes,
                           "Do not read never-written ranges that SEEK_DATA confirms as holes");
  }

  void define_fleet_arguments(Arguments& arguments) {
    arguments.add_optional("--start-time", &options_.start_time, "The Unix time at which fleet cycles or reads begin");
    arguments.add_optional("--host-index", &options_.host_index, "This host's index in the fleet, from 0");
    arguments.add_optional("--host-count", &options_.host_count, "The number of hosts in the fleet");
    arguments.add_optional("--hot-files", &options_.hot_file_count, "The number of files that all hosts write");
    arguments.add_optional("--hot-file-percent", &options_.hot_file_percent, "The share of cycles on a hot file");
    arguments.add_optional("--interval", &options_.interval,
                           "The time between a host's cycle starts (0: back to back) or fleet-watch polls (0: 50ms)");
    arguments.add_optional("--stagger", &options_.is_staggered, "Spread the hosts' starts evenly over one interval");
    arguments.add_optional("--duration", &options_.duration, "How long fleet-watch runs");
  }

  void apply_defaults(const Workload& workload) {
    std::random_device random_device;
    options_.seed = seed_.value_or(random_device() * (uint64_t{1} << 20) + random_device());
    options_.delta_count = delta_count_.value_or(workload.delta_count);
    options_.thread_count = thread_count_.value_or(workload.thread_count);
    options_.hot_percent = hot_percent_.value_or(workload.hot_percent);
    if (options_.max_delta_size == 0) options_.max_delta_size = workload.max_delta_size;
    if (options_.min_delta_size == 0) {
      options_.min_delta_size = std::min(workload.min_delta_size, options_.max_delta_size);
    }
  }

  workload::Options options_;
  std::string data_kind_name_ = "random";
  uint64_t mount_pid_ = 0;
  std::optional<uint64_t> seed_;
  std::optional<uint64_t> delta_count_;
  std::optional<uint64_t> thread_count_;
  std::optional<uint64_t> hot_percent_;
};

const CommandRegistration<BenchCommand> registration("bench",
                                                     "Time the delta cycle on any filesystem and check every byte");

}  // namespace
}  // namespace sparsefs::cli
