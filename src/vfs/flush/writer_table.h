#pragma once

#include "vfs/flush/flush_actions.h"
#include "vfs/flush/flush_events.h"

// The updates of the WriterTable of a FlushState. Only the rules of apply_event() call them.

namespace sparsefs::vfs {

void add_handle(FlushState& state, const HandleObservation& handle, ProcessIdentity opener);
void record_change(FlushState& state, const Change& change);
void record_writeback(FlushState& state, const Writeback& writeback);

// Numbers the newly mapped handles, and returns the openers that must be inspected. See events::PageReadBegan.
actions::InspectMappings begin_mapping_check(FlushState& state, bool skips_repetitions);
void record_mapping_check(FlushState& state, const events::OpenerInspected& event);

// `process_id` closes a descriptor of `closed_handle_id`, which may be untracked.
void remove_other_descriptor(FlushState& state, HandleId closed_handle_id, ProcessId process_id);
// Records the end of a close that began at `start_flush`. A process that has changed the file since then holds a
// duplicate. With `covers_all_handles`, the later closes of an exit are those of an inheritor.
void record_close(FlushState& state, HandleId handle_id, const ClosingProcess& closer, FlushNumber start_flush,
                  bool covers_all_handles);
// Marks `handle_id` as shared with a writer that died or whose close failed; with `is_ending`, all handles of
// `process`.
void record_failed_writer(FlushState& state, HandleId handle_id, ProcessIdentity process, bool is_ending);

}  // namespace sparsefs::vfs
