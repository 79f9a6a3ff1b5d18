#pragma once

#include <string_view>

namespace sparsefs::vfs {

// Every directory has this unlisted entry. In it, revisions/NAME/SEQUENCE is a retained revision of the file NAME.
inline constexpr std::string_view kControlDirectoryName = ".sparsefs";
inline constexpr std::string_view kRevisionsDirectoryName = "revisions";
// snapshots/NAME is a snapshot of the directory, and detached-snapshots/NAME@ID one of a removed directory below it.
inline constexpr std::string_view kSnapshotsDirectoryName = "snapshots";
inline constexpr std::string_view kDetachedSnapshotsDirectoryName = "detached-snapshots";

}  // namespace sparsefs::vfs
