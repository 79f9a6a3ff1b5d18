#pragma once

#include "base/file.h"
#include "metadata/namespace/extended_attributes.h"

// The extended attributes of an open file or directory on sparsefs. `path` is for messages.
namespace sparsefs::cli {

Result<metadata::ExtendedAttributes> read_user_attributes(const File& file, const std::filesystem::path& path);
// Writes only the differences, so it needs no write permission if there are none.
Status replace_user_attributes(const File& file, const std::filesystem::path& path,
                               const metadata::ExtendedAttributes& attributes);

}  // namespace sparsefs::cli
