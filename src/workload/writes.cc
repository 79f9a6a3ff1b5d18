#include "workload/writes.h"

#include <fcntl.h>
#include <unistd.h>

#include "workload/cycle_timeline.h"

namespace sparsefs::workload {
namespace {

constexpr uint64_t kSequentialBlockSize = 8 * kMiB;

// Returns the seconds that fsync and close took. File's destructor drops the result of close, so a duplicate is closed
// first: filesystems report errors on every close.
Result<double> flush_and_close(File file, CycleTimeline* timeline = nullptr) {
  const Stopwatch stopwatch;
  TRY(file.sync());
  if (timeline != nullptr) timeline->end_phase("fsync");
  if (::close(::dup(file.descriptor())) != 0) return make_system_error("close");
  {
    const File closed_file = std::move(file);
  }
  return stopwatch.get_seconds();
}

Json make_write_record(double elapsed_seconds, double flush_seconds, uint64_t written_bytes) {
  return {{"elapsed_seconds", elapsed_seconds},
          {"flush_seconds", flush_seconds},
          {"written_bytes", written_bytes},
          {"bytes_per_second", written_bytes / elapsed_seconds}};
}

// Keeps one write in flight, in offset order, while other threads generate the next blocks.
Result<Json> write_sequentially(const Options& options, const std::filesystem::path& path, int flags,
                                const FileModel& model, uint64_t length) {
  Workers workers(3, kSequentialBlockSize, options.stop_token);
  const size_t block_count = (length + kSequentialBlockSize - 1) / kSequentialBlockSize;
  Completions completions(block_count);
  const TrafficMeter meter(options.directory);
  const Stopwatch stopwatch;
  File file = TRY(File::open(path, flags, 0644));
  TRY(workers.run_tasks(block_count, [&](size_t index, MutableByteSpan buffer) {
    const uint64_t offset = index * kSequentialBlockSize;
    const MutableByteSpan block = buffer.first(std::min(kSequentialBlockSize, length - offset));
    model.render(offset, block);
    if (index > 0) completions.wait_for_task(index - 1);
    Status status = file.write_at(offset, block);
    completions.complete_task(index);
    return status;
  }));
  if (length < model.header().file_size && ::ftruncate(file.descriptor(), model.header().file_size) != 0) {
    return make_system_error("ftruncate");
  }
  const double flush_seconds = TRY(flush_and_close(std::move(file)));
  Json record = make_write_record(stopwatch.get_seconds(), flush_seconds, length);
  meter.add_traffic(record);
  return record;
}

// Overlapping deltas hold different bytes, so each waits for the earlier ones that it overlaps. The result is then
// independent of thread scheduling.
struct Schedule {
  struct Task {
    Delta delta;
    std::vector<size_t> predecessors;
    uint64_t preceding_bytes = 0;
    std::vector<Delta> previous_contents;  // Only for read-modify-write.
  };

  std::vector<Task> tasks;
  uint64_t written_bytes = 0;
  uint64_t dirty_bytes = 0;
};

struct LastWriter {
  size_t task_index;

  LastWriter advance(uint64_t) const { return *this; }
  bool operator==(const LastWriter&) const = default;
};

Schedule build_schedule(const Cycle& cycle) {
  Schedule schedule;
  RangeMap<LastWriter> writers;
  std::optional<FileModel> contents;
  if (cycle.read_model != nullptr) contents = *cycle.read_model;
  for (const Delta& delta : plan_deltas(cycle.step)) {
    Schedule::Task task{.delta = delta, .preceding_bytes = schedule.written_bytes};
    writers.visit(delta.range, [&](ByteRange, LastWriter writer) { task.predecessors.push_back(writer.task_index); });
    writers.assign(delta.range, {schedule.tasks.size()});
    if (contents) {
      task.previous_contents = contents->find_pieces(delta.range);
      contents->apply_delta(delta);
    }
    schedule.written_bytes += delta.range.length;
    schedule.tasks.push_back(std::move(task));
  }
  schedule.dirty_bytes = writers.byte_count();
  return schedule;
}

Status check_previous_contents(const File& file, const Schedule::Task& task, MutableByteSpan buffer) {
  const ByteRange range = task.delta.range;
  const MutableByteSpan actual = buffer.first(range.length);
  const MutableByteSpan expected = buffer.subspan(range.length, range.length);
  TRY(file.read_at(range.offset, actual));
  render_pieces(task.previous_contents, range.offset, expected);
  return compare_bytes(range.offset, actual, expected);
}

// Returns the microseconds of each write call.
Result<std::vector<int64_t>> write_deltas(const Options& options, Workers& workers, const File& file,
                                          const Schedule& schedule, bool reads_first) {
  std::vector<int64_t> call_microseconds(schedule.tasks.size());
  Completions completions(schedule.tasks.size());
  const Stopwatch stopwatch;
  const auto run_task = [&](size_t index, MutableByteSpan buffer) -> Status {
    const Schedule::Task& task = schedule.tasks[index];
    const ByteRange range = task.delta.range;
    const MutableByteSpan bytes = buffer.last(range.length);
    task.delta.render_bytes(bytes);
    for (const size_t predecessor : task.predecessors) completions.wait_for_task(predecessor);
    if (options.bytes_per_second > 0) {
      const double due_seconds = static_cast<double>(task.preceding_bytes) / options.bytes_per_second;
      TRY(sleep_for_seconds(due_seconds - stopwatch.get_seconds(), options.stop_token));
    }
    if (reads_first) TRY(check_previous_contents(file, task, buffer));
    const Stopwatch call_stopwatch;
    TRY(file.write_at(range.offset, bytes));
    call_microseconds[index] = call_stopwatch.get_microseconds();
    return {};
  };
  TRY(workers.run_tasks(schedule.tasks.size(), [&](size_t index, MutableByteSpan buffer) {
    Status status = run_task(index, buffer);
    completions.complete_task(index);
    return status;
  }));
  return call_microseconds;
}

}  // namespace

Step make_step(const Options& options, uint64_t seed, uint64_t file_size) {
  return {.seed = seed,
          .delta_count = options.delta_count,
          .min_delta_size = options.min_delta_size,
          .max_delta_size = options.max_delta_size,
          .span = std::min(options.span, file_size) - kTableSize,
          .hot_percent = static_cast<uint32_t>(options.hot_percent),
          .data_kind = options.data_kind};
}

Result<Json> publish_file(const Options& options, const std::filesystem::path& path, const FileModel& model) {
  const uint64_t length = model.header().step_count == 0 ? sizeof(Header) : model.header().file_size;
  return write_sequentially(options, path, O_WRONLY | O_CREAT | O_EXCL, model, length);
}

Result<Json> rewrite_file(const Options& options, const FileModel& model) {
  return write_sequentially(options, options.get_path(), O_WRONLY, model, model.header().file_size);
}

Result<Json> run_commits(const Options& options, const Header& header, const Step& step) {
  const Header next_header = TRY(header.append_step(step));
  const Buffer buffer = Buffer::allocate(step.max_delta_size);
  std::vector<double> commit_seconds;
  uint64_t written_bytes = 0;
  const TrafficMeter meter(options.directory);
  const Stopwatch total_stopwatch;
  for (const Delta& delta : plan_deltas(step)) {
    TRY(sleep_for_seconds(0, options.stop_token));
    const MutableByteSpan bytes = buffer.span().first(delta.range.length);
    delta.render_bytes(bytes);
    const Stopwatch stopwatch;
    File file = TRY(File::open(options.get_path(), O_RDWR));
    TRY(file.write_at(delta.range.offset, bytes));
    TRY(flush_and_close(std::move(file)));
    commit_seconds.push_back(stopwatch.get_seconds());
    written_bytes += bytes.size();
  }
  Json record = {{"elapsed_seconds", total_stopwatch.get_seconds()},
                 {"commit_seconds", summarize_samples(commit_seconds)},
                 {"written_bytes", written_bytes}};
  meter.add_traffic(record);
  File file = TRY(File::open(options.get_path(), O_RDWR));
  TRY(next_header.write(file, step));
  TRY(flush_and_close(std::move(file)));
  return record;
}

Workers make_cycle_workers(const Options& options, bool reads_first) {
  return {options.thread_count, options.max_delta_size * (reads_first ? 3 : 1), options.stop_token};
}

Result<Json> run_cycle(const Options& options, Workers& workers, const Cycle& cycle) {
  const Schedule schedule = build_schedule(cycle);
  const TrafficMeter meter(options.directory);
  const double start_time = get_unix_time();
  CycleTimeline timeline(options.mount_pid);
  const Stopwatch stopwatch;
  File file = TRY(File::open(cycle.path, O_RDWR));
  timeline.end_phase("open");
  const Header header = cycle.header ? *cycle.header : TRY(Header::read(file));
  const Header next_header = TRY(header.append_step(cycle.step));
  timeline.end_phase("header read");
  const auto call_microseconds = TRY(write_deltas(options, workers, file, schedule, cycle.read_model != nullptr));
  TRY(next_header.write(file, cycle.step));
  timeline.end_phase("writes");
  const double flush_seconds = TRY(flush_and_close(std::move(file), &timeline));
  timeline.end_phase("close");
  Json record = make_write_record(stopwatch.get_seconds(), flush_seconds, schedule.written_bytes);
  if (options.mount_pid != 0) {
    record["timeline"] = TRY(timeline.finish());
    record["timeline"].update({{"write_calls", call_microseconds}, {"metrics", meter.get_metric_increases()}});
  }
  record.update({{"dirty_bytes", schedule.dirty_bytes},
                 {"start_time", start_time},
                 {"step_count", next_header.step_count},
                 {"base_digest", header.format_digest()},
                 {"digest", next_header.format_digest()}});
  if (cycle.read_model != nullptr) record["read_bytes"] = schedule.written_bytes;
  meter.add_traffic(record);
  return record;
}

}  // namespace sparsefs::workload
