#include "workload/reads.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "workload/file_model.h"
#include "workload/workers.h"

namespace sparsefs::workload {
namespace {

constexpr uint64_t kSequentialBlockSize = 4 * kMiB;
constexpr uint64_t kRandomBlockSize = 4 * kKiB;
constexpr double kVisibilityPollSeconds = 0.02;

struct OpenedFile {
  File file;
  FileModel model;
  Json record;
};

Result<File> open_expected_revision(const Options& options) {
  File file = TRY(File::open(options.get_path(), O_RDONLY));
  const std::string digest = TRY(Header::read(file)).format_digest();
  if (options.expected_digest.empty() || digest == options.expected_digest) return file;
  return make_error(ErrorCode::kStale, "the file has digest {}, expected {}", digest, options.expected_digest);
}

Result<OpenedFile> open_and_load(const Options& options) {
  const Deadline deadline = make_deadline(options.visibility_timeout);
  const Stopwatch stopwatch;
  Result<File> opened = open_expected_revision(options);
  while (!opened && !options.expected_digest.empty() && SteadyClock::now() < deadline) {
    TRY(sleep_for_seconds(kVisibilityPollSeconds, options.stop_token));
    opened = open_expected_revision(options);
  }
  File file = TRY(std::move(opened));
  const double open_seconds = stopwatch.get_seconds();
  FileModel model = TRY(FileModel::load(file));
  Json record = {{"data", model.describe_data()},
                 {"digest", model.header().format_digest()},
                 {"step_count", model.header().step_count},
                 {"open_seconds", open_seconds}};
  TRY(sleep_for_seconds(options.start_time - get_unix_time(), options.stop_token));
  record["start_time"] = get_unix_time();
  return OpenedFile{std::move(file), std::move(model), std::move(record)};
}

Json finish_record(Json record, double elapsed_seconds, uint64_t read_bytes, const TrafficMeter& meter) {
  record.update({{"elapsed_seconds", elapsed_seconds},
                 {"read_bytes", read_bytes},
                 {"bytes_per_second", read_bytes / elapsed_seconds}});
  meter.add_traffic(record);
  return record;
}

Result<std::shared_ptr<const uint8_t>> map_file(const File& file, uint64_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_NORESERVE, file.descriptor(), 0);
  if (address == MAP_FAILED) return make_system_error("mmap");
  return std::shared_ptr<const uint8_t>(static_cast<uint8_t*>(address), [=](auto) { ::munmap(address, size); });
}

// Returns the ranges that hold data according to the model or to SEEK_DATA. Both say that the rest is zeros.
Result<RangeSet> find_data_ranges(const OpenedFile& opened) {
  RangeSet ranges;
  ranges.assign({0, kTableSize}, {});
  for (const Delta& piece : opened.model.find_pieces({0, opened.model.header().file_size})) {
    ranges.assign(piece.range, {});
  }
  for (off_t hole_offset = 0;;) {
    const off_t data_offset = ::lseek(opened.file.descriptor(), hole_offset, SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) return ranges;
    if (data_offset < 0) return make_system_error("lseek SEEK_DATA");
    hole_offset = ::lseek(opened.file.descriptor(), data_offset, SEEK_HOLE);
    if (hole_offset <= data_offset) {
      return make_error(ErrorCode::kIo, "SEEK_HOLE from data offset {} returned {}", data_offset, hole_offset);
    }
    ranges.assign({static_cast<uint64_t>(data_offset), static_cast<uint64_t>(hole_offset - data_offset)}, {});
  }
}

Result<std::vector<ByteRange>> list_blocks(const OpenedFile& opened, bool skips_holes) {
  const ByteRange whole_file{0, opened.model.header().file_size};
  RangeSet ranges;
  ranges.assign(whole_file, {});
  if (skips_holes) ranges = TRY(find_data_ranges(opened));
  std::vector<ByteRange> blocks;
  ranges.visit(whole_file, [&](ByteRange range, Covered) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSequentialBlockSize) {
      blocks.push_back({offset, std::min(kSequentialBlockSize, range.end() - offset)});
    }
  });
  return blocks;
}

}  // namespace

// Each stream keeps one read in flight, in offset order, while other threads check its previous blocks.
Result<Json> read_whole_file(const Options& options, bool uses_mmap) {
  const size_t stream_count = options.thread_count;
  Workers workers(2 * stream_count + 1, kSequentialBlockSize, options.stop_token);
  const TrafficMeter meter(options.directory);
  const OpenedFile opened = TRY(open_and_load(options));
  const std::vector<ByteRange> blocks = TRY(list_blocks(opened, options.skips_holes));
  const size_t blocks_per_stream = (blocks.size() + stream_count - 1) / stream_count;
  Completions completions(blocks_per_stream * stream_count);
  std::atomic<uint64_t> read_bytes = 0;
  const Stopwatch stopwatch;
  const auto mapping = uses_mmap ? TRY(map_file(opened.file, opened.model.header().file_size)) : nullptr;
  TRY(workers.run_tasks(blocks_per_stream * stream_count, [&](size_t index, MutableByteSpan buffer) -> Status {
    const size_t block_index = index % stream_count * blocks_per_stream + index / stream_count;
    if (block_index >= blocks.size()) return {};
    const ByteRange block = blocks[block_index];
    const MutableByteSpan bytes = buffer.first(block.length);
    if (index >= stream_count) completions.wait_for_task(index - stream_count);
    if (uses_mmap) std::memcpy(bytes.data(), mapping.get() + block.offset, block.length);
    Status status = uses_mmap ? Status() : opened.file.read_at(block.offset, bytes);
    completions.complete_task(index);
    read_bytes += block.length;
    return status ? opened.model.check_bytes(block.offset, bytes) : status;
  }));
  return finish_record(opened.record, stopwatch.get_seconds(), read_bytes, meter);
}

Result<Json> read_random_blocks(const Options& options) {
  Workers workers(options.thread_count, kRandomBlockSize, options.stop_token);
  const OpenedFile opened = TRY(open_and_load(options));
  const uint64_t block_count = opened.model.header().file_size / kRandomBlockSize;
  std::vector<double> read_seconds(options.delta_count);
  const TrafficMeter meter(options.directory);
  const Stopwatch total_stopwatch;
  TRY(workers.run_tasks(read_seconds.size(), [&](size_t index, MutableByteSpan buffer) -> Status {
    const uint64_t offset = mix_seed(options.seed, index) % block_count * kRandomBlockSize;
    const Stopwatch stopwatch;
    TRY(opened.file.read_at(offset, buffer));
    read_seconds[index] = stopwatch.get_seconds();
    return opened.model.check_bytes(offset, buffer);
  }));
  Json record =
      finish_record(opened.record, total_stopwatch.get_seconds(), read_seconds.size() * kRandomBlockSize, meter);
  record["latency_seconds"] = summarize_samples(read_seconds);
  return record;
}

}  // namespace sparsefs::workload
