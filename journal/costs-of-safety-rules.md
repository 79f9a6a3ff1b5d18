# What the safety rules of release 0.4.0 cost

Release 0.4.0 fixed many faults that lost data, and most fixes added a request, a wait or a read of `/proc`. This is the list as it stood at that release, for
whoever looks for time to save. [Performance](../docs/performance.md#slow-cases) has the costs that a user still meets.

- The delta cycle on fast store nodes has 0.6 times the [throughput](../docs/performance.md), and many tiny writes
  to one file take [17 times as long](../docs/performance.md). `mount.parallel_writes = true` removes nearly all of both costs.
- A flush of a file with an `O_RDWR` handle takes about 0.2 s for each GiB that was cached since its open.
- An append waits up to 5 s for a reader of the last page that is waiting for a CPU.
- A read in an outage gives its `EIO` up to 20 s after `mount.io_timeout`. Up to three commits or discards of its file restart that time.
- An `fsync` with nothing to commit reads etcd, and waits up to 5 s for it in an outage. Such calls on one file wait in turn,
  and its writes wait behind them: 19.5 s behind four.
- With `commit=fsync`, the first write to an empty file and an unsynced close of an overwrite wait for etcd. That close also waits
  for a running commit of its file, and the first writeback of a closed mapping up to 1 s for etcd.
- In an outage of etcd, a failed close and a background commit end up to 20 s after `mount.io_timeout`.
- On an S3 server whose reply to a PUT has no checksum, each PUT is followed by a GET of one byte.
- While a host has an exclusive lock, each unlink, `mkdir` and `symlink` there reads its caller's ancestors from `/proc`. A holder's rename or unlink of the locked file takes one more etcd read.
- The close of a descriptor with an exclusive `flock` reads its process's mappings from `/proc`. With PyTorch imported and 100
  HDF5 files open for writing, `subprocess.run` took 345 ms, against 17.
- A commit under a lock file takes four more etcd requests, and on S3 an upload's first put takes one.
- On S3, the restore of a backup file that nothing retains can wait 20 minutes for an unanswered deletion. If it could not reach
  the bucket, `fsck` waits instead. Each sweep and backup rewrites one small object, and a backup fails if it cannot.
- After another host has changed a file's size, the kernel caches none of its attributes until the next open. If the
  mode, owner or links have changed too, that open waits up to 5 s for a caller of `stat` that is waiting for a CPU.
- After another host's `chmod` or `chown` of a file with a local writer, an open or `access` waits up to 1 s for a running write.
- With `commit=fsync`, the open of an empty file waits up to 2 s for a slow rename in the root directory.
- `ls -l` asks for the extended attributes of each file.
- The last close of a mapped file reads `/proc/locks`, which took 14 to 32 ms on a loaded machine.
- Beside an idle `O_RDWR` opener with 3,000 mappings, page faults took about twice as long, in one run.
- After a crash that ends both the mount and its helper, or that follows a failed write to `discards.jsonl`,
  a file that had an `O_RDWR` handle and cached pages gives one `EIO`, even if nothing was stored. So does
  a file with a writable mapping after a stop.
- Each rename and link takes one more read of etcd, and so does a flush by a user other than root and the owner. A background
  commit takes one more write.
- While a host holds an exclusive lock, each open reads the ancestors of its caller in `/proc`. Each such lock writes a small file in `mount.data_directory`, and waits if that disk hangs.
- After the kernel has dropped a file's cached pages, `pread` through an `O_RDWR` handle took 6 to 8 times as long, in one run
  on a loaded machine.
- Not measured: without a spare rack, writes go at the slowest rack's speed, and compaction pauses while too few nodes are
  usable. A `sendfile`, and a page writeback after the last `close`, read `/proc`. Before Linux 6.15, a mount has a netlink
  socket for each writing process. Each node lists etcd's members every 5 s. A metadata node reads its database once more at each start.
- On a store with 2.6 s of latency, read-ahead stays narrow: one read of 48 MiB took 34 s, against 13.
