#pragma once

#include <map>
#include <set>

#include "metadata/watch/change_feed.h"

namespace sparsefs::metadata {

// The entries on the way from a directory to a target path, and all below that path, as of one sequence. Paths are
// relative to that directory, whose own is empty, and each component begins with a slash. Not thread-safe.
class WatchedTree {
 public:
  static constexpr size_t kMaxEntryCount = 100'000;

  struct Entry {
    InodeId id = 0;
    bool is_directory = false;
    etcd::Sequence name_sequence = 0;  // The last change of any component of the path.
    etcd::Sequence head_sequence = 0;  // Of the last revision that the path had, or 0 if that is unknown.
    InodeId head_inode_id = 0;         // The same for its inode.
  };
  using Entries = std::map<std::string, Entry>;

  // What has to be read again.
  struct Invalidation {
    std::set<std::string> subtrees;
    std::set<std::string> files;

    bool is_empty() const { return subtrees.empty() && files.empty(); }
  };

  WatchedTree(InodeId root_id, std::string target);

  const std::string& get_target() const { return target_; }
  size_t get_entry_count() const { return entries_.size(); }
  // Returns null if the path does not exist.
  const Entry* find_entry(const std::string& path) const;
  bool is_in_target(std::string_view path) const;

  void add_changes(std::span<const MetadataChange> changes, Invalidation& invalidation) const;
  // Returns the entries of `invalidation` at `sequence`, with the `head_sequence` that each path has in this object.
  // Fails with kConflict if etcd has compacted `sequence`, and with kTooLarge beyond kMaxEntryCount.
  Result<Entries> read_entries(etcd::KeyValueStore& etcd, const Invalidation& invalidation, etcd::Sequence sequence,
                               const CallContext& context) const;
  void replace_entries(const Invalidation& invalidation, const Entries& entries);

 private:
  void erase_entries(Entries::iterator first, Entries::iterator last);

  const std::string target_;
  Entries entries_;
  std::set<std::pair<InodeId, std::string_view>> paths_;  // Refer to the keys of `entries_`.
};

}  // namespace sparsefs::metadata
