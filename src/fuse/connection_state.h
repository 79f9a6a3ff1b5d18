#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace sparsefs::fuse {

// Names the layout of everything that one process of a mount passes to the next: the MountState, the RecoveryTable and
// the messages. A process refuses any other version. fuse/mount_state.h says which changes need no new one.
inline constexpr std::string_view kStateVersion = "sparsefs mount state 2";

// What every process that serves one FUSE connection must agree on.
struct MountIdentity {
  uint64_t device = 0;  // The mountpoint's st_dev.
  uint64_t root_inode_id = 0;
  bool is_read_only = false;
  bool allows_other_users = false;
  std::string namespaces;  // Requests have thread IDs, and the state has monotonic times.
};

// Returns the value of MountIdentity::namespaces for this process.
std::string read_namespaces();
// The error names the setting that differs.
Status check_same_identity(const MountIdentity& running, const MountIdentity& configured);

// The part of a FUSE connection that outlives each process.
struct ConnectionState {
  MountIdentity identity;
  // libfuse serves a connection only after INIT, so each process replays it.
  std::string init_request;
  std::string negotiated_features;
  uint64_t backing_device = 0;  // The st_dev of the backing mount, or 0 if there is none.
  std::string backing_features;
  uint64_t process_number = 0;  // How many processes have served it before.
  // Lower node IDs are those of a process that crashed. Only the root and `restored_node_ids` are still valid.
  uint64_t first_node_id = 0;
  std::vector<uint64_t> restored_node_ids;  // Sorted.
};

}  // namespace sparsefs::fuse
