# A delayed commit must lose to a later one, without its host's help

## The problem

A commit was one blind write of the head. A proxy held the request of a `close` until that had failed with EIO, another
host committed, and the released request replaced that commit. Nothing that the first host does afterwards can prevent
this: it may be cut off or dead. The condition has to travel in the request.

Clocks do not help. A `close` fails at once when its daemon is killed, so no lease is sure to have run out by then. And a
later commit cannot tell a request whose caller still waits from one whose caller has left. So every request must fail
if a commit that began after it was sent has applied. The only freedom is in what else makes it fail.

## Options

| Option | Result |
|---|---|
| Compare-and-swap on the head, and resend | Correct, and the first idea. It also fails on commits that began earlier, so one host wins per round trip, and a slow host can lose for ever to an `fsync` loop |
| Record the loser as if it had come just before the winner | Never resends. But a successful `fsync` would not be the head, and the history would grow in the middle. Not built |
| Each commit stores when it began; a request requires that none began after its host's last read | Bursts pass, but a slow host still starves. The stored value must be a maximum, which etcd cannot compute. Not built |
| A FIFO lock per file | Fair, but serial. Not built |
| Waiter keys | Chosen |

## Waiter keys

The first attempt is a compare-and-swap against any revision that the host has seen, such as that of its last
heartbeat, and also requires that the file has no waiter. That is one transaction, as before. After a failure the commit
writes a waiter key, and its attempt requires (a) that this write is the key's latest and (b) that every waiter of the
file was written after the commit's `start`, the revision of its first reply.

Let C be a request that was sent before commit D began, and let D apply.

- If C is a first attempt, D has changed the head, and C fails.
- Otherwise C's waiter was written before C was sent, so not after D's `start`. D required no waiter at all, or (b). So
  C's waiter was deleted or written again, and (a) fails for ever.

`start` stays fixed while waiters are written again, so commits that begin together pass together. A newcomer waits for
an older attempt and does not kill it, so a slow host is not starved. Deleting a waiter is always safe, so the timeout
that clears those of dead hosts affects only progress.

A host of format version 1 ignores waiters. Until none is left, each attempt is a compare-and-swap.

## Figures

One etcd member on tmpfs, a thread per host, load average 130 to 180 on 32 cores (`CommitBenchmark`). Time of the slowest
commit:

| | A file each (one transaction) | One file, waiters | One file, compare-and-swap |
|---|---|---|---|
| 600 hosts commit once, together; 3 runs | 0.9, 0.9, 1.3 s | 2.5, 2.8, 2.5 s | 22, 25, 58 s |
| 32 hosts commit in a loop; 1 run | 0.09 s | 0.25 s | 7.3 s |

A contended commit costs three transactions where it cost one. That is the price of the guarantee.

## What went wrong

- At version 1, the first code applied both conditions and evicted waiters with no pause. 600 hosts evicted one another
  until they timed out after 120 s. The unchanged head is enough there.
- Eviction after 2 s and two attempts hit living hosts when etcd was overloaded, and each eviction reads all waiters. One
  burst took 10.3 s, against 2.4 and 3.0 s in two other runs. It now also takes four attempts, which are as slow as etcd.
- Writing the waiter in the failure branch would save a round trip. But a duplicate of an applied commit runs that
  branch too, and would leave a waiter that stalls the next commit. Not built.
- Reading the old code for this showed a second hole: source pins were covered only by the registration, so a delayed
  request could apply after they were released and their chunks collected. Up to 100 pins are now compared. With more,
  the commit takes a waiter, which is deleted before any of them.

The seeded test nests commits in one another's round trips, cuts hosts off and delivers their requests late. It fails
when condition (b) is taken out.
