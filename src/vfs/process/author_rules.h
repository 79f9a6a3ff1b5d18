#pragma once

#include "base/procfs.h"
#include "metadata/history/author.h"

namespace sparsefs::vfs {

inline constexpr size_t kMaxAuthorFieldLength = 96;

// Selects what a commit records of a process: the command, the Slurm job and the pod. Every reader of the file sees
// them, on any host, so no other argument or variable is copied. Accepts any bytes. Each field of the result is
// printable ASCII of at most kMaxAuthorFieldLength bytes.
metadata::Author extract_author(const procfs::Invocation& invocation);

}  // namespace sparsefs::vfs
