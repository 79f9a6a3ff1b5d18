#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>

#include "cli/tree_entry.h"

namespace sparsefs::cli {

using FileReplyVisitor =
    std::function<void(const std::filesystem::path& path, const struct stat& attributes, const nlohmann::json& reply)>;

// Sends `query` for each regular file below `directory` on its mount, in name order and once per inode. Each `path`
// starts with `directory`. It skips what is removed meanwhile. Returns the number of entries that the caller may not
// read or whose path is too long, which it names on standard error.
Result<uint64_t> query_tree(const std::filesystem::path& directory, const nlohmann::json& query,
                            const FileReplyVisitor& visitor, const std::stop_token& stop_token);
// Fails if `denied_count`, the result of query_tree(), is not 0.
Status check_denied_count(uint64_t denied_count);

}  // namespace sparsefs::cli
