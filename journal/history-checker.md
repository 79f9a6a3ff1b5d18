# The history checker

## Problem

Directed tests find the faults that someone thought of. The promises have to hold for any interleaving of hosts, threads
and failures, so a random workload needs an oracle that says whether an arbitrary recorded history is legal. It must be
cheap enough for half a million calls, and must not share the product's idea of what is right.

## The oracle

A general linearizability search is exponential, and a checksum per revision cannot say whose bytes are wrong. The
workload is shaped so that there is nothing to search:

| Question | How it is answered |
|---|---|
| Which write produced these bytes? | Every 8-byte cell holds its write's ID and its own offset. A read becomes a few runs, and a misplaced or stale block names its origin |
| Which host made this revision? | A session, from a host's first open to its last close, starts by writing a marker into cell 0 |
| Where was the cut? | At the newest write that the revision shows. Everything acknowledged before that write began must be in it. Concurrent writes of one host are disjoint, so their order does not matter |
| What was the base? | Any revision that may have been the head during the open. One base must explain all reads and revisions of the session. The log's own `base_sequence` only improves the message |
| When did a commit happen? | Between the start of the first flush that can have taken its cut, and the first reply or listing that shows it. Head order must agree with those intervals |
| What did a killed process do? | A call is recorded before it starts and after it returns. One without an end may or may not have applied |
| How can every revision be read while collection runs? | Writers get five commits per pass of the auditor, and retention is sized from that. Turning collection off would have spared the code most likely to lose data |

The price is what this workload cannot do: overlapping concurrent writes, mappings, appends, and rewrites of equal bytes,
since every write is unique. [Other workloads](#four-more-workloads) do those. [Verification](../docs/verification.md) has
the rules and the current counts.

## Is the checker looking?

Broken builds must be rejected, and every fault must prove that it took effect. That was not enough. The mounts'
counters showed `overwritten_bytes` at 0 in every sample, and about one sealed layer per commit: 10 MiB files rarely
queue an upload, so the code that drops overwritten bytes was almost never reached. Bursts of overwrites, and one mount
with a single upload thread, raised the counter to 19 MB in about 120 commits. A build that drops bytes across a cut then
gave 6 and 7 `exact-revision` violations in two runs of 20 s; with the old workload it gave 0, 1 and 0 in three.

After any new fast path, read its counter in a checker run before trusting a pass.

## What the runs found before 307d16b

Two runs of 15 minutes with all 54 kinds of fault (392 faults) found nothing. Everything below came from short runs of a
few kinds, repeated densely: with all kinds mixed, a given race gets only a handful of attempts.

**An abandoned open gave the next open an old revision.** This was the only violation by the product, seen within
about two minutes of killing workers. It turned up in a run of a broken build, where it was nearly dismissed as an effect of
the patch; but a wrong upload cannot make an open take exactly 253 ms. An open of an outdated node is retried by the
kernel, and the lookup in between [reserves the file](kernel-inodes.md) for 2 s. A process killed at that point never
takes the reservation over. The next open mistook it for a pending RELEASE, gave up after 250 ms, and joined its base.

| Option | Verdict |
|---|---|
| Revoke the reservation when the head has moved | A live owner would get ESTALE a second time, which reaches the application |
| Expire it when its thread is gone | Misses a retry that the new file's mode refuses, and callers in another PID namespace |
| Wait until it is taken over or expires | Chosen. It costs at most 2.5 s, and only if the head has moved |

The directed test needs no kill: `exec` of a file that has just lost its execute bit abandons the retry at the same point.
By reading, three narrower cases remain during those 2 s: `stat`, an open through another hard link, and a second open by
the refused thread itself can see the reserved revision. All stay within the 10 s of promise 3.

**A read can be short in an outage.** The checker's own read loop continues after a short count, while the semantics
said "never a short read". A 32 MiB read with 4 MiB cached and the store down returned those 4 MiB. The kernel splits
the call and reports the bytes before the failed request, and a request does not say whether more follow. The page now
says so, and a test checks that reading on gives EIO and never 0.

**The oracle did not know that SIGTERM commits.** It credited that revision to the failed close 0.13 s later, and
reported a wrong commit order, once in 150 faults. A shutdown of the same mount is now a commit point, for a cut with all
acknowledged writes only. The first version also matched later shutdowns to sessions of killed workers, whose last call
never ends, and produced 8 false reports on the same records.

**A simulated power cut did not end.** `mount -o loop` reuses an image's loop device, and the filesystem that had been
shut down was still referenced, so the node got EIO from its disk. The auditor was on that disk, and its absence showed
as 183 further violations. Each mount now takes a new device. Read a `progress` violation first.

On separate machines nothing failed. The only reads that met a missing chunk came within 2 s after their host learned
that it had been fenced, and gave EIO.

The last runs before that release had no violation:

| | One machine, 3 copies | One machine, 4+2 | 14 machines, 4+2 |
|---|---|---|---|
| Minutes of faults | 20 | 20 | 13 |
| Faults that took effect | 237, of 54 kinds | 239, of 54 kinds | 56 |
| Acknowledged flushes | 7,788 | 7,910 | 4,023 |
| Revisions, each read and checked | 7,047 | 7,188 | 3,675 |

The separate machines had 23 partitions, 5 pauses and 28 power losses.

## Why it missed the faults of 307d16b

That release lost data and published half-written files, as directed scripts then showed.

| Cause | Faults that it hid | Now |
|---|---|---|
| The oracle followed the product's documents, which allowed the behaviour. When SIGTERM's commit gave a violation (above), the oracle was changed | A commit at a kill or a shutdown, adoption, the late retry | Those permissions are gone. A violation is first a question about the rule |
| A failed flush was a commit point with no end, so any later cut had an explanation | A late retry, and a delayed request over a newer commit | A flush explains only cuts taken while it ran, and its return bounds the commit order |
| Unique cells made the oracle exact, and excluded whatever did not fit them | Mappings, unaligned `copy_file_range`, `O_TRUNC` | The `edits` workload |
| One process, one directory, no locks | Forks, rotation, cross-host locks | Forks in two workloads; `rotation`, `locks` |
| The limits were the defaults, and the files small | The failed fsync of 400,000 ranges | One mount has the least memory and staging that the configuration allows, and a failed flush is retried with no write in between |
| One fault duration in seven exceeded the timeout, and a commit was delayed by 2 s at most | Everything after a failed close | Faults that last until a call has failed |
| A disk was destroyed only after `fsck` had passed, and only one | Puts with too few fragments, and a `status` that did not know | m disks, after `status`, also during an outage |

The extended checker rejects 307d16b in a run of one minute that only kills workers and cuts off the store: 46 `locks`, 26
`exact-revision`, 15 `commit-point`, 2 `exact-read` and 1 `last-commit-wins` violations. That run could not use the small
limits, whose keys are new, and it showed no `rotation` violation. Whether the checker would find the 400,000-range fault
or the forgotten writeback failure was not tried.

## Four more workloads

| Option | Verdict |
|---|---|
| Teach the session model zeros, appends and stores | Zeros name no write, so the cut is no longer unique, and a store has no instant at which it is acknowledged |
| Let a single-threaded job keep the expected bytes, and record a checksum at each flush | Chosen. One owner a file gives the versions a total order. It cannot say whose bytes are wrong |
| Run the workloads as threads of one process | A fork inherits every descriptor and `flock`, and one byte-range lock changes what the process's death commits. Each has a process |

A failed page fault would kill a Python job with SIGBUS, so the job lets the kernel touch the mapping, with `preadv` and
`pwrite` on a local file, and gets EFAULT. Python's `mmap` holds a duplicate descriptor whose close is a flush, so the job
calls the C library. After a failed change the job no longer knows the content, and kills itself, which is one more test.

What went wrong, all of it in the checker:

- **A check that read nothing.** The read after a disk loss globbed for `.sparsefs`, which no directory lists. It passed
  until it had to report a count above zero.
- **Trimming can hide a loss.** Waiting for `fsck` after erasing a disk proves little: the revisions with a lost
  chunk may be trimmed meanwhile. A cold mount now reads at once. All revisions took 60 to 80 s on the overloaded machine, so it reads
  every third recent one.
- **The first broken build for `redundancy` was not broken.** Requiring two copies changed nothing, because the put still
  used a spare. Not waiting for the third copy kept `status` from ever succeeding. Two copies and no spare gives EIO.
- **Repair outlasted the wait.** With two of four disks erased and a load average near 140 on 32 cores, paced repair took
  about 230 s for 5,933 fragments, and the run gave up after 180 s. The checker now turns pacing off. The 78 other violations of that
  run came from its missing audit, so a failed fault no longer skips the audit.
- **One fault ended another.** The end of an etcd member's partition unblocked the proxies of a host that was to be
  fenced. `coverage` reported it, and the two no longer overlap.

## Killed writers under the rules of 0.3.0

A killed edit of an unsynced base may become the head, and a kill can come at any instant. A checksum per flush cannot
describe those heads.

| Option | Verdict |
|---|---|
| Sync the base before every edit | The prototype's way. It never checks the commit of a killed edit |
| Accept any head after a kill on an unsynced base | It would also accept wrong bytes |
| Keep ordinary jobs protected, by syncing only before a resize, and end some with atomic changes whose checksums are recorded first | Chosen. Each possible head is known, and the analysis derives from the recorded fsyncs which outcome is required |

The `errors` rule allowed any EIO within 30 s of any fault, a killed worker included, so it would have accepted the new
error however often it came. A killed worker now explains only unfinished calls and one error. The error depends on when
its caller started, so every other iteration of `edits` forks its second job before the first one runs.

A minute with 52 killed workers and no other fault had no violation: 775 heads in `edits`, 58 killed jobs that had to
commit, and 70 errors that each reported a discard. `sessions` had no commit by a killed writer in that run, so only its
synthetic histories test that branch of its oracle.

## Policies, snapshots and a slow cluster

The checker used no policy and no snapshot, and none of its threads was sure to be busy enough for the
[path prefetch](path-prefetch.md). Each got a workload. With its policies left unset, `policies` gave 117 violations in 15 s.

Every fault on 12 store nodes with 4+2 gave no violation. On 30 nodes with 12+3, on the same overloaded machine, two jobs
got `ESTALE` from each of their 8 flushes, though they had taken no lock. The store was not at fault, only slow. A killed
process waits a second for its commit, and here that was too short, so the next job wrote before the dead holder's lock
was released. The release found the file dirty, took those writes for the holder's, and left them its deleted key. It now
asks whether the changes from before the holder's end are still pending. A stalled store reproduces it every time.

A run of nothing but store outages then gave one more `ESTALE`. There the holder's commit had timed out, so its bytes must
keep the key, and the job that had joined them cannot commit. That is the specified rule, which the oracle lacked. It now
permits the error only near a fault, in a job whose open saw a killed holder's bytes that never became a head. It still rejects
all 8 errors of the earlier run.

The next three runs of every fault gave two violations, each seen only once.

| Rule | Cause | Change |
|---|---|---|
| `exact-read` | A mount's shutdown discarded a file's changes during a read. The handle had been checked only before the read, which then returned the base in place of the reader's own write | Handles are revoked before the discard, and checked again after a read, a seek and the source side of a clone |
| `last-commit-wins` | A `close` repeated the commit of its session's failed `fsync`, over another host's newer one. The rule permits that, but the oracle ended the commit's interval with the failed call | It now ends with the session's next successful flush, or else its last |

Of the three runs after those changes, the slowest found another fault: a
death was classified against the last finished commit, so a predecessor's pending resize ended the protection of an edit.
[The fix](killed-writers.md#a-death-during-a-commit) took two attempts.

Reading found that `status` did not audit what only a snapshot retains, and
[two losses under `commit=fsync`](directory-policies.md#commitfsync).

## Real databases under range locks

Reading the code and running real programs on two hosts found three silent losses. Each involves a second file that the lock
protects, which no workload of the checker has.

| Program | Before the fix | After it |
|---|---|---|
| LMDB: a writer opens while its host's last reader closes, after another host's commit | 22 of 40 runs lost that commit | 0 of 40; the writer gets `ESTALE` |
| LMDB: four processes open, put and close | 6 of 211 transactions lost; 0 of 163 with 0.2.0 | 0 of 204 |
| `dd`, as the child of a process that holds one byte of a lock file | One of two updates lost; 0.2.0 kept both | The second `dd` fails |
| SQLite in WAL mode, with kills | 6 of 8 databases lost transactions; 8 of 8 with 0.2.0 | One host at a time has the database |

`conflict=refuse` was no cure for WAL mode: 3 of 8 databases still lost transactions. Rollback journals lost none of 1,361.

Two runs failed because of the checker's schedule of faults:

- **Bit rot, and two minutes later two erased disks, lost a chunk of 4+2.** `status` had succeeded in between, because nothing had
  read the damaged fragment. That is a real limit of `status`. The checker now waits for `fsck` in that case only.
- **`cut_power` restarted the mounts during `outlast_timeout` of etcd,** and a mount exited for want of etcd. The scheduler
  still allows that pair.

## Sanitizers and fuzzing

The sanitizer runs gave no report, but their slowness exposed a test that took an idle node's release of preallocated
space for a deletion; it now counts fragments.

One minute of fuzzing found nothing. After three more, it found that the JSON library casts a float such as `6.5e31` to
an integer field, which is undefined. The first fix covered store messages only, and the fuzzer found the same cast in a
metadata record 272 s later. All such documents now go through `parse_integer_json`.
