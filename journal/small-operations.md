# Small operations

## Problem

Only the delta cycle and bulk reads had been timed. `bench/time_operations.py` times the other calls, `cp` and the
subcommands on small and large inputs, and runs on SeaweedFS for comparison. On a loaded machine the gaps were:

| Operation | sparsefs over SeaweedFS | Cause |
|---|---|---|
| Cached 4 KiB read | 25 to 40 times the time | `direct_io`: each read is a FUSE request |
| `ls -1`, 20,000 entries | 10 | The inodes were read in serial transactions |
| `ls -l`, 100 entries | 7 | A lookup per entry |
| Reading many small files | 2 to 4 | Each open writes a pin |
| Namespace updates | 1.6 to 4 | 3 to 6 etcd transactions each |

The figures below are from an idle 32-core machine, old and new alternately, three runs each.

## Listings

With `READDIRPLUS_AUTO` the kernel asks for attributes in the first request, and again only after it sees lookups. Our
first reply holds only `.` and `..`, so a small directory never got any, although the listing had read them. The flag is
now off. A page's inodes are also read in 8 parallel transactions.

| Cold | Before | After | Due to |
|---|---|---|---|
| `ls -l`, 100 entries, ms | 405, 472, 485 | 24, 30, 32 | The flag |
| `ls -1`, 100,000 entries, s | 19.6, 21.1, 23.3 | 8.5, 9.2, 9.6 | Parallel reads |
| `ls -l`, 100,000 entries, s | 25.5, 25.4, 30.6 | 10.4, 10.4, 10.9 | Both |

The price is memory. A listing of names now creates nodes too, 1 KiB each until the kernel forgets them: 132 MiB against
32 for that directory. Reading names alone was not built, because an entry does not record its file type, and `find`
would then look up every name.

The test with 100,000 entries first hit its 10-minute timeout while it created them. The kernel serializes one mount's
creates in a directory, so the test now adds a mount per 10,000 entries.

## Namespace updates

Unlink and rename read an entry and then its inode. They now use the hint that lookup already had, and read both at once:
5 transactions became 4 in a subdirectory (lookup, the parent's attributes, the plan's read, the write), and `rm -r`
went from 3.5 to 2.4 per file.

Counting transactions exposed a fault. The root's attributes were cached for 0.5 s even after a local change, so `stat`
showed the old mtime and link count, which breaks a program that caches a listing by mtime. The root now costs the same
read as other directories. In the root, mkdir rose from 6.2-6.8 to 8.1-10.3 ms, and that read cancels the hint's gain
(unlink 9.7-12.9 ms before, 8.1-12.4 after).

## The 4 KiB commit

open, write, fsync and close are four serial steps: the pin (an etcd write), the data put, the tree put and the commit (an
etcd write). The etcd writes are about 60% of the 10 ms. Wrong guess: the p99 of 33 ms in the [baseline](baseline.md)
needed tuning. On an idle machine the same code gave 14.0 and 14.3 ms. The p99 rises to 19-38 ms whenever the host
withholds CPU time from the virtual machine.

- etcd's `--backend-batch-interval` of 2 s in place of 100 ms gave a p99 of 14.4, 15.3, 14.1, 13.8 against 15.2, 15.3, 14.6,
  15.3. That is too little to leave the default.
- Not built: composing the tree while the data uploads, which could save one put, about 2 ms.

## After the kernel stopped caching names

The targets were `cp -r` and `ls -l` twice as fast as 307d16b, and a commit p99 of 20 ms on the tree of an 800 GiB file.
All three are missed. Unless noted, figures are from an otherwise idle 32-core virtual machine whose host withheld CPU
time unevenly, with 6 store nodes and 3 etcd members on one disk, in three alternating runs. "After" has the first three
changes below, and read a page's inodes with 17 threads; that was taken back, since `ls -1` still took 9 s.

| Change | By itself |
|---|---|
| A create assumes the parent's last attributes, and carries the new file's pin | One etcd request in place of three |
| A listing reads its next page in the background | Not measured alone |
| The system call of a lookup is read with one small `pread` | Not measured alone |
| GETXATTR answers `EOPNOTSUPP` and not `ENOSYS` | `ls -l` of 20 files makes one ACL query in place of 20 |

| | 307d16b | After |
|---|---|---|
| `cp -r` of 300 files of 64 KiB, files a second | 30, 46, 47 | 27, 53, 56 |
| etcd requests per file | 6.4 to 6.7 | 4.4 to 4.6 |
| `ls -l DIRECTORY`, 100,000 entries, s | 14.7, 12.4, 12.0 | 36.3, 34.6, 36.7 |
| 4 KiB commit, 350,000 extents, p99 of 200, ms | 66, 25, 36 | 35, 30, 29 |
| The same with maintenance stopped | 33, 22, 21 | 24, 29, 20 |

**`cp -r`.** A file still takes six serial steps: two lookups, the create, the data put, the tree put and the commit. The
flush alone is 8.7 ms, and the target allows about 11 for everything.

**`ls -l`** had become three times as slow, and etcd was the wrong guess. With [no cached names](path-resolution.md),
each system call costs a FUSE round trip per path component, and `ls` made two calls per entry. The second asks for an
ACL. `ls` stops asking after one `EOPNOTSUPP`, but after `ENOSYS` the kernel answers `ENODATA` by itself. The price of
answering is a request in each write through the page cache; 2,000 direct writes still made 2,000 requests on Linux 7.3.

That last change was timed only on the shared machine, at a load average of 155 to 237, with 20,000 entries on tmpfs:

| s | 307d16b | 77b3d57 |
|---|---|---|
| `ls -l DIRECTORY` | 3.1, 2.5, 2.9 | 3.5, 2.8, 3.4 |
| `ls -l` inside it | 2.9, 2.7, 2.8 | 2.2, 2.5, 2.7 |

To go further, the kernel must cache the names of regular files again, and etcd's JSON gateway must go: the listing
alone takes 90 us an entry.

**The commit p99** is not mainly the tree's. In the runs of 307d16b the large tree added 2 to 5 ms to the median of a
small file, whose own p99 was 25 to 32 ms. The slowest commits were the first of a mount, and runs of neighbouring commits
while maintenance worked on the newly fragmented file. Stopping maintenance lowered the p99 in all six runs, though in
one hardly at all; it was also the last case of each run. The worst p99 fell in the run with the most withheld CPU time.
Nothing was changed for it: the median is 15 to 21 ms, so the target needs fewer serial steps first.

## Cheaper and fewer serial steps

The target was half of 0.2.0's time for `cp -r` and `ls -l`. Counts for each file of a tree, at afa12b4:

| | etcd requests, with background ones | Serial puts, of two serial syncs each | Reads of `/proc` files |
|---|---|---|---|
| `cp -r` | 4.5 | 2 | 23 |
| `tar -x` | 15 | 2 | 28 |
| `rsync -a` | 34 | 2 | 63 |
| `rm -r` | 4.3 | 0 | 3 |
| `ls -l DIRECTORY` | 0.1 | 0 | 2, one for each lookup |

| Change | By itself |
|---|---|
| [gRPC](etcd-choice.md#transactions-over-grpc) | A small transaction takes about a third of its time, apart from the disk |
| The tree of a one-chunk flush is stored beside the chunk | One serial put in place of two. Not timed alone |
| `chmod`, `chown` and `utimes` assume the attributes that this host last wrote, and read their result in the update | One request in place of three. Not timed alone |
| `rename` and `lchown` use the [path prefetch](path-prefetch.md) | Not timed alone |
| Polling after a lookup | Below |

Keeping a small tree or the data itself in etcd would also save a put, but changes the format for collection, fsck and backups, and
spends etcd's space. The prediction changes no format. Its first version compared chunk references, whose equality ignores the
erasure scheme, so a put that fell back to a smaller code would have committed a wrong hint. A unit test found that.

The [results](../docs/performance.md#small-files) meet the target for a tree and at depth 5. At depth 2, where 0.2.0 read little
of the path, `cp -r` takes 0.68 of the time, a miss. Four serial steps remain in 10 ms: the path, the create, the put and the commit.

### Polling after a lookup

Wrong guess: the gateway was most of `ls -l`. `ls -1` fell to a third, and `ls -l` only to 0.83. The rest is two FUSE round
trips for each entry, each of which woke a sleeping thread. `ls -l` of 10,000 entries on three cold mounts, on a shared 32-core
Xeon (model 207) at a load of 12 to 38, with the variants run in turn and not alternately:

| | s |
|---|---|
| 0.2.0 | 2.27, 3.23, 3.30 |
| No polling | 1.18, 1.35, 2.20 |
| **The thread that answered a lookup polls for 150 µs** | 0.68, 0.75, 0.78 |
| The other threads also stay out of `read()`, as in a sequence of writes | 0.66, 0.65, 0.70 |

The last gains little, and would delay other callers behind a lookup that waits for etcd. The cost is up to 150 µs of one core
after a lookup. Two alternating rounds of three mounts each, at a load of about 50, gave 1.05 to 1.31 s for 0.2.0 and 0.47 to 0.54 s for
ce32c6d. That was not repeated on an idle machine.

## Three times as fast is out of reach

`python -m bench.time_small_files` on a quiet machine, three alternating runs of 150 files of 16 KiB, in ms a file:

| | Release 0.4.0 | With the [metadata log](metadata-log.md) | Of that: etcd; the put; the log |
|---|---|---|---|
| `cp -r` | 10.2, 10.3, 11.8 | 11.9, 12.0, 14.9 | 6.8; 2.3; 1.3 |
| `tar -x` | 16.3, 14.5, 19.6 | 18.5, 17.4, 22.9 | 11.7; 2.3; 1.3 |

The target was 3.4 ms for `cp`, and it became slower instead. The put and the log alone take 3.6 ms, and the create and the commit are two more
Raft writes. One thread cannot overlap them while `close` means a commit and `O_EXCL` is decided in etcd. Keeping a small file's data in its commit record
would save the put, a fifth. A lease for lookups would save less than two reads, and was not built. `tar` adds three updates of attributes, which could travel with the commit.

## Left alone

Small cached reads take 30 to 50 us. Page-cache handles would make them 2 us, but one such handle serializes the file's
direct writes, and checkpoints are read in large pieces or mapped.
