#pragma once

#include "net/http_client.h"

namespace sparsefs::etcd {

// The prefix of one empty key for each member that had diverged, until an operator removes its old data.
inline constexpr const char* kDivergedMembers = "sparsefs-diverged/";

// An empty key that exists while the leader's database has reached its quota, which a supervised etcd does not enforce
// itself. Every update is conditional on its absence. It must be the next key after kRestoreGenerationKey.
inline constexpr const char* kFullDatabaseKey = "sparsefs-epoch-full";

// The prefix of one empty key, NAME/START_TIME, for each etcd process whose supervisor supports `format_version`.
inline std::string format_member_version_prefix(uint64_t format_version) {
  return std::format("sparsefs-member-version/{}/", format_version);
}

struct EtcdMember {
  uint64_t id = 0;
  std::string peer_address;
  std::string client_address;  // Empty until the member has first served.
  bool is_learner = false;
  std::string name;  // Empty as long as `client_address`.
};

struct EtcdMemberStatus {
  uint64_t member_id = 0;
  uint64_t leader_id = 0;  // 0 if the member knows no leader.
  bool is_learner = false;
  std::string version;
  uint64_t revision = 0;  // etcd's own, not a Sequence.
  uint64_t database_size = 0;
  uint64_t used_database_size = 0;  // As of the last write.
  bool has_space_alarm = false;     // Some member has reached its quota.

  bool is_leader() const { return leader_id == member_id; }
};

// The revisions are etcd's own.
struct KeyRevisions {
  std::string key;
  uint64_t create_revision = 0;
  uint64_t mod_revision = 0;
};

struct Barrier {
  uint64_t cluster_id = 0;
  uint64_t term = 0;  // Of the entry before the barrier's, or of a later committed one.
  uint64_t member_id = 0;
  uint64_t revision = 0;  // The member's, when it applied the barrier.
};

// etcd's membership and maintenance calls. Each makes one attempt, at one member's client address.
class EtcdAdmin {
 public:
  EtcdAdmin(net::HttpClient& http, std::string address) : http_(http), address_(std::move(address)) {}

  // Succeeds only at a voter that has applied a new log entry, and so every earlier one. It changes no key.
  Result<Barrier> commit_barrier(const CallContext& context) const;
  Result<EtcdMemberStatus> get_status(const CallContext& context) const;
  // The database size at which this member, or its supervisor, refuses updates.
  Result<uint64_t> get_quota(const CallContext& context) const;
  // Of the etcd process, in milliseconds since 1970. It changes when the machine's clock is set.
  Result<uint64_t> get_start_time(const CallContext& context) const;

  Result<std::vector<EtcdMember>> list_members(const CallContext& context) const;
  // Returns the learner's ID.
  Result<uint64_t> add_learner(const std::string& peer_address, const CallContext& context) const;
  // Fails until the learner has caught up.
  Status promote_learner(uint64_t id, const CallContext& context) const;
  Status remove_member(uint64_t id, const CallContext& context) const;
  Status update_peer_address(uint64_t id, const std::string& peer_address, const CallContext& context) const;
  // Only the leader accepts this.
  Status transfer_leadership(uint64_t successor_id, const CallContext& context) const;

  // Drops the values that were replaced or deleted up to etcd's `revision`, and returns once their pages are free.
  Status compact_revisions(uint64_t revision, const CallContext& context) const;
  // Call it only if is_online_defragmentation_safe().
  Status defragment_database(const CallContext& context) const;
  // Writes a key, because etcd counts the pages that a compaction has freed only at a later write.
  Status refresh_used_size(const CallContext& context) const;
  Status disarm_space_alarms(const CallContext& context) const;

  // For keys outside the filesystem, which belong to no restore generation.
  Status put_empty_key(std::string_view key, const CallContext& context) const;
  Status delete_key(std::string_view key, const CallContext& context) const;
  Result<std::vector<KeyRevisions>> list_keys(std::string_view prefix, const CallContext& context) const;
  // Whether any key does not start with "sparsefs".
  Result<bool> has_foreign_keys(const CallContext& context) const;

 private:
  // Returns the magnitude of the metric `name`, times `scale`.
  Result<uint64_t> read_metric(std::string_view name, double scale, const CallContext& context) const;

  net::HttpClient& http_;
  const std::string address_;
};

}  // namespace sparsefs::etcd
