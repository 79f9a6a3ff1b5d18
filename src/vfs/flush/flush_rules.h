#pragma once

#include "vfs/flush/flush_actions.h"
#include "vfs/flush/flush_events.h"

namespace sparsefs::vfs {

// The transition function of the flush rules (docs/semantics.md, "Closes" and "Unfinished saves"): replaces `state` by
// its successor, and returns what must be done. Both depend on the arguments alone: it has no I/O, clock, lock or
// /proc. Nothing else changes a FlushState; flush_queries.h and writer_queries.h read it.
FlushActions apply_event(FlushState& state, const events::Event& event);

}  // namespace sparsefs::vfs
