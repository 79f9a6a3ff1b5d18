#pragma once

#include <format>

#include "metadata/inode.h"

// The etcd keys of a filesystem; docs/metadata.md describes them. Numbers are 16 hex digits, so that they sort.
namespace sparsefs::metadata::keys {

inline constexpr const char* kAll = "sparsefs/";
inline constexpr const char* kFormat = "sparsefs/format";
inline constexpr const char* kDirectoryMove = "sparsefs/directory-move";
inline constexpr const char* kCollection = "sparsefs/collection";
inline constexpr const char* kChunkAudit = "sparsefs/chunk-audit";
inline constexpr const char* kRetention = "sparsefs/retention";
inline constexpr const char* kStore = "sparsefs/store/";
inline constexpr const char* kStorePlacement = "sparsefs/store/placement";
// Outside kAll, so that a backup does not copy it.
inline constexpr const char* kEtcdId = "sparsefs-etcd-id";
// Outside kAll, so that a restore does not lower it. Decimal; see store/s3/s3_owner_counter.h.
inline constexpr const char* kS3OwnerCounter = "sparsefs-s3-owner-counter";
inline constexpr const char* kS3ClusterId = "sparsefs/store/s3/cluster_id";
inline constexpr const char* kS3Binding = "sparsefs/store/s3/binding";
inline constexpr const char* kS3Location = "sparsefs/store/s3/location";
// Outside kAll, so that a restore neither deletes these keys nor brings them back.
inline constexpr const char* kS3Deletions = "sparsefs-s3-deletion/";
// The end of the last metadata restore, in decimal microseconds since 1970. Release 0.3.0 does not write it.
inline constexpr const char* kRestoreEndTime = "sparsefs-restore-time";
inline constexpr std::string_view kStoreVersions = "sparsefs/store/version/";
inline constexpr std::string_view kCommitWaiters = "sparsefs/commit-waiter/";
inline constexpr std::string_view kInodes = "sparsefs/inode/";
inline constexpr std::string_view kEntries = "sparsefs/entry/";
inline constexpr std::string_view kSubdirectories = "sparsefs/subdirectory/";
inline constexpr std::string_view kHistories = "sparsefs/history/";
inline constexpr std::string_view kHistoryLinks = "sparsefs/history-link/";
inline constexpr std::string_view kRemovedHistories = "sparsefs/history-garbage/";
inline constexpr std::string_view kPolicyUpdates = "sparsefs/policy-update/";
inline constexpr std::string_view kHosts = "sparsefs/host/";
inline constexpr std::string_view kPins = "sparsefs/pin/";
inline constexpr std::string_view kReaders = "sparsefs/reader/";
inline constexpr std::string_view kRequestSlots = "sparsefs/slot/";
inline constexpr std::string_view kChanges = "sparsefs/change/";
inline constexpr std::string_view kImageRoots = "sparsefs/root/";
inline constexpr std::string_view kBackupCopies = "sparsefs/backup-copy/";
inline constexpr const char* kBackupReports = "sparsefs/backup-report/";
// Among the store's keys, so that it survives another restore.
inline constexpr const char* kBackupImport = "sparsefs/store/backup-import";
inline constexpr const char* kSpaceRequest = "sparsefs/space-request";
// Outside kAll: store nodes write these keys to an etcd cluster that has lost the filesystem.
inline constexpr const char* kRecoveryOffers = "sparsefs-recovery/";
inline constexpr size_t kNumberLength = 16;

inline std::string format_prefix(std::string_view table, InodeId id) { return std::format("{}{:016x}/", table, id); }
// Parses the number that follows `table` in `key`.
Result<uint64_t> parse_number(std::string_view key, std::string_view table);

inline std::string format_attributes(InodeId id) { return format_prefix(kInodes, id) + "attributes"; }
inline std::string format_head(InodeId id) { return format_prefix(kInodes, id) + "head"; }
inline std::string format_mtime(InodeId id) { return format_prefix(kInodes, id) + "mtime"; }
inline std::string format_entry(const EntryName& name) { return format_prefix(kEntries, name.parent) + name.name; }
inline std::string format_subdirectory(InodeId parent, InodeId id) {
  return std::format("{}{:016x}", format_prefix(kSubdirectories, parent), id);
}
inline std::string format_history_entry(InodeId id, std::string_view commit_id) {
  return std::format("{}commit/{}", format_prefix(kHistories, id), commit_id);
}
inline std::string format_trimmed_head(InodeId id) { return format_prefix(kHistories, id) + "trimmed"; }
inline std::string format_history_link(InodeId owner_id, InodeId segment_id) {
  return std::format("{}{:016x}", format_prefix(kHistoryLinks, owner_id), segment_id);
}
inline std::string format_removed_history(InodeId id) { return std::format("{}{:016x}", kRemovedHistories, id); }
inline bool is_trimmed_head(std::string_view key) {
  return key.substr(kHistories.size() + kNumberLength) == "/trimmed";
}

// Whether the value of `key` is the commit record of a head or of a history entry.
inline bool is_head_or_history_entry(std::string_view key) {
  return key.starts_with(kInodes) ? key.ends_with("/head") : key.starts_with(kHistories) && !is_trimmed_head(key);
}

// Every transaction that changes or removes the file's head or history puts this empty key, except those of
// maintenance, which reads and deletes it.
inline std::string format_change(InodeId id) { return std::format("{}{:016x}", kChanges, id); }

// An empty key. Some entries of the directory may not have inherited its policy yet.
inline std::string format_policy_update(InodeId id) { return std::format("{}{:016x}", kPolicyUpdates, id); }

inline std::string format_host(std::string_view session_id) { return std::format("{}{}", kHosts, session_id); }
inline std::string format_session_pins(std::string_view session_id) { return std::format("{}{}/", kPins, session_id); }
// A pin ID is "<session ID>/<number>".
inline std::string format_pin_prefix(std::string_view pin_id) { return std::format("{}{}/", kPins, pin_id); }
inline std::string format_base_pin(std::string_view pin_id) { return format_pin_prefix(pin_id) + "base"; }
inline std::string format_last_commit(std::string_view pin_id) { return format_pin_prefix(pin_id) + "commit"; }
inline std::string format_upload_pin(std::string_view pin_id) { return format_pin_prefix(pin_id) + "upload"; }
inline std::string_view get_pin_id(std::string_view pin_key) {
  return pin_key.substr(kPins.size(), pin_key.rfind('/') - kPins.size());
}
inline std::string format_reader(InodeId id, std::string_view pin_id) {
  return format_prefix(kReaders, id).append(pin_id);
}

}  // namespace sparsefs::metadata::keys
