# Locks between hosts

## Problem

The kernel kept `flock` and `fcntl` locks per host, so they succeeded everywhere at once: a locked counter lost half its
updates, and SQLite lost transactions, with no error.

## Byte ranges

Exact ranges [lost updates](bugs/range-lock-file-loses-update.md), needed a setting in 0.4.0, and were removed in 0.5.0.

0.2.0 held one lock per host and file, because the last commit wins as a whole: two hosts that write disjoint ranges still lose
one's changes. An LMDB reader keeps a write lock on the byte at its PID, so it blocked every other host. Exact ranges remove
an exclusion that programs had relied on without knowing it.

| For two hosts with disjoint write ranges | Why not |
|---|---|
| Nothing more | Loses a record update with no error |
| Merge their commits | Breaks promises 2 and 4 |
| Only refuse the later commit | No silent loss, but record updates that used to wait would fail |
| Wait at the first read or write | A move to the head needs the inode lock and page locks, which that request holds |
| Wait for a fixed time in the lock call | A rank that writes its range for a minute loses that work |
| Refuse, and wait in the lock call for a writer key that an idle holder gives up | Chosen |

Reading LMDB's source and working through SQLite's protocol showed that exact ranges alone would have been wrong. None of these
was observed; each was prevented before the first run.

- **`lock.mdb` is shared memory.** A second host would map a snapshot of the first one's table, with its reader slots, perhaps a
  held mutex, and a transaction ID that can be behind `data.mdb`. A writer would then overwrite the last transaction. Each
  reader's close commits the table, so the next PID lock elsewhere would give ESTALE, and equal PIDs would collide. With locks
  that stay within the host, each host's first process builds its own table. This goes by name, since
  `lockf(fd, LOCK_EX, 1)` on any other file must exclude. `*-lock` was too common a name for that.
- **SQLite's WAL mode seemed safe only because neither host could write.** Exact ranges would let the second append to its stale
  copy of the log. Hence whole-file locks on a file with a writable mapping.
- **A range may protect another file**, as `lock.mdb` does `data.mdb`. So the refusal follows the process.
- **A SQLite reader now runs beside a writer**, and can cache that its journal is empty. If the writer is then killed, the reader
  would miss the rollback. A grant now expires the cached names of the file's directory.
- **The reaper deleted keys in batches**, so a range could be free while the key that fences the commit still existed.

An independent test then found two silent losses that this design had dismissed as unlikely.

- **The table can outlive the host's revision of `data.mdb`.** LMDB closes the data first, so a new process joined the old table,
  opened the new head, and overwrote its last transaction: 22 of 40 runs. Such a commit now gives ESTALE.
- **The holder's child did the writing**, as `dd` in a script does. The refusal now covers descendants.

One immutable key per range reuses the handling of delayed copies, reclaiming and handover. One mutable key per host would
have needed all three again.

Loops of open, transaction and close on two mounts, in successes and errors per 10 s (one run each, on a loaded machine). Every
count in the file matched the successes.

| Processes | Whole files | Ranges |
|---|---|---|
| 8 LMDB readers | 964, 116 | 2,347, 0 |
| 2 LMDB writers | 151, 56 | 230, 229 |
| 4 updaters of different records | 1,052, 0 | 826, 0 |
| 1 SQLite writer | 129, 0 | 129, 0 |
| 2 SQLite writers | 20, 20 | 20, 20 |
| The same, once a stale handle no longer waited 250 ms for its own release | | 29, 29 |
| The same, once a holder retried a further range for 25 ms instead of 250 | | 109, 109 |

Whole-file locks had made two SQLite writers alternate. With ranges one can win every time (109 to 0, and 71 to 38), because the
loser reads the header again just before the winner's commit. The shorter waits were meant to fix that, and did not.

## Finding a dead host

| Option | Why not |
|---|---|
| etcd leases | The obvious tool. But a leader change renews every lease, and etcd 3.4.16 revokes live leases when a paused leader resumes. They also need calls beyond the transaction, in the client and in its fake |
| The session's registration | Fencing takes 10 minutes, and must: it discards unsynced writes |
| A wall-clock time in the key | A skewed clock would take a lock from a live host |
| A heartbeat key that others watch | Chosen. It needs an observer who was there for the 20 s, hence the reaper in maintenance as well as in the waiters |

The timeout protects only progress. Safety comes from the commit, which is conditional on a key that is never reused.

## Details that came from working through the orderings

- **Delayed copies.** A resent acquisition can apply after its release, and leave a lock that nobody holds. Each one is
  conditional on the holder's heartbeat, and a key that may have a copy in flight is deleted again after the next.
- **A failed unlock.** Keeping the lock would let a program that ignores the error block the cluster. The lock is
  released, and the dirty bytes stay conditional on the old key, so they can become a draft but never the head.
- **Owners are reused.** A lock owner is a hashed kernel address. A dead process's locks wait until its changes have been
  committed or discarded, by which time a new process may have the same owner, so they first go to an owner of their own.
- **Readers that starve a writer** were reported for `conflict=refuse`, and not reproduced as a fault of that policy. Beside four readers that held `LOCK_SH` for 5 ms without a pause, a writer got
  11 locks in 5 s on a local disk, 6 with the readers on four other hosts, and 4 with the policy (one run each). Linux also lets a shared request pass a waiting writer, and a program may rely on that.
- **Starvation.** With polling alone, the host that releases a lock takes it again before any other looks. Blocked
  exclusive requests therefore queue in etcd. Shared ones pass the queue, as on Linux, where a reader that waits for
  another reader does not deadlock behind a writer.
- **A queue entry that was dropped lazily.** A waiter that met a local conflict left its entry to the background
  thread, which held up the queue for a second. 80 increments by four processes on two hosts took 38 to 76 s, and 3 to
  9 s with the entry deleted at once (one run of each of four cases, at a load of 150).
- **Lock files are truncated.** `open(path, "w")` before the lock is a write, and each close is a commit, so comparing
  sequences would give every waiter ESTALE. The check compares contents, and a truncation to 0 uses none.
- **A replaced file.** A lock on a file that another host has replaced is granted, as on a local disk. But its commit
  would go to the replacement, which the lock does not cover, so the lock call unbinds the name.
- **`close` returns before RELEASE**, which is what ends a `flock`. A nonblocking attempt right after it would fail where
  a local disk succeeds, so such an attempt retries for 250 ms. Upgrades were exempt at first, so that two SQLite readers
  would not hold each other up, and a test of close and upgrade failed at once under load.

## Under faults

Six processes on three mounts incremented one counter under `flock` while etcd's leader was killed four times. All 527
increments succeeded and were counted, 85 to 93 for each process (one run).

## What an independent reading found

- **A lock was released before the files that it protects were committed.** An exit closes descriptors in the order of
  their numbers, and the first close of the locked file ends an `fcntl` lock. A lock file is opened first, so the next
  holder ran while the data file was still uploading, and the late commit would then replace that holder's. A killed
  process's append is committed in the background, which outlasted `flock` too; and a read-only descriptor of the locked
  file itself had the same effect. Four of eight combinations failed with stalled puts. The close that ends a write lock
  in an exit now first closes the process's other files, and after a kill the lock waits for every background commit of
  the mount. Waiting for the lock handle's RELEASE was rejected, because a living child may share that handle. Waiting
  only for the dead process's own commits would need a record that outlives it, and background commits are rare.
- **ESTALE could last for ever.** SQLite reads its header before it locks. With two processes on each of two hosts, one
  host failed 54 of 54 transactions in 15 s: each process reconnected while the other was still waiting for its ESTALE,
  so the file was never closed there. The test had one process a host. Giving the new open the head would break
  promise 3, so it waits instead, for at most a second after the last ESTALE and ten in all.
- **An orderly release looked like a lost lock.** Every commit of the host carries the key, also that of a process which
  only polls with `O_TRUNC`, `LOCK_NB` and `close`. The holder deleted the key under it: 3 of about 2,500 such closes gave
  ESTALE. The release now waits for a commit that has read the key.
- **WAL mode does not give one host the database at a time**, as the manual had said. Readers take shared locks, so a
  second host gets in. Then neither host can write, or the second finds an index that points past its copy of the log.
- **That was not safe either.** Four processes on two mounts that connected for each transaction lost acknowledged rows in 8 of 8
  databases with 0.2.0, and in 2 of 8 with byte ranges. SQLite never locks its log, so nothing validates a host's revision of it.
  The mount now reads the header at SQLite's lock bytes, and makes any lock on a WAL database exclude the other hosts.
  Then 16 databases, half of them with killed processes, lost none of 935 rows.

## Locks across a metadata restore

After the loss of every etcd disk, the restored cluster had no lock keys, so a second host got a lock that a running job
held, and the job's writes to other files still succeeded. A rollback had the same result 20 s later: the keys survive it,
but their revisions belong to the old generation, so the holder took itself for revoked and stopped its heartbeats.

| Option | Why not |
|---|---|
| Put the keys in the backup | They are up to an hour old |
| Only refuse locks for 20 s | It turns the fault into the documented timeout, but the job still runs and is still joined |
| Only reclaim | A waiter polls every 50 ms and a holder sends a heartbeat every 2 s, so the waiter wins |
| Reclaim the same keys | A host that was revoked before the loss, and never learned it, could commit over its successor |
| A grace period, as in NFS, and new keys | Chosen |

The grace period is a holder that sends no heartbeat, so it needs no clock and no new reaper, and 0.2.0 removes it too. A
nonblocking call waits it out: `EAGAIN` for a file that nobody has locked would fail every `h5py.File`. Reclaiming ignores
conflicts, since refusing one of two claimants would not stop its job, and a third host should wait for both.

## Lock files that their holder removes

`filelock` 3.29 opens with `O_TRUNC`, locks, starts again if `st_nlink` is 0, and unlinks before it unlocks. Two faults were
known, and reading the code against that sequence found three more.

- **The link count was cached.** The lock call saw the removal and told neither the inode table nor the kernel. Recording it
  is not enough: another waiter's open restores the name, and with it a count of 1, and its `fchmod` reply can be older than
  the unlink. The removal is now permanent while the file is open. Each grant also expires the cached names, for programs
  that compare `stat` with `fstat`.
- **A refused waiter's close gave ESTALE**, because its truncation had no file to commit to. Making the truncation of an
  empty file a no-op would be wrong on a host whose base is behind the head. Treating the file as locally unlinked would
  discard later writes with no error. So only the one empty commit succeeds.
- **That commit could go to the next lock file**, erase its contents, and move the kernel inode there, so that another waiter
  held the lock of the old inode and saw the link count of the new one. An empty commit of a locked file no longer follows
  the name, and a grant checks that the inode has not moved.
- **An open could join the removed file**, if another process had opened it and not yet called `flock`. Both then got ESTALE,
  which `filelock` raises. Just granting the lock would let a program that does not check run beside the holder of the new
  file, so the mount locks the new file instead, if both are empty.
- **A holder that renames the file away** left its old name cached for a second.

Nine processes on three mounts then took one `FileLock` 861 times in 50 s, with no error and never two at once (one run each
of 3.29.0 and 3.29.4). On 0.2.0 the first ESTALE came within a second.
