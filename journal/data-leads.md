# Suspected faults of the data path

Models that read release 0.3.0 suspected these faults, and did not reproduce them. The tests are in
`tests/integration/semantics/test_suspected_losses.py`.

| Suspicion | Result |
|---|---|
| A failed `truncate` by path leaves cached pages | [Reproduced and fixed](bugs/failed-truncation-keeps-cached-pages.md) |
| An update under a lock file is lost after a killed writer | [Reproduced, and open](bugs/lock-waiter-loses-update-after-kill.md) |
| Direct and `O_DSYNC` appends beside `stat` commit zeros | Not reproduced in 200 synchronous appends |
| `O_RDONLY` with `O_TRUNC` does not stop a prefill | Not reproduced in 10 scans |
| With `visibility=open`, two kernel inodes of one file can both be mappable | [Reproduced and fixed](bugs/orphan-fails-read-into-mapping.md) |
| Deferred uploads deadlock writeback | Not reproduced in three rounds of stores and overwrites of four times `mount.staging_size`, which was 8 MiB. The default size was not tried |
| After a discard, the page cache keeps the row of a surviving `O_DSYNC` append at its old offset | Not reproduced after discards of 100 and 8,192 bytes. An append during the discard was not tried |

These were not tried:

- A commit that a fold finds applied is not recorded in `InodeTable`.
- With hidden system calls, a killed `O_DSYNC` write commits a prefix.
- Truncation cannot free a full store, and a file with a permanent error keeps its staged bytes.
- Further effects of a [descriptor limit](bugs/descriptor-limit-commits-killed-edit.md) and of [hidden processes](bugs/cgroup-kill-commits-half-edit.md).
