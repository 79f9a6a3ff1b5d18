# Backups

## Problem

A backup was a file of etcd keys that retained nothing. Forty idle seconds of compaction, or eight commits, deleted the
chunks that it referenced, and nobody took one unless an operator had set up a job. During the recovery, running mounts
showed an empty filesystem. Afterwards they ignored the restored head, because its sequence was lower than the one they
had seen, and gave EIO.

## What retains the data

| Option | Why not |
|---|---|
| Keep etcd's old revision, and read the roots at it | Stops etcd's compaction for an hour, or for good, and does not survive etcd |
| Copy each head into a key of the backup | A million more keys per backup, written in 8,000 transactions that race with collection |
| Keep every chunk whose upload ID is below the backup's sequence | One key, but it also keeps all garbage that was not yet swept |
| **One key that names an image of the keys in the chunk store** | |

The third option is used while the image is being written: the root is first stored as pending, and a collector that
sees it deletes nothing from before its sequence. That is the existing lower bound on upload IDs. It lapses with the
image's upload pin, so a killed backup needs no timeout of its own.

Nothing in `metadata/backup/image_roots.h` or `maintenance/backup/metadata_image.h` knows what a backup is. A
[directory snapshot](snapshots.md) is a root with another name prefix and fewer keys.

The model has 30,959 states with backups and the loss of etcd. Each safeguard is needed:

| Removed | Trace to a lost chunk |
|---|---|
| A finished backup is a root | begin, unlink, finish, snapshot, sweep |
| A pending one retains older chunks | begin, unlink, snapshot, finish, sweep |
| Finishing checks the pin | begin, unlink, fence, snapshot, finish, sweep |
| The older one is deleted after the store lists the newer | a second backup, delete the first, snapshot, sweep: the store still names the first |

## What an hourly backup keeps alive

By calculation: the main job overwrites 3% of a file every 3 minutes. After an hour, 1 - 0.97^20 = 46% of the backup's
head is gone from the live head, and all 8 of its history entries are gone from the live history. That is about 46% of
the file on top of the live 1.4 + 0.24, since the live history holds later versions in place of the backup's. With
whole-file publishing the backup holds 8 revisions that nothing else does, and doubles the store.

Leaving history out of automatic backups would save part of it, but then the loss of etcd costs more than an hour. The
answer is that a new backup retains nothing, and costs less than the collection that notices the need. So the mark
counts the bytes that only the automatic backup reaches, and past a sixteenth of the rest it is replaced before the
sweep. An hour is then the longest interval, and a busy cluster loses minutes. The price is that the automatic backup
cannot undo a `rm -r`; a manual one can.

## Finding the backup without etcd

A bucket gets one object per backup. A single `newest.json` would let a paused process overwrite it with a backup that
has been deleted.

Store nodes cannot be found without the placement map, which is in etcd. An operator could name a node, but that node's
list may be stale, and after a power loss no node would start. Writing the map into the empty etcd first is dangerous: a
new mount would create a filesystem beside it, whose collector the nodes would obey. So each node copies the map and the
list to its disk, offers them under a key outside the filesystem when etcd has no map, and serves with its copy. The
restore reads the whole image before it changes etcd.

## An empty etcd is not an empty filesystem

Every transaction was already conditional on the restore generation, but that key was absent until the first restore, as
it is in an empty etcd. It now exists from the start, with a random ID, and a client follows only a greater offset. This
one check covers mounts, collectors and store nodes.

Giving restored heads new sequences would have fixed the mounts' ordering, but changes `log` and breaks the pins of
files that the restore did not change. The head key's creation revision already grows in a restore and never otherwise,
so heads are ordered by the greater of the two.

A restore in place used to bring back the old membership, which is why the store nodes had to be stopped. Membership
describes the disks as they are now, so it stays.

## Found by an independent reading

The model covers which roots exist. All of these were in the steps around it, and each has a test that failed first.

| Fault | Why no test met it | Now |
|---|---|---|
| At etcd's quota, the automatic backup was deleted: etcd and the chunk store both say `kNoSpace`, and etcd still accepts deletions | The fake etcd had no quota | Only a refused put of the image counts |
| A backup whose last reply was lost was deleted, after another process had seen it finished and deleted its predecessor | Lost replies were tested with one process | The cleanup deletes only a root that is still pending |
| A rollback read its image, maintenance replaced that backup, and the rollback then discarded a working filesystem for collected data | The restore was assumed to be instant. Early replacement makes the window recur at every busy collection | The first transaction requires the root |
| A store node with an empty disk founded a new cluster in the empty etcd, and the surviving nodes refused to start | Tests lost etcd's disks alone, but a lost machine takes its store disk too | The node refuses once there is an offer, and survivors also offer beside a foreign map that has no filesystem |
| A restore from a file did not wait for offers, so the manual backups were dropped from the list and collected | The nodes were always up first | It waits 10 s, like `--from-store` |
| Collection or backups could fail for good under a healthy `status` | Only the alert covered it | A task that has failed for 5 minutes is a problem of its host |

The first fix for the rollback required the root whenever the store listed it. That refuses a repeated restore into a
test cluster on S3, whose etcd never had the root. So the condition applies only if etcd had the root before the read.

`fsck` and `status` still do not read the images or the revisions that only backups retain. Collection reads their
trees, but not their data.
