#pragma once

#include "metadata/inode.h"
#include "store/put_trace.h"

namespace sparsefs::overlay {

// Where the time of one flush went. Whatever is not in a phase was spent waiting for uploads.
struct FlushTrace {
  SteadyClock::time_point start = SteadyClock::now();
  SteadyClock::duration compose{};
  SteadyClock::duration commit{};
};

// Updates the metrics, and logs one line if the flush has taken `slow_threshold` or more. `puts` are the file's puts of
// data since its previous flush.
void report_flush(metadata::InodeId inode_id, const FlushTrace& flush, const store::PutTrace& puts,
                  Duration slow_threshold);

}  // namespace sparsefs::overlay
