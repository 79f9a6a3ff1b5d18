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
| Weak oracle | With faults, a mount that fails every call passes | Two seeds in five have no faults and long timeouts, and require success and every draft. The others end by requiring a write and an fsync to succeed |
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

docs/verification.md has the patches that are kept. Nine other defects were tried once each on 0.2.0, with 400 seeds:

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

## The oracle for the rules of 0.3.0

The old oracle failed 90 of 120 seeds under the new rules, and still 92 of 400 with several assertions relaxed. Relaxing
was the wrong direction, so it was rewritten from the rules.

Each fact is a `Certainty`: true, false, or open because of a fault or a suspended flush. The rules are then written once
as boolean expressions, whose "possible" half permits an outcome and whose "certain" half requires it. The old oracle had
a `may_` and a `must_` version of each rule.

| Question | Answer |
|---|---|
| Is the base synced? | Certainly after a successful fsync or a commit with the mark, possibly after a failed fsync, otherwise not. Each collection compares that with the stored mark |
| Is a zero a hole? | In three seeds of four no zero is ever written, so it is. A second byte array for holes would have had to follow clones and compaction |
| Which base, after a commit whose reply was lost? | The changes are classified against every candidate, and an outcome is required only if all agree |
| Does a close continue after a kill? | The close is suspended and killed in one action, so seeds without faults can require its commit |
| Did a commit have to be conditional? | A cut for which no process ever waited must replace its own base |

It found these faults in the new code, which had passed its directed tests:

| Fault | Seeds that showed it | Effect |
|---|---|---|
| The commit that continues a killed close took a new epoch for its old cut | 2 of 300 | Later writes counted as committed. **A discard dropped them and left their handles usable** |
| A request for a discard lapsed after `resolution_timeout`, or its task kept the file open | About 1 in 100 | An open joined a failed close's changes, or an old base |
| A process that wrote during its own slow close of a duplicate counted as gone | About 1 in 500 | Another writer's failed close discarded its changes |
| A discarded commit moved the pin of an empty base | About 1 in 400 | A killed writer's commit replaced a newer head |
| A base that another host synced counted as unsynced once the head had moved | About 1 in 1,000 | A survivor's close published the dead writer's half |
| The discard request of a failed close outlived a later death | 1 of 2,400 | Abandoned changes were discarded while an fsync could still commit them |
| A killed inheritor still counted as the last closer after a living writer's failed close | 1 of 4,200 | RELEASE abandoned that writer's changes |
| An exit that closed an idle handle first was an inheritor for the others | 1 of 3,600 | It committed nothing |
| A failed or running close of a second handle hid a duplicate of the first, or a discard overtook the check for one | About 1 in 2,000 | The duplicate's writes became a draft |
| A failed `truncate` by path asked for no discard while an inheritor held the file | 1 in 12,500 | The inheritor's close would have committed a truncation that had failed |

Three others needed real processes or reading, because the model has no page cache and suspends no write:

- Ranks that were forked from a parent with a mapping published a killed rank's half, in about 70 of 315 random jobs. The page
  attribution now applies at a death too, and 2 of 477 jobs still did. A sibling's read-ahead reproduces that,
  and is [now covered](mappings-and-exits.md#a-child-that-only-stores).
- A close that waited at the barrier for a `write()` took its cut just after a kill had torn that write. Checking at the
  cut whether the thread had exited still left 6 torn heads in 30; adding its pending signals left 1 in 90, presumably a
  thread between dequeuing the signal and dropping its address space. With the pending signals of the process's other
  threads, 0 in 240. Treating every partial write at a barrier as torn was simpler, and failed the close after a short count.
- FORGET did not strip the cache generation from its node ID, so those nodes were never removed.

Seed 9804 found a false abandonment. A background commit that etcd had refused, because the head had moved, stayed pending. The mount
combined its size with the base's synced mark, so a killed writer that overwrote only the appended bytes seemed to edit a checkpoint.
Such a commit is now cancelled at once. Testing the mark against the base's size alone was rejected: a commit whose outcome is unknown
may have applied and been synced since, by another host or by an `fsync` that sent it again.

Seed 8505 was a fault of the oracle. After a failed close has committed equal bytes, a discard does not show which revision the file is
at. The oracle keeps both as candidates, only under injected faults, and permits a mark on either only after an `fsync`.

The oracle leaves three readings open: a truncation that removes nothing, a rewrite of equal bytes on a base with no hole,
and the death of a process whose own changes are all committed. It also permits a base to count as unsynced if another host
marked it after the open and it has been trimmed since.
