# Recovery must not destroy what it could recover

A review of 2b1ef4a found faults in the rarely run paths, and reproduced the first three below on live clusters. In each,
a process acted on what etcd had said earlier, or took etcd for the whole truth just when it was not.

## A paused restore

A restore was stopped, the operator ran another, and jobs committed. When the first resumed, 100 of 100 fsynced files
returned to the backup's contents, and `fsck` exited with 0. The comment on its writes said that every transaction is
conditional on the generation. That is true, but a restorer's client adopts any generation and sends the request again.
Each batch now compares the restore's own generation.

The same loss had a second window: a restore with `--overwrite` that is paused while it reads its backup has no generation
yet. It now notes etcd's sequence first, and does not begin if a restore has begun since.

A trim had the same shape: it read the retention, and deleted later. Its deletions now compare the retention key's
revision. `gc --keep N` does not, since N does not come from that key.

## Backups that are newer than the restored state

`recover --new-cluster` on a member that had been down brought back its old list of backups. Within a second the store
nodes copied that list over their own, and the only complete state of the filesystem was gone. After a rollback,
maintenance likewise replaced the newer automatic backup by a copy of the older state.

| Option | Why not |
|---|---|
| The recovery reads the store's list first | It runs etcd on private ports, and nodes report only through etcd. It would also depend on the store being up |
| A node keeps newer entries in its file | Collection does not mark them, so the list would outlive the data |
| Each node writes its newer entries back to etcd | A node that was down for a week brings back deleted backups, and an unreadable backup stops all collection. A collection can also run before the first node has written |

So a restore that has not seen the store's list writes a key that says so. While it exists, nodes report their list and
leave it unchanged, and one process imports the newest list of a majority. Collection needed no new state: the key's
revision is the lower bound of the sweep, as for a pending backup, so new garbage is still freed. The key is read in
the same transaction as the list of backups. Read separately, a publisher could pair an incomplete list with a finished
import, and delete the bucket's entries.

A newer automatic backup becomes a preserved one, which only the operator deletes. That costs space after each rollback,
and the command says so. An expiry time would lose the data of an operator who notices late. A deletion now also checks
that the root is still automatic, or a paused maintenance process would remove it.

The first version of this stopped all collection, which the live test showed. The state that a restore replaces is often
damaged, so its preserved backup could not be marked. Deleting it would lose its intact files. Collection now skips it,
and uses its sequence as the lower bound of the sweep.

The import does not adopt the nodes' newer placement map. Puts that were acknowledged under the old map in the meantime
may be on nodes that the newer one has removed.

## A mount that starts first

After a power loss in which etcd booted without its disks, a mount that started before the store nodes created an empty
filesystem, and answered ENOENT for committed files. Recording the filesystem's ID in the nodes' directories does not
help that mount, because no node is running. Recording it on each host does not help a new host, and makes a deliberate
new filesystem a job on 600 machines. But a node with data never writes a placement map to an empty etcd, so a mount now
waits for a map or a recovery offer. A bucket's marker already served that purpose.

One order cannot be told from a new cluster: a node with an empty disk, then a mount, and no node with data. The first
node with data then makes its offer all the same, which stops new mounts and fails `status` and `fsck`. It does so only
if the new map has a member of its own map, or one node with wrong `meta.endpoints` could block a healthy cluster.
A filesystem in a bucket has no map to compare, so it ignores offers.

At first the mount that had created the empty filesystem kept answering ENOENT after the offer. Now each mount reads the
offers every 5 s, and suspends its etcd client while they are at least as many as the nodes that have joined. An exit
would discard unsynced writes, and could not be undone by emptying the offering node. Suspending at the first offer would
let one disk from an earlier installation stop every host of a working cluster.
