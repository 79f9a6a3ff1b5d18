# When may the next node be taken down?

## Problem

`status` asked each node whether it was up. A node with an empty disk said yes at once, so replacing three disks in turn, each after
`status` succeeded, destroyed a file. A node whose directory had been deleted went on acknowledging puts into unlinked files, and one whose
disk had failed to mount created a new directory on the root disk and was refilled there.

## Options

| `status` relies on | Problem |
|---|---|
| A flag in a node that started empty, cleared by repair | Misses an old disk, a deleted data file, a put with two copies and a forced removal |
| That flag after every start | Each restart is unhealthy for a whole repair pass, though nothing is missing |
| The result of the last repair pass | Is stale by up to a pass, and a pass skips the newest chunks, which are the head's |
| fsck | Reads every byte |
| Listing every index | Exact, but about 50 bytes per fragment through one process: 50 GB for 10^9 fragments (calculated) |
| **Digests per placement group, and listings where they disagree** | 512 KiB per node, and each node scans its index in memory |

Fragment i of n contributes hash(i) - hash(i+1 mod n), so the sum over all nodes is zero if every index is present equally often. No
node needs to know what the others should hold, and placement plays no part. A damaged fragment, or two of one code on one node, add a term that nothing cancels.
The digests only select what to list. If a node does not know the operation, as during an upgrade, everything is listed.

With six nodes and 768 MiB, `status` took 0.12 to 0.25 s, against 0.05 to 0.11 s before (three runs on a busy machine). It has not been measured on a large store.

## False alarms

Puts and sweeps in progress look like missing fragments. Each group needs to balance only once in three rounds, and a chunk that
is still short is listed again for 3 s. What remains is either readable, and then repair will complete it, or not.

An unreadable remnant is usually the abandoned put of a killed mount, which stays pinned until that host is fenced. Failing for those ten minutes would teach operators to
ignore `status`. Ignoring all remnants would report a real loss as healthy. So in this case alone `status` marks the retained revisions and looks
the remnants up. It also marks a store of under 10,000 fragments, because three wiped disks of three leave no remnant and look like a new cluster.

## A disk that is not mounted

An empty directory is what a new disk and a missing mount have in common. Requiring a command or a marker file before each replacement
would be safe, but changes the procedure and breaks every script that follows it. A device number or filesystem UUID changes with a new disk too.

What differs is the directory's path *inside its filesystem*: `/data` on any disk that is mounted at `/mnt/disk`, and `/mnt/disk/data` if none
is. `/proc/self/mountinfo` gives it, through a container's bind mount too. The placement map records it, and an empty directory whose path has
grown at the front is refused. The first version wrote the field and did not parse it; only the test with a real mount noticed.

## A directory that is deleted

After its syncs, a put checks that the five files are still the ones at their paths. Exiting would have been simpler than staying up, but
the open files may hold the only copies. The node lists its fragments as damaged, which makes repair replace them and still lets reads use them.
