#pragma once

#include <set>
#include <vector>

#include "metadata/edit/edit_names.h"

// An edit is a hidden directory of working copies, and a record. It lives while a host has its lease file open, so the
// pin of that file follows the client's exit, a handover and fencing. docs/metadata.md lists the keys.
namespace sparsefs::metadata {

inline constexpr const char* kEditKeys = "sparsefs/edit/";
inline constexpr const char* kLeaseName = "lease";
inline constexpr uint64_t kMaxPartCount = 65536;

struct Edit {
  InodeId id = 0;  // Also that of its directory.
  EntryName target;
  uint32_t uid = 0;
  bool replaces_head = false;
  Timestamp time;
  // Set once the client has opened the lease. Its check shows a metadata restore, which can undo commits to a copy.
  etcd::Sequence start_sequence = 0;
  uint64_t part_count = 0;  // 0 for a merge of clones.
  Origin base;              // What had the target's name at the start, or 0. A directory has no sequence.
  std::string tree_hash;    // Of that directory.
  // A finished clone of the working copy, which a rename publishes. 0 if a commit publishes the edit.
  InodeId result_id = 0;

  InodeId get_lease_id() const { return id + 1; }
  // A clone of the base that is never written or compacted.
  InodeId get_base_copy_id() const { return id + 2; }
  // The directory that holds a working copy, under the name of the target.
  InodeId get_part_id(uint64_t index) const { return id + 3 + index; }
  EntryName get_entry_name() const;
  std::string get_key_prefix() const;
  // Exists from the creation of the edit to its end. Every update of the edit is conditional on it.
  std::string get_lease_key() const;
};

// Creates the record, the directory and the lease. `policy` is that of the target's parent.
Result<Edit> create_edit(etcd::KeyValueStore& etcd, Edit edit, const Policy& policy, const CallContext& context);
// Fails with kNotFound if the edit has been collected.
Result<Edit> read_edit(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context);
Result<Edit> decode_edit(const etcd::KeyValue& key);
// Stores `edit` with a `start_sequence`, unless the record has one. Returns the record.
Result<Edit> start_edit(etcd::KeyValueStore& etcd, const Edit& edit, const CallContext& context);
// Stores `result_id`, unless the record has one. Returns the record.
Result<Edit> set_edit_result(etcd::KeyValueStore& etcd, InodeId id, InodeId result_id, const CallContext& context);
// Returns a condition that the record still has `edit.result_id`. Fails with kStale if it has not.
Result<etcd::Compare> require_edit_result(etcd::KeyValueStore& etcd, const Edit& edit, const CallContext& context);
// Lets the edit have another result, unless `edit.result_id` has been published. Returns the record.
Result<Edit> clear_edit_result(etcd::KeyValueStore& etcd, Edit edit, const CallContext& context);
// Removes the lease if `conditions` hold, and returns whether they did. Nothing can be published after that.
Result<bool> end_edit(etcd::KeyValueStore& etcd, const Edit& edit, std::vector<etcd::Compare> conditions,
                      const CallContext& context);
// Fails if the edit has ended, or has been through a metadata restore.
Status check_edit_is_live(etcd::KeyValueStore& etcd, const Edit& edit, const CallContext& context);

// The sets of strings that an edit stores beside its record.
enum class EditSet {
  kClones,       // The inode ID of each clone of a merge.
  kSyncedParts,  // "PART_INDEX/SESSION" for each host that has committed all its writes to a part.
};
Status add_edit_members(etcd::KeyValueStore& etcd, const Edit& edit, EditSet set, std::span<const std::string> members,
                        const CallContext& context);
Result<std::set<std::string>> list_edit_members(etcd::KeyValueStore& etcd, const Edit& edit, EditSet set,
                                                const CallContext& context);

}  // namespace sparsefs::metadata
