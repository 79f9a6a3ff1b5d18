# What the fixes after 0.5.0 cost

The fixes were timed together, not one by one. Each row has three runs that alternated with release 0.5.0 on an otherwise idle virtual machine with 32 AMD EPYC cores, with default settings.

| Work | 0.5.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| `sparsefs bench --size 2GiB --cycles 10`, p50 of the cycle, s | 0.245, 0.261, 0.404 | 0.258, 0.275, 0.294 | 1.05, inside the old range |
| The same, slowest cycle, s | 0.287, 0.316, 0.637 | 0.298, 0.309, 0.322 | 0.98 |
| 200,000 tiny writes and their `fsync` on that mount, s | 2.44, 2.48, 2.71 | 2.41, 2.50, 2.80 | 1.01 |
| `cp -r` of 1,000 files of 16 KiB, s | 10.8, 11.5, 12.3 | 14.0, 14.2, 14.6 | **1.23** |
| `tar -x` of them, s | 17.5, 18.8, 18.8 | 26.3, 26.8, 27.0 | **1.43** |
| `rm -r` of them, s | 6.3, 6.8, 6.9 | 8.4, 9.2, 10.2 | **1.36** |
| `edit FILE -- true`, 2 GiB, ms | 89, 95, 110 | 117, 123, 145 | **1.29** |
| `edit DIRECTORY` with 1,000 files, s | 1.91, 1.94, 2.07 | 1.74, 1.83, 2.00 | 0.95 |
| A cold scan of 2 GiB with `dd`, s | 0.80, 0.86, 0.88 | 0.88, 0.90, 0.94 | 1.05 |

The first three rows are of commit 0f2ff83f, with 4+2 on tmpfs, and every byte was checked through a second mount. The others are of 2b508d13, with three copies on one disk. S3 was not timed.

The small files probably pay for the rule that [every update waits for the log](bugs/directory-fsync-confirms-undone-updates.md). An edit makes more lookups of its path. No test showed which change slows the scan.
