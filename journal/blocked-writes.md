# The memory of blocked writes

## Problem

Each write that waited for staging space held a thread and a 1 MiB buffer, and no setting limited their number. With 32
files of 32 threads each and a store that stalled for 10 s, a mount with `staging_memory_size = 0` and `staging_size = 256MiB`
peaked at 1,252 MiB. Its other limits add up to 640 MiB, and both caches were empty.

## Options

| Option | Result |
|---|---|
| Stop reading the FUSE device at a limit | The kernel has one queue. A stalled store would also stop `stat`, cached reads and the barrier of a `close` |
| Reply with a short count or `EAGAIN` | The application sees it, and few retry on a regular file |
| Drop the bytes, and later read them from the caller's memory | Needs permission to trace the caller, and its mmap lock. A writeback has no caller |
| Acknowledge them and let staging grow | No backpressure: the writers would fill the disk |
| Move the bytes to the staging disk, and keep the caller waiting | **Chosen** |

Blocked writes keep their buffers up to a quarter of the staging memory, at least 32. The default of 256 covers eight jobs
of 32 threads that outrun their link, so ordinary backpressure touches no disk. A further write goes to a checksummed
segment beyond `staging_size`, and is copied into staging when its turn comes. So the disk holds at most 1 MiB more for each
blocked thread. If the disk refuses it, the write keeps its buffer: failing a write that could still succeed seemed worse.

libfuse's own buffers were a second leak. A write of up to 512 KiB used to arrive in its thread's buffer, whose pages then
stayed resident, also when that thread later blocked. Now every write above 32 KiB has a pooled buffer.

## Results

Peak resident memory on a busy Zen 5 machine, in single runs:

| Case | MiB |
|---|---|
| The case above, with 64 uploaders | 334 |
| With 146 uploaders, the later default | 258, 552; 357 with staging on ext4 and not tmpfs |
| The same with 64 files, so 2,048 threads | 526 |
| Default settings, 32 files | 1,750 |

The spread was not traced. A buffer lives until its copy to the disk ends, so a slow staging disk raises the peak.

`spilled_bytes` was counted before the write to the disk, and a blocked write retries every 50 ms: it showed 5,337 MiB on a
full disk of 50 MiB. It is now counted afterwards.
