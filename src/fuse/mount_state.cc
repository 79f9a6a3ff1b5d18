#include "fuse/mount_state.h"

#include "base/struct_codec.h"

namespace sparsefs::fuse {

Result<std::string> encode_mount_state(MountState state) { return encode_struct(std::move(state)); }

Result<MountState> decode_mount_state(std::string_view input) {
  MountState state = TRY(decode_struct<MountState>(input));
  if (state.revision <= kStateRevision) return state;
  return make_error(ErrorCode::kUnsupported,
                    "the state has revision {} and this release reads up to {}, which needs a cold restart",
                    state.revision, kStateRevision);
}

}  // namespace sparsefs::fuse
