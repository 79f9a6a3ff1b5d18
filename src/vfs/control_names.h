#pragma once

#include <string_view>

namespace sparsefs::vfs {

// Every directory has this unlisted entry. In it, revisions/NAME/SEQUENCE is a retained revision of the file NAME.
inline constexpr std::string_view kControlDirectoryName = ".sparsefs";
inline constexpr std::string_view kRevisionsDirectoryName = "revisions";

}  // namespace sparsefs::vfs
