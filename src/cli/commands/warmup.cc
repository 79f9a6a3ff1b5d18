#include <fcntl.h>
#include <unistd.h>

#include <iostream>

#include "base/config_reader.h"
#include "base/file.h"
#include "base/progress_line.h"
#include "base/thread_pool.h"
#include "cli/command.h"
#include "cli/output.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

// Each thread reads one segment sequentially, which the mount's read-ahead then runs ahead of.
constexpr uint64_t kSegmentSize = 256 * kMiB;
constexpr uint64_t kReadSize = 4 * kMiB;
constexpr size_t kThreadCount = 4;

// Returns the parts of the file that are not holes, in pieces of at most kSegmentSize.
Result<std::vector<ByteRange>> list_data_segments(const File& file) {
  std::vector<ByteRange> segments;
  for (off_t offset = 0; (offset = ::lseek(file.descriptor(), offset, SEEK_DATA)) >= 0;) {
    const off_t end = ::lseek(file.descriptor(), offset, SEEK_HOLE);
    if (end < 0) break;
    for (; offset < end; offset += segments.back().length) {
      segments.push_back({static_cast<uint64_t>(offset), std::min<uint64_t>(kSegmentSize, end - offset)});
    }
  }
  if (errno != ENXIO) return make_system_error("lseek");
  return segments;
}

// Returns the number of bytes read.
Result<uint64_t> read_whole_file(const std::filesystem::path& path, const std::stop_token& stop_token) {
  const File file = TRY(File::open(path, O_RDONLY));
  const std::vector<ByteRange> segments = TRY(list_data_segments(file));
  uint64_t total_bytes = 0;
  for (const ByteRange& segment : segments) total_bytes += segment.length;
  Mutex progress_mutex;
  ProgressLine progress;
  uint64_t read_bytes = 0;
  ThreadPool pool("warmup", kThreadCount);
  TRY(pool.run_parallel(segments.size(), kThreadCount, [&](size_t index) -> Status {
    const Buffer buffer = Buffer::allocate(kReadSize);
    for (uint64_t offset = segments[index].offset; offset < segments[index].end(); offset += kReadSize) {
      if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
      const uint64_t length = std::min(kReadSize, segments[index].end() - offset);
      TRY(file.read_at(offset, buffer.span().first(length)));
      const MutexLock lock(progress_mutex);
      read_bytes += length;
      progress.update(std::format("Read {} of {}", format_byte_size(read_bytes), format_byte_size(total_bytes)));
    }
    return {};
  }));
  return total_bytes;
}

// Reads a file, or every regular file below a directory. Follows no symlink inside it.
Result<uint64_t> read_path(const std::filesystem::path& path, const std::stop_token& stop_token) {
  std::error_code error;
  if (is_regular_file(path, error)) return read_whole_file(path, stop_token);
  uint64_t total_bytes = 0;
  for (std::filesystem::recursive_directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
    if (is_regular_file(entry->symlink_status(error))) total_bytes += TRY(read_whole_file(*entry, stop_token));
    if (error) break;
  }
  if (error) return make_error(ErrorCode::kIo, "cannot list {}: {}", path.string(), error.message());
  return total_bytes;
}

Result<uint64_t> get_received_bytes(const std::filesystem::path& path) {
  const nlohmann::json stats = TRY(fuse::query_mount(path, {{"command", "stats"}}));
  return static_cast<uint64_t>(stats.value("store_received_bytes", 0.0) + stats.value("peer_received_bytes", 0.0));
}

class WarmupCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &paths_,
                           "Files, directories or snapshots in a mount; only cache.size bytes stay cached");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    nlohmann::json results = nlohmann::json::array();
    for (const std::string& path : paths_) {
      const uint64_t received_before = TRY(get_received_bytes(path));
      const SteadyClock::time_point start_time = SteadyClock::now();
      const uint64_t read_bytes = TRY(read_path(path, stop_token));
      const double seconds = std::chrono::duration<double>(SteadyClock::now() - start_time).count();
      const uint64_t fetched_bytes = TRY(get_received_bytes(path)) - received_before;
      results.push_back(
          {{"path", path}, {"read_bytes", read_bytes}, {"fetched_bytes", fetched_bytes}, {"seconds", seconds}});
      if (output_.is_json) continue;
      std::cout << format_table(
          {{std::format("{}: read {} in {:.1f} s; the mount fetched {}", path, format_byte_size(read_bytes), seconds,
                        format_byte_size(fetched_bytes))}});
    }
    if (output_.is_json) print_json(results);
    return {};
  }

 private:
  std::vector<std::string> paths_;
  OutputFormat output_;
};

const CommandRegistration<WarmupCommand> registration("warmup", "Fetch files into this host's cache");

}  // namespace
}  // namespace sparsefs::cli
