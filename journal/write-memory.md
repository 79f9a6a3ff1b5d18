# One memory budget for all open files

## Problem

Each file folded its ranges at 400,000, so 32 files under tiny writes took 1.8 GiB and nothing bounded the sum. A clone
loaded all extents of up to 2 GiB at once: 5.3 GiB for 8 million. `SEEK_HOLE` did the same for its doubling window.

## Dividing the budget

| Option | Why not |
|---|---|
| Divide it by the number of open files | One busy file among a thousand idle ones would fold all the time |
| Stop every writer at the limit | One file whose uploads hang would stop the whole host |
| **No limit per file until three quarters are used, then an equal share for each file that has ranges** | Chosen. Only a file above its share waits, and it always has a seal or a fold to start |

The sum can exceed the budget for a while, because a new file may fill its share before the others have shrunk to theirs.
A unit test with 16 files requires it to stay under twice the budget.

The budget counts range maps. Staged bytes (`mount.staging_memory_size`) and the caches have limits of their own, because
they give way by other means: spilling and eviction.

## Clones

The first version returned a short count after 16,384 extents. That is legal, but a caller that ignores the count gets a wrong
file with no error, and the measuring script itself did. One call now applies its range in parts, from one pinned revision of
the source. A close in between must take the barrier, so no cut falls inside the call.

## Results

Peak resident memory of the mount, single runs at a load average of 50 to 200, before writes were staged in memory. The
writes have 8 bytes and are scattered.

| Work | Peak | Store |
|---|---|---|
| 32 files, 350,000 writes each | 913 MiB | 278 MiB at most |
| The same with 16 malloc arenas; with 8 | 716 MiB; 647 MiB | 199 MiB; 330 MiB after the fsync |
| 320 files, stopped after 94 of 112 million writes and before any fsync; glibc's default arenas | 854 MiB | 2.5 GiB |
| Cloning 8 million extents; 80 million; glibc's default arenas | 398 MiB; 569 MiB | |

The budget was expected to give about 500 MiB. The rest was glibc: the tree pool's 128 threads each had an arena, and each
arena kept its freed nodes. The process now has at most 16. On the loaded machine, that changed the delta cycle's CPU time
by less than the noise.
