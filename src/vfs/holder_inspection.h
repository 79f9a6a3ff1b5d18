#pragma once

#include <set>

#include "vfs/writer_table.h"

// Asks /proc which of a file's participants still hold it. Whatever /proc cannot answer counts as holding: that only
// postpones a decision until the handle is released.

namespace sparsefs::vfs {

using Participants = std::vector<WriterTable::Participant>;

struct WriterInspection {
  std::set<ProcessId> mapping_processes;  // Have a shared writable mapping.
  std::set<ProcessId> departed_writers;   // Have neither that nor a writable descriptor.
  bool may_have_unknown_mapping = false;
};

// Reads no mappings, so a FLUSH may call it.
bool has_descriptor_holder(ProcessInspector& processes, const Participants& participants, InodeId inode_id);
// May block until a FLUSH is answered; see ProcessInspector::has_writable_mapping().
WriterInspection inspect_writers(ProcessInspector& processes, const Participants& participants, InodeId inode_id);
// `participants` may be newer than `inspection`.
bool has_living_writer(const Participants& participants, const WriterInspection& inspection);

}  // namespace sparsefs::vfs
