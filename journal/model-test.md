# A model test of the mount's logic

## Problem

Two history checkers saw no violation in over 1,400 faults, while 307d16b lost flushed bytes. The losses needed 400,000
ranges, or an outage longer than five minutes, and then a particular order of a few calls. A live cluster reaches such
states too rarely. The overlay had a model test of its own, but nothing ran it together with the close state machine
and the real commit transactions.

## Design

| Question | Options | Choice |
|---|---|---|
| Metadata | `MemorySession`; a real etcd; the real session over `MemoryKeyValueStore` | The last. `MemorySession` has no delayed requests, and the worst fault below was in the session's code. A real etcd cannot deliver one chosen request late without a proxy |
| Threads | A deterministic scheduler; real threads | Real threads. Pools, timed mutexes and condition variables all use real time, and replacing them would test other code. So a seed does not replay exactly, and the oracle must accept a timeout at any call |
| Weak oracle | With faults, a mount that fails every call passes | A quarter of the seeds have no faults and long timeouts, and require success and every draft. The others end by requiring a write and an fsync to succeed |
| Concurrent calls | Free threads and a linearizability search; suspension | A flush stops at a chosen barrier or request while other steps run. One caller runs at a time, so the contents of each cut are known |
| Cases that the rules leave open | Avoid them; keep a set of states; observe | The model computes what is required and what is permitted. Whether the file is dirty, and which handles are revoked, only selects among the permitted outcomes |

Each commit is read back from the store, without a cache, inside the transaction that applies it. It must equal a cut
that a flush asked for, apply once, and not follow a commit that began after its flush returned.

400 seeds are 78,000 steps and 4,600 commits, and took 13 s on two cores of a machine with a load near 100.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| A commit's reply is lost, maintenance compacts it, and the host is fenced. The host learns the outcome from the history entry and pins the compacted tree, but builds on its own. **The next head references collected chunks** | The model, once in about 20,000 seeds, after compaction and history replacement were added | The pin keeps the revision that was sent, so its renewal fails |
| A process outside the PID namespace was forgotten at each close. After a failed close of a duplicate, its last close succeeded and committed nothing | The model, in 3 of the first 12 runs of up to 150 seeds | A process is not forgotten while it has an uncommitted change |
| The same after a write during a successful close, also at `max_tracked_process_count` | Reading | The same |
| A mapping kept a dead writer's changes. Its end sends no request while a child holds the handle, so the next writer published them | The model, within 200 seeds | Each open looks at the writers again |
| After a death, the late RELEASE of any handle of a mapping process counted as the end of the mapping, and committed a running save | The model, once in about 20,000 seeds | Only the last handle that may be mapped counts |
| A failed close or `truncate` revoked every other handle of its process | An integration test; the model finds it within 300 seeds | Only an ending process marks its other handles |
| A page writeback that waited for uploads landed on the clean file after a discard | Reading | `RunningChange` postpones the discard |
| A writeback that missed a flush's cut counted as committed, so a later discard left its handle usable | Reading | It is recorded again when it ends |

The model cannot find the last two, because it suspends only flushes.

## Sensitivity

docs/verification.md has the three patches that are kept. Nine other defects were tried once each, with 400 seeds:

| Defect | Seeds |
|---|---|
| A handle stays usable after its changes are discarded | 1 |
| The close of an inherited descriptor commits | 1 |
| A living writer is ignored | 6 |
| A failed writeback is forgotten | 12 |
| Bytes overwritten after a cut are left out of its upload | 137 |
| A deferred epoch forgets that it overwrote bytes | 299 |
| The base is not pinned again after a discarded commit has applied | 387 |
| A clone does not pin its source | Not found |
| A later epoch reuses a chunk of the base | Not found |

Pins are its weak spot. A missing pin shows only if the revision leaves the history, the session's 50 ms timer releases
the other pins, and a collection runs, all before the commit. `MemoryBackend`, which collects after every request, is
the better tool for those.

## Wrong guesses, and what the oracle permits

- Reading the overlay's layers, folds and deferred epochs gave several suspicions and no fault, and the model found none
  there. All but one were in the bookkeeping of processes.
- The first oracle required a discard as soon as the last living writer was gone. The mount cannot see `munmap`, so the
  rule now applies at the next close, release or open. The open was the missing case.
- `/proc` names a descriptor's file and not its handle. A process that still holds a revoked descriptor therefore counts
  as holding the file: its failed close becomes a draft only at RELEASE, and its close of a file that it truncated to 0
  commits at RELEASE, just after the close returns. Both are permitted and not fixed.
- A draft can be saved twice, if its reply is lost and the history drops it before the retry. It was seen once, and is
  harmless.
