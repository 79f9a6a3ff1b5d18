#pragma once

#include "base/clock.h"
#include "etcd/etcd_admin.h"
#include "metadata_server/member_directory.h"
#include "metadata_server/peer_state.h"

namespace sparsefs::metadata_server {

// What the parts of a supervisor share.
struct MemberEnvironment {
  const MetadataServerOptions& options;
  const net::TlsOptions& tls;
  net::HttpClient& http;
  const MemberDirectory& directory;
  MemberList& member_list;
  std::stop_token stop_token;
  Clock& clock = get_system_clock();

  CallContext make_context(Duration timeout) const { return {make_deadline(timeout), Priority::kCommit, stop_token}; }
};

inline constexpr Duration kPollInterval{50};
inline constexpr Duration kProbeTimeout{2000};
inline constexpr Duration kMembershipTimeout = std::chrono::seconds(10);

struct StartupPlan {
  enum class Mode { kVoter, kLearner, kBootstrap, kNewCluster };

  Mode mode = Mode::kVoter;
  uint64_t bootstrap_token = 0;  // For kBootstrap.
  uint64_t learner_id = 0;       // For kLearner.
  std::string voter_address;     // For kLearner: where to ask for the promotion.
  // For kNewCluster: shows the claim to the other members. Destroy it before etcd binds the peer port.
  std::unique_ptr<PeerStateServer> claim_server;
};

// Waits until startup_rules.h or an operator allows this member to start etcd, and prepares the data directory for it.
// `failed_start_count` is how often in a row etcd has exited with an error before it served. If `has_diverged`, the
// data is discarded once the other members have committed a barrier; with `has_corrupt_record`, only if they also
// agree.
Result<StartupPlan> prepare_startup(const MemberEnvironment& environment, int failed_start_count, bool has_diverged,
                                    bool has_corrupt_record);

}  // namespace sparsefs::metadata_server
