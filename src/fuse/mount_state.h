#pragma once

#include "fuse/backing_state.h"
#include "fuse/connection_state.h"
#include "vfs/handover/saved_filesystem.h"

namespace sparsefs::fuse {

// Counts the compatible changes of MountState since kStateVersion last changed. One is a new field, whose default suits
// a mount of the previous release, or a new last enumerator. Any other change of a field's name, type, order or meaning
// needs a new kStateVersion, and so a cold restart of every mount. tests/unit/fuse/mount_state_test.cc checks both.
inline constexpr uint32_t kStateRevision = 2;

// Everything that a handover passes to the next process, apart from descriptors. It has only values.
struct MountState {
  uint32_t revision = kStateRevision;
  ConnectionState connection;
  std::vector<std::string> unanswered_requests;
  SteadyClock::time_point freeze_time;
  vfs::SavedFilesystem filesystem;
  BackingState backing;
  std::vector<std::string> unanswered_backing_requests;
};

Result<std::string> encode_mount_state(MountState state);
// Fails for a later kStateRevision, as after a downgrade.
Result<MountState> decode_mount_state(std::string_view input);

}  // namespace sparsefs::fuse
