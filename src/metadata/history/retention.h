#pragma once

#include <optional>

#include "metadata/inode.h"

// Which revisions a history keeps, and where the cluster stores that setting.
namespace sparsefs::metadata {

inline constexpr uint64_t kMaxKeepRevisions = 1000000;

// `name` is the option that has this value, for the message.
Status validate_keep_revisions(uint64_t keep_revisions, std::string_view name);

struct RetentionPolicy {
  uint64_t keep_revisions = 8;  // Entries that were the head; at least 1.
  uint64_t keep_drafts = 3;     // At most `keep_revisions` take effect.
  // The drafts of a file may hold this many bytes, or as many as its largest retained revision. The newest is exempt.
  uint64_t min_draft_budget = 64 * kMiB;
  // If `keep_revisions` depends on the cluster's setting: the mod revision of that key. A trim stops once it changes.
  std::optional<etcd::Sequence> setting_revision;
  // The newest kMaxPolicyRevisionCount heads that were committed after this time are kept too.
  Timestamp keep_after = Timestamp::max();
};

// Returns `cluster_retention` with the `keep_revisions` and `keep_for` of a file's policy applied.
RetentionPolicy apply_file_policy(RetentionPolicy cluster_retention, const Policy& policy, Timestamp now);

// Returns the indexes of `history`, which is in the order of Namespace::list_history, in the order of their claim to be
// kept: the head, the synced revision that was the head last, the one that was committed last, and the others by when
// they last were the head. After a rename, the order of `history` says which entry is the head, and nothing about time.
std::vector<size_t> rank_entries(std::span<const HistoryEntry> history);

// Returns for each entry of such a `history` whether `policy` keeps it. Once `keep_revisions` heads exist, a draft
// expires if it is older than every retained one.
std::vector<bool> select_retained_entries(std::span<const HistoryEntry> history, const RetentionPolicy& policy);

// The cluster's number of revisions per file.
struct RetentionSetting {
  // In order of precedence.
  enum class Source { kDefault, kConfigFile, kCommand };

  uint64_t keep_revisions = RetentionPolicy().keep_revisions;
  Source source = Source::kDefault;

  bool operator==(const RetentionSetting&) const = default;
};

std::string_view get_source_name(RetentionSetting::Source source);
etcd::Put make_retention_put(const RetentionSetting& setting);

// Returns nothing for a cluster of format version 1 whose maintenance process has not stored its value yet.
Result<std::optional<RetentionSetting>> read_retention(etcd::KeyValueStore& etcd, const CallContext& context);
// Replaces the setting. No config file overrides it afterwards.
Status set_retention(etcd::KeyValueStore& etcd, uint64_t keep_revisions, const CallContext& context);

// For the maintenance process: stores its `maintenance.keep_revisions` if that replaces the default or raises the value
// of another config file, and returns the cluster's policy. So no file is trimmed more than that process would have.
Result<RetentionPolicy> adopt_configured_retention(etcd::KeyValueStore& etcd, std::optional<uint64_t> configured,
                                                   const CallContext& context);
// For a single collection: returns the policy, or nothing if it is unknown. Stores nothing.
Result<std::optional<RetentionPolicy>> resolve_retention(etcd::KeyValueStore& etcd, std::optional<uint64_t> configured,
                                                         const CallContext& context);

}  // namespace sparsefs::metadata
