#pragma once

// The scheduler can queue a woken thread behind a running one although other cores are idle. A thread that waits for
// such a wakeup can ask this process's CPU-bound threads to yield their cores once (journal/serialized-writes.md).
namespace sparsefs {

// Each thread's next yield_if_requested() yields, if it comes within 200 microseconds.
void request_yields();
// Call it between the blocks of a long computation, with no lock held. A thread whose yield was slow, as on a saturated
// host, ignores requests for long enough that such yields take at most a twentieth of its time.
void yield_if_requested();

}  // namespace sparsefs
