#pragma once

#include "vfs/edit/edit_call.h"

// Makes sure that the head of a file has every write that any host has acknowledged, before an edit publishes it.
namespace sparsefs::vfs {

struct EditedFile {
  InodeId id = 0;
  uint64_t part_index = 0;
};

// Returns the files at any depth in one part of an edit.
Result<std::vector<EditedFile>> list_part_files(const EditCall& call, uint64_t part_index);

// Commits this host's writes to the part, stores to mappings included, and fails if it has discarded some. The
// publication then does not wait until this host closes those files.
Status sync_part(const EditCall& call, uint64_t part_index);

// Does the same for `files`, and waits for the other hosts that have them open and have not called sync_part(). Fails
// if one keeps a file open, or has discarded writes.
Status settle_writes(const EditCall& call, std::span<const EditedFile> files);

}  // namespace sparsefs::vfs
