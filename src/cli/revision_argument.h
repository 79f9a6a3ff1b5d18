#pragma once

#include <filesystem>
#include <string>

#include "etcd/key_value_store.h"

namespace sparsefs::cli {

// The digits of a revision ID that `log` prints.
inline constexpr size_t kShortRevisionLength = 12;

inline constexpr const char* kRevisionArgumentHelp = "a sequence, a revision ID or a unique prefix of one, or head~N";

// Returns the sequence of the retained revision of `path` that `argument` names. "head" is the current revision and
// "head~N" is N commits before it.
Result<etcd::Sequence> resolve_revision_argument(const std::filesystem::path& path, const std::string& argument);

}  // namespace sparsefs::cli
