#include <fcntl.h>

#include "workload/reads.h"
#include "workload/workloads.h"
#include "workload/writes.h"

namespace sparsefs::workload {
namespace {

constexpr uint64_t kVerifyStreamCount = 8;

// Runs one workload and collects its report.
class WriteWorkload {
 public:
  explicit WriteWorkload(const Options& options) : options_(options), model_(options.file_size) {}

  Result<Json> run() {
    TRY(load_or_publish());
    report_["file_size_bytes"] = model_.header().file_size;
    if (options_.workload == "commit") {
      const Step step = make_next_step();
      add_phase("commit", TRY(run_commits(options_, model_.header(), step)));
      TRY(model_.append_step(step));
    } else if (options_.workload == "rewrite") {
      TRY(model_.append_step(make_next_step()));
      add_phase("rewrite", TRY(rewrite_file(options_, model_)));
    } else if (options_.workload != "publish") {
      TRY(run_cycles());
    }
    report_["digest"] = model_.header().format_digest();
    TRY(verify_file());
    report_["verified"] = report_.contains("verify");
    return report_;
  }

 private:
  void add_phase(const std::string& name, Json record) {
    print_progress(name, record);
    report_[name] = std::move(record);
  }

  // The digest is mixed in so that a second run with the same seed still writes new data.
  Step make_next_step() const {
    return make_step(options_, mix_seed(options_.seed, model_.header().digest), model_.header().file_size);
  }

  Status load_or_publish() {
    if (options_.workload != "publish") {
      const Result<File> file = File::open(options_.get_path(), O_RDONLY);
      if (!has_error_code(file, ErrorCode::kNotFound)) {
        model_ = TRY(file.and_then(FileModel::load));
        return {};
      }
      TRY(model_.header().append_step(make_next_step()));  // Refuses bad delta sizes before the long write.
    }
    if (!options_.is_sparse)
      TRY(model_.append_step(make_fill_step(options_.seed, options_.file_size, options_.data_kind)));
    add_phase("publish", TRY(publish_file(options_, options_.get_path(), model_)));
    return {};
  }

  Status run_cycles() {
    const bool reads_first = options_.workload == "read-modify-write";
    Workers workers = make_cycle_workers(options_, reads_first);
    Json cycles = Json::array();
    for (uint64_t number = 1; number <= options_.cycle_count; ++number) {
      const Cycle cycle{options_.get_path(), make_next_step(), model_.header(), reads_first ? &model_ : nullptr};
      cycles.push_back(TRY(run_cycle(options_, workers, cycle)));
      print_progress(std::format("cycle {}/{}", number, options_.cycle_count), cycles.back());
      TRY(model_.append_step(cycle.step));
      if (options_.verifies_every_cycle && number < options_.cycle_count) TRY(verify_file());
    }
    report_["summary"] = summarize_cycles(cycles);
    report_["cycles"] = std::move(cycles);
    return {};
  }

  static Json summarize_cycles(const Json& cycles) {
    std::vector<double> cycle_seconds;
    std::vector<double> flush_seconds;
    double total_seconds = 0;
    Json totals = Json::object();
    for (const Json& cycle : cycles) {
      cycle_seconds.push_back(cycle["elapsed_seconds"]);
      flush_seconds.push_back(cycle["flush_seconds"]);
      total_seconds += cycle_seconds.back();
      for (const auto& [key, value] : cycle.items()) {
        if (key.ends_with("_bytes")) totals[key] = totals.value(key, int64_t{0}) + value.get<int64_t>();
      }
    }
    Json summary = {{"cycle_count", cycles.size()},
                    {"cycle_seconds", summarize_samples(cycle_seconds)},
                    {"flush_seconds", summarize_samples(flush_seconds)},
                    {"bytes_per_second", totals["written_bytes"].get<double>() / total_seconds}};
    summary.update(totals);
    return summary;
  }

  Status verify_file() {
    if (options_.verify_directory.empty()) return {};
    Options verify_options = options_;
    verify_options.directory = options_.verify_directory;
    verify_options.expected_digest = model_.header().format_digest();
    verify_options.thread_count = kVerifyStreamCount;
    Json record = TRY(read_whole_file(verify_options, false));
    for (const char* key : {"digest", "step_count", "start_time"}) record.erase(key);
    add_phase("verify", std::move(record));
    return {};
  }

  const Options& options_;
  FileModel model_;
  Json report_ = {
      {"workload", options_.workload}, {"data", get_data_kind_name(options_.data_kind)}, {"seed", options_.seed}};
};

}  // namespace

Status run_write_workload(const Options& options) {
  print_record(TRY(WriteWorkload(options).run()), options.is_json);
  return {};
}

Status run_read_workload(const Options& options) {
  Json record = {{"workload", options.workload}, {"file", options.file_name}, {"host_index", options.host_index}};
  record.update(TRY(options.workload == "random-read" ? read_random_blocks(options)
                                                      : read_whole_file(options, options.workload == "mmap")));
  print_record(record, options.is_json);
  return {};
}

}  // namespace sparsefs::workload
