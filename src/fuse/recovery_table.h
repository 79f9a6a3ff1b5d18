#pragma once

#include <bit>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/file.h"
#include "base/mutex.h"
#include "fuse/connection_state.h"
#include "metadata/inode.h"

namespace sparsefs::fuse {

// What the next process needs to serve the connection after this one crashes. It is a file in memory that the helper
// process also holds, and each change is one write. Thread-safe.
class RecoveryTable {
 public:
  static constexpr const char* kFileLabel = "sparsefs-recovery";

  // It may be the root of a bind mount, or a working directory. Once it is removed, only this has its attributes.
  struct DirectoryNode {
    uint64_t inode_id = 0;
    Timestamp atime;
    Timestamp mtime;
    Timestamp ctime;
    metadata::Permissions permissions;
    uint32_t is_removed = 0;  // By this host. Not a bool, which would leave padding.
  };
  // It may be the root of a bind mount, or covered by one.
  struct FileNode {
    uint64_t inode_id = 0;
    metadata::EntryName name;  // Empty unless exactly one name leads to the node.
  };

  struct Contents {
    ConnectionState connection;
    std::map<uint64_t, DirectoryNode> directories;  // By node ID.
    std::map<uint64_t, FileNode> files;
    std::set<uint64_t> open_node_ids;
    std::set<uint64_t> written_node_ids;  // Their cached pages may hold writes that the crash has lost.
    std::set<uint64_t> clean_node_ids;    // See add_clean_nodes().
    std::set<int32_t> backing_ids;  // The connection holds their files, and so the page cache of the backing mount.
    std::set<uint64_t> unlocked_owner_ids;  // See add_unlocked_owner().
    bool is_discard_log_incomplete = false;
  };

  // Must precede every other call. After a failure here or later, the table is unreadable, and a restart mounts anew.
  void create_file(ConnectionState connection) EXCLUDES(mutex_);
  const File& get_file() const { return file_; }

  // These two write only if the node is new or has changed.
  void set_directory(uint64_t node_id, const DirectoryNode& directory) EXCLUDES(mutex_);
  void set_file(uint64_t node_id, const FileNode& file) EXCLUDES(mutex_);
  bool has_node(uint64_t node_id) EXCLUDES(mutex_);
  void remove_node(uint64_t node_id) EXCLUDES(mutex_);
  // `node_id` includes the cache generation.
  void add_handle(uint64_t handle_id, uint64_t node_id, bool is_writable) EXCLUDES(mutex_);
  void remove_handle(uint64_t handle_id) EXCLUDES(mutex_);
  void add_backing_id(int32_t backing_id) EXCLUDES(mutex_);
  void remove_backing_id(int32_t backing_id) EXCLUDES(mutex_);
  // The discard log may call a file only mapped although it has lost changes, so the helper must report no clean node.
  void mark_discard_log_incomplete() EXCLUDES(mutex_);

  static Result<Contents> read_contents(const File& file);
  // For the helper, after the crash: no page of these nodes, in any cache generation, was dirty or in an unanswered
  // write.
  static Status add_clean_nodes(const File& file, const std::set<uint64_t>& node_ids);
  // For the helper too: it has refused the unlock of a whole file by this vfs::LockOwnerId.
  static Status add_unlocked_owner(const File& file, uint64_t owner_id);

 private:
  // In Slot::inode_id, it marks a file or a read-only handle. No inode ID has this bit.
  static constexpr uint64_t kFileFlag = uint64_t{1} << 63;
  static constexpr uint64_t kCleanNodeMark = uint64_t{1} << 62;  // As Slot::inode_id. No inode ID is that high.
  static constexpr uint64_t kIncompleteLogMark = kCleanNodeMark + 1;
  static constexpr uint64_t kUnlockMark = kCleanNodeMark + 2;     // Slot::node_id is then the ID of a lock owner.
  static constexpr uint64_t kBackingIdMark = kCleanNodeMark + 3;  // Slot::node_id is then a backing ID.

  // Its payload follows it. The size of both is padded to a power of two, and their offset is a multiple of that, so a
  // kill cannot end their write at a page boundary. Free space is zeros, which read as free slots.
  struct Slot {
    uint64_t node_id = 0;   // 0 if the slot is free.
    uint64_t inode_id = 0;  // 0 for a handle.
    uint64_t parent_id = 0;
    uint64_t payload_size = 0;  // Of a file's name, or of a DirectoryNode.

    size_t get_padded_size() const { return std::bit_ceil(sizeof(Slot) + payload_size); }
  };
  struct SlotLocation {
    size_t offset = 0;
    size_t size = 0;
    size_t content_hash = 0;
  };
  using SlotIndexes = std::unordered_map<uint64_t, SlotLocation>;

  static Status append_slot(const File& file, Slot slot);
  // Replaces the slot of `key`, if there is one.
  void add_slot(SlotIndexes& indexes, uint64_t key, Slot slot, std::string_view payload = {}) REQUIRES(mutex_);
  void remove_slot(SlotIndexes& indexes, uint64_t key) REQUIRES(mutex_);
  size_t allocate_slot(size_t size) REQUIRES(mutex_);
  void free_slot(const SlotLocation& location) REQUIRES(mutex_);
  void write_slot(size_t offset, std::string_view bytes) REQUIRES(mutex_);
  void check_write(const Status& status) REQUIRES(mutex_);

  File file_;
  Mutex mutex_;
  bool has_failed_ GUARDED_BY(mutex_) = false;
  SlotIndexes node_indexes_ GUARDED_BY(mutex_);
  SlotIndexes handle_indexes_ GUARDED_BY(mutex_);
  size_t end_offset_ GUARDED_BY(mutex_) = 0;                               // Offsets count from the end of the header.
  std::map<size_t, std::vector<size_t>> free_offsets_ GUARDED_BY(mutex_);  // By size.
};

}  // namespace sparsefs::fuse
