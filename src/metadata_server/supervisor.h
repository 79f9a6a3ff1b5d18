#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "net/http_client.h"

namespace sparsefs::metadata_server {

struct MemberAddress {
  std::string name;
  std::string peer_address;  // "host:port"

  auto operator<=>(const MemberAddress&) const = default;
};

// The [meta_node] section.
struct MetadataServerOptions {
  std::string name;
  std::filesystem::path data_directory;
  std::string client_address;          // "host:port", as clients reach this member.
  std::string peer_address;            // "host:port", as in `members`.
  uint64_t log_port = 0;               // Of the log service, on the host of `client_address`. 0 picks a free one.
  std::string listen_host;             // The IP address to bind; default: that of each address, or all for a DNS name.
  std::vector<MemberAddress> members;  // Every member, this one included; the same on all of them.
  std::filesystem::path etcd_program;  // Default: the bundled one.
  Duration election_timeout{1500};
  Duration compaction_retention = std::chrono::minutes(30);
  Duration defragmentation_interval = std::chrono::minutes(10);
  Duration consistency_check_interval = std::chrono::minutes(10);
  uint64_t defragmentation_threshold = 128 * kMiB;  // Free bytes in a member's database file.
  uint64_t quota = 8 * kGiB;
  uint64_t snapshot_count = 10000;  // Raft log entries between snapshots.

  static MetadataServerOptions parse(ConfigReader& reader);
};

// Gives the etcd at `client_address` the newest state of the metadata log. Returns false if there is no log.
using LogRecoveryCallback = std::function<Result<bool>(const std::string& client_address)>;

// Runs one etcd member as a child process until a stop is requested, and calls `on_ready` when it first serves as a
// voter. Unless the other members have a quorum, that takes every member's run_metadata_server to be running.
// `program_directory` has the bundled etcd and etcdutl. `recover_from_log`, if set, serves RecoveryMode::kNewCluster.
Status run_metadata_server(const MetadataServerOptions& options, const net::TlsOptions& tls, net::HttpClient& http,
                           const std::filesystem::path& program_directory, const std::function<void()>& on_ready,
                           const std::stop_token& stop_token, const LogRecoveryCallback& recover_from_log = {});

// An operator's decision to start a member although another member is missing.
enum class RecoveryMode {
  kTrustDisk,   // The disk has every write that this member acknowledged, so it may vote.
  kNewCluster,  // A quorum is lost for good: this member's data becomes the cluster's.
};

// Leaves a request in the data directory, which run_metadata_server consumes once, now or when it next starts.
Status request_recovery(const MetadataServerOptions& options, RecoveryMode mode);

}  // namespace sparsefs::metadata_server
