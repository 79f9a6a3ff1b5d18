#pragma once

#include "metadata/session/pin_writer.h"

namespace sparsefs::metadata {

// What a commit needs of its session.
struct CommitEnvironment {
  etcd::KeyValueStore& etcd;
  PinWriter& pin_writer;
  PinRegistry& registry;
  const HostInfo& host;
  etcd::Sequence observed_revision = 0;  // Any revision that this host has seen. A recent one saves round trips.
};

struct AppliedCommit {
  CommitResult result;
  Head base;
  // The head that the commit replaced. Absent for a draft, if an earlier call has returned it, or if it is unknown.
  std::optional<CommitRecord> replaced;
};

// Implement Session::commit and Session::cancel_commit.
Result<AppliedCommit> apply_commit(const CommitEnvironment& environment, const CommitRequest& request,
                                   const CallContext& context);
Result<std::optional<AppliedCommit>> cancel_pending_commit(const CommitEnvironment& environment,
                                                           const CommitRequest& request, const CallContext& context);

}  // namespace sparsefs::metadata
