#pragma once

#include <atomic>

#include "metadata_server/raft_log.h"
#include "metadata_server/supervisor.h"
#include "net/http_server.h"

// How the members of a cluster without a quorum agree on who starts etcd. docs/metadata.md gives the argument.
namespace sparsefs::metadata_server {

// What a member's peer port shows: its etcd, or its supervisor while that waits to start etcd.
struct StartupState {
  enum class Phase { kUnreachable, kWaiting, kRunning };

  Phase phase = Phase::kUnreachable;
  LogPosition log;  // If waiting.
  // If waiting, and not 0 once it has seen that no member has any data: what makes the new cluster's ID unique.
  uint64_t bootstrap_token = 0;
  uint64_t cluster_id = 0;                    // If running, or waiting with a log.
  std::vector<std::string> client_addresses;  // If running: of every member that it knows.
  std::string error;                          // If unreachable.

  // The entries of term 1 are only the initial membership.
  bool has_data() const { return log.term > 1; }
};

enum class StartupStep { kWait, kAgreeToBootstrap, kBootstrap, kStartFromDisk };

// In these functions, `states` has every member, in an order that all of them use.

// If the own member has data, makes each member with the data of another cluster count as unreachable. Members that
// all start without their disks form such a cluster, and joining it would discard the real data.
void exclude_foreign_members(std::span<StartupState> states, size_t own_index);
// Returns the first member's token, which that member draws at random, or 0 until it has.
uint64_t choose_bootstrap_token(std::span<const StartupState> states, size_t own_index);
StartupStep choose_startup_step(std::span<const StartupState> states, size_t own_index);

StartupState query_member_state(net::HttpClient& http, const std::string& peer_address, const CallContext& context);

// Serves the state of a waiting member. `bootstrap_token` must outlive the server.
Result<std::unique_ptr<net::HttpServer>> serve_member_state(const std::string& listen_address,
                                                            const net::TlsOptions& tls, LogSummary log,
                                                            const std::atomic<uint64_t>& bootstrap_token);

}  // namespace sparsefs::metadata_server
