#pragma once

#include <functional>

#include "base/lru_map.h"
#include "overlay/options.h"
#include "overlay/pins.h"

namespace sparsefs::overlay {

// Other files that may have the chunks of one file at the same offsets, such as the one that a temporary file is about
// to replace. A wrong choice costs only time. Thread-safe.
class ChunkReferences {
 public:
  using FileLister = std::function<Result<std::vector<metadata::Inode>>(const CallContext&)>;
  // Returns the chunk of the revision that has the bytes of the upload, if any.
  using ChunkFinder = std::function<std::optional<format::ChunkRef>(const format::Revision&)>;

  // Calls `list_files` once, when it is first needed.
  ChunkReferences(metadata::Session& session, FileLister list_files)
      : session_(session), list_files_(std::move(list_files)) {}

  // Returns a chunk that `upload_pin` now keeps from collection. Searches every file until one has had a chunk, and
  // then only that one.
  std::optional<format::ChunkRef> find_chunk(const ChunkFinder& find_in_revision, LazyUploadPin& upload_pin,
                                             const CallContext& context) EXCLUDES(mutex_);

 private:
  using Files = std::vector<std::pair<metadata::InodeId, format::Revision>>;

  Result<std::shared_ptr<const Files>> get_files(const CallContext& context) EXCLUDES(mutex_);
  // Returns the pinned head of file `id`, or of the file that was chosen first.
  Result<PinnedRevision> pin_file(metadata::InodeId id, const CallContext& context) EXCLUDES(mutex_);

  metadata::Session& session_;
  const FileLister list_files_;
  TimedMutex mutex_;  // Held across etcd requests.
  std::shared_ptr<const Files> files_ GUARDED_BY(mutex_);
  std::weak_ptr<metadata::BasePin> pin_ GUARDED_BY(mutex_);  // Of the only one of `files_`.
};

// The references of the files that were last opened with some. Thread-safe.
class ChunkReferenceTable {
 public:
  void set_references(metadata::InodeId id, std::shared_ptr<ChunkReferences> references) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    references_.assign(id, std::move(references));
  }
  std::shared_ptr<ChunkReferences> find_references(metadata::InodeId id) EXCLUDES(mutex_) {
    const MutexLock lock(mutex_);
    return references_.find(id).value_or(nullptr);
  }

 private:
  static constexpr size_t kMaxFileCount = 256;

  Mutex mutex_;
  LruMap<metadata::InodeId, std::shared_ptr<ChunkReferences>> references_ GUARDED_BY(mutex_){kMaxFileCount};
};

}  // namespace sparsefs::overlay
