#pragma once

#include <map>
#include <set>

#include "metadata/watch/change_feed.h"

namespace sparsefs::metadata {

// Receives a number of bytes, and fails if they do not fit.
using MemoryCheck = std::function<Status(uint64_t)>;

// The entries on the way from a directory to a target path, and all below that path, as of one sequence. Paths are
// relative to that directory, whose own is empty, and each component begins with a slash. Not thread-safe.
class WatchedTree {
 public:
  static constexpr size_t kMaxEntryCount = 100'000;  // Below the target.

  struct Entry {
    InodeId id = 0;
    bool is_directory = false;
    etcd::Sequence name_sequence = 0;      // The last change of any component of the path.
    etcd::Sequence head_sequence = 0;      // Of the last revision that the path had, or 0 if that is unknown.
    InodeId head_inode_id = 0;             // The same for its inode.
    etcd::Sequence creation_sequence = 0;  // Of its entry, which a rename over it keeps.
  };
  using Entries = std::map<std::string, Entry, std::less<>>;

  // What has to be read again.
  struct Invalidation {
    std::set<std::string> subtrees;
    std::map<std::string, std::vector<etcd::Sequence>, std::less<>> files;  // With the sequence of each change.

    bool is_empty() const { return subtrees.empty() && files.empty(); }
  };

  WatchedTree(InodeId root_id, std::string target);

  const std::string& get_target() const { return target_; }
  uint64_t get_estimated_size() const { return estimated_size_; }
  static uint64_t estimate_size(const Entries& entries);
  // Returns null if the path does not exist.
  const Entry* find_entry(std::string_view path) const;
  bool is_in_target(std::string_view path) const;
  // The keys for ChangeFeed::subscribe(). Empty if the target is a directory, or its path has too many components.
  std::vector<std::string> list_path_keys() const;

  void add_changes(std::span<const MetadataChange> changes, Invalidation& invalidation) const;
  // Returns the entries of `invalidation` at `sequence`, with the `head_sequence` that each path has in this object.
  // Fails with kConflict if etcd has compacted `sequence`, and with kTooLarge beyond kMaxEntryCount.
  Result<Entries> read_entries(etcd::KeyValueStore& etcd, const Invalidation& invalidation, etcd::Sequence sequence,
                               const MemoryCheck& reserve_memory, const CallContext& context) const;
  void replace_entries(const Invalidation& invalidation, const Entries& entries);

 private:
  size_t count_entries(const std::string& subtree) const;
  void erase_entries(Entries::iterator first, Entries::iterator last);

  const std::string target_;
  Entries entries_;
  uint64_t estimated_size_ = 0;
  std::set<std::pair<InodeId, std::string_view>> paths_;  // Refer to the keys of `entries_`.
};

}  // namespace sparsefs::metadata
