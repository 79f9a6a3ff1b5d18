#pragma once

#include <functional>
#include <optional>

#include "metadata_server/member_startup.h"

// Finds out whether this member's database has diverged from those of the others. Raft orders the log, but does not
// check that applying it leaves the same data on every member.
namespace sparsefs::metadata_server {

enum class Consistency {
  kUnknown,     // Too few members could be compared, and none differs.
  kConsistent,  // A majority has this member's data.
  kDiverged,    // A majority has the same data, and this member has other data.
  kUndecided,   // A member differs, and those that could not be compared decide which is right.
  kNoMajority,  // Every member was compared, and no majority has the same data.
};

// Returns whether the members at two indexes have the same data, or nothing if they cannot be compared now.
using MemberComparator = std::function<std::optional<bool>(size_t, size_t)>;

Consistency classify_consistency(size_t member_count, size_t own_index, const MemberComparator& compare_members);

// Compares the running voters of etcd. A difference counts only if a second comparison gives the same result.
Consistency check_consistency(const MemberEnvironment& environment);

// Whether the leader's data differs from another voter's, and no majority of `members` has it. This member's etcd is
// stopped.
bool is_leader_disputed(const MemberEnvironment& environment, std::vector<etcd::EtcdMember> members,
                        uint64_t leader_id);

// Whether the voters of `members` other than this one include a majority of all voters that has the same data.
bool has_majority_among_others(const MemberEnvironment& environment, std::vector<etcd::EtcdMember> members);

}  // namespace sparsefs::metadata_server
