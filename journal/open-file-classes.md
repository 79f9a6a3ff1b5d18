# One open file, three classes

## Problem

`OpenFile` was one class of 54 methods in five files. Two booleans served as locks, and three methods that required its
mutex released it inside, so no part could be tested without the others and their threads.

It also lost data. After a failed fsync of just over 400,000 ranges, a background fold merged the failed epoch into the
next, empty one. It moved the ranges and the pins, but not the flag `is_modified`. The next fsync found nothing to do, and
returned 0. The model test had raised that very limit to keep its writer from waiting, and the test of folds always wrote
again after a dropped cut.

## Dirty is a number, not a flag

Copying the flag is one line, and was the first commit. But any later way of moving ranges could forget it again. Changes
are now numbered, a cut is the number of the last change before it, and only a commit raises the committed number. A flush
returns success when that number has reached its cut, wherever the ranges are.

A search for other thresholds that change what a flush does found two:

| Threshold | What happened | Now |
|---|---|---|
| More than 16 failed flushes in a row | The next flush first published an older cut, to bound the pins of a commit | A commit takes any number of pins, so all join one commit |
| 800,000 ranges after a commit of unknown outcome | Its epoch could not be folded, nor any later one, so writers got EIO until the next flush | A fold cancels that commit, which also tells whether it had applied |

`MatchesByteArrayModelUnderFaults` runs with every limit at 4 to 24, fails one request in twelve, loses commit replies, and
collects garbage after every commit and new upload pin.

## Who holds the mutex

| Option | Why not |
|---|---|
| `OpenFile` owns the mutex, and the uploader and committer call back into it | Two interfaces of about six methods each, which only forward to the stack |
| A mutex in each class | A write, a finished upload and a fold all change the same layers |
| **The stack inside a small monitor, `SharedWriteState`, that all three share** | Chosen. The stack is reachable only inside a function that runs under the mutex |

The function returns the work that is due, and the caller starts it after the mutex is released. One wakeup under the mutex
remains: a write that replaces the last staged bytes of a segment frees it, and may wake a writer that waits for space.

The one-at-a-time rule of folds and commits is a real mutex, held across the network. Waiters poll it every 50 ms, because
a plain mutex would make the n-th flush in an outage wait n timeouts, and could not be interrupted.

## Discarding changes

The first design reset the stack in place after the draft was saved. New opens would then have waited for the draft, or read
the dead writer's bytes. Instead the file gets a new pipeline on the same base, and the old one saves the draft by itself.
That costs every call one more uncontended lock, for the pointer.

The two pipelines share the base pin, and possibly a commit of unknown outcome that may have moved it. So a draft first
takes a pin of its own, and both resolve that commit through one shared object. If it had applied, the surviving file
pins its old base again from the history. Failing instead was safe, but one reader then kept every writer of its host at
EIO.

## Speed

Four alternating runs of three cycles (200 deltas, six store nodes on tmpfs), at a load average of 90 to 160 on 32 cores.
The new binary also has other changes, and the noise is larger than the difference.

| | GiB/s | Mount CPU seconds |
|---|---|---|
| 307d16b | 1.18, 1.20, 0.68, 0.55 | 18.2, 19.1, 18.8, 17.1 |
| After the split, with staging checksums | 1.52, 1.24, 0.88, 1.08 | 18.8, 18.3, 19.9, 16.5 |
