#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/thread_pool.h"
#include "cache/chunk_reader.h"
#include "format/extent_tree.h"
#include "metadata/session.h"
#include "overlay/staging_area.h"
#include "store/chunk_store.h"

namespace sparsefs::overlay {

class OpenFile;

struct OverlayOptions {
  Duration io_timeout = std::chrono::minutes(5);
  uint64_t staging_size = kGiB;
  uint64_t chunk_size = format::kMaxChunkSize;
  uint64_t upload_concurrency = 64;
  // A layer is sealed at this size if the file's uploads have caught up, and otherwise at a quarter of staging_size.
  uint64_t min_layer_bytes = 16 * kMiB;
  size_t max_layer_range_count = 16384;
  // Writers wait while a file has this many sealed layers.
  size_t max_sealed_layer_count = 32;
  // Uploaded ranges past this count are folded into an uncommitted tree; writers wait at twice as many.
  size_t max_uploaded_range_count = 400000;
};

struct OverlayServices {
  store::ChunkStore& store;
  format::ExtentTrees& trees;
  cache::ChunkReader& reader;
  metadata::Session& session;
};

// Session::commit(), after filling in the mtime and what depends on the file's name. Called with no overlay lock held.
using CommitFunction = std::function<Result<metadata::CommitResult>(metadata::CommitRequest&, const CallContext&)>;

// What the open files of one mount share: staging space, upload threads and the sealing of idle layers. Thread-safe.
class Overlay {
 public:
  static Result<std::unique_ptr<Overlay>> create(const OverlayOptions& options, const OverlayServices& services,
                                                 const std::filesystem::path& staging_directory);
  // Every other reference to an OpenFile must be gone.
  ~Overlay();

  std::shared_ptr<OpenFile> open_file(metadata::PinnedInode base, CommitFunction commit) EXCLUDES(mutex_);

 private:
  friend class OpenFile;

  Overlay(const OverlayOptions& options, const OverlayServices& services, std::unique_ptr<StagingArea> staging);

  // Waits for space while uploads can free some.
  Result<StagedBytes> stage_bytes(ByteSpan bytes, const std::stop_token& stop_token);
  std::vector<std::shared_ptr<OpenFile>> list_files() EXCLUDES(mutex_);
  void run_sealer(const std::stop_token& stop_token);

  const OverlayOptions options_;
  const OverlayServices services_;
  const std::unique_ptr<StagingArea> staging_;
  Mutex mutex_;
  std::vector<std::weak_ptr<OpenFile>> files_ GUARDED_BY(mutex_);
  std::atomic<SteadyClock::time_point> last_shortage_time_;
  // Tree nodes have their own threads, so that a commit does not queue behind the data of later epochs.
  ThreadPool tree_pool_;
  ThreadPool upload_pool_;
  std::jthread sealer_;
};

}  // namespace sparsefs::overlay
