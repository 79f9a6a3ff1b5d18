# Recovery from the metadata log

Release 0.4.0 recovered from hourly backups, so the loss of etcd lost up to an hour of synced commits. Seven known faults had one cause: etcd
was the only authority, it could go back in time, and the store obeyed any etcd. `docs/etcd.md` had 11 failure procedures, some with a comparison of
Raft terms. [The log](metadata-log.md) moves the authority to the store. This file is about the commands that use it.

## One sequence for every restore

A restore seals the log with the ID of its new generation, reads what it needs, fills etcd, attaches the log, and only then lets clients in. Nothing
that a second attempt needs is changed before the attachment, so the answer to every failure is to run the command again. If the reading fails, as in a full store, it takes the seal back.

| Question | Chosen | Not chosen |
|---|---|---|
| Which command | `metadata restore --from-store`, which operators already run after the loss of etcd | A new `recover` mode: the old command would have gone on losing an hour |
| When it needs `--overwrite` | Only if the log would serve this etcd, or it holds another filesystem | Whenever etcd has a filesystem: the flag would become a habit |
| How it finds the store nodes | They still write their placement map to an empty etcd | Addresses in the command's config, which no deployment has |
| `recover --new-cluster` | Stays, and runs the recovery on its private port. A survivor first appends the records that only it has | Removing it: a new cluster waits for every member, so one dead machine would block the recovery |

## Rollback

It stores the present state as a backup first. Otherwise the next collection would make a mistyped ID final.

**A backup file in an empty etcd is ambiguous.** The manual has operators restore one into a second etcd as a test, and the same command after the loss of
etcd must roll back. Sealing the log in the first case would stop production. Store nodes decide it: they write to their own etcd only. A bucket
cannot, so there the file gives a copy for reading, and `claim-bucket`, which that procedure already had, makes it the rollback.

**Salvage** replaces the wait of up to 20 minutes for signed deletions, which ended with the data deleted all the same. A chunk that the sealed state or one of its
backups references was never garbage in a confirmed state. Every other chunk of the backup is copied to an upload ID above all earlier sweeps.

| Option | Verdict |
|---|---|
| Require a flag `--salvage` | The documented restore of such a file would fail |
| Copy each revision that no backup lists | An 800 GiB file that differs by one delta would be copied whole |
| Copy only unretained chunks, after a mark | Chosen. It also makes a backup that is deleted during the restore harmless |

**Undone commits.** A closed file has no pin that could notice the rollback, so the rollback writes an `unsynced/` key for each file whose head it
moves back. A commit record does not name its mount, so the key makes the next rename on any host fail, once. An idle `fsync` that gets no answer from etcd
reads the last rollback's sequence from the anchor. It now fails if the store is silent too, where it used to succeed.

## Who creates a filesystem

A mount did, after counting store nodes, and a config without the count defaulted to one. `sparsefs format` does now. `deploy` only writes files and
its machines start in any order, so it leaves a request on each mount host, which the launchers carry out and remove.

A wrong guess: the request was to be written only by the first `deploy`. But a second run before the first start, to fix a typing error, would
have removed it. It is always written, and holds the number of store nodes, all of which must have joined with empty disks.

## A lost majority of the anchor

`recover --new-anchor` is explicit, because nodes that are only down look the same. It compares etcd with the newest surviving value, and takes etcd only if
that is not behind.

## What the tests found

- A store node that had joined in the last second was missing after a recovery, since nobody waits for a change of the membership. Waiting was
  rejected: the anchor's majority can depend on that very node. The node now writes its later map back.
- `format` beside one store node could not store its checkpoint with three copies. It now waits for as many nodes as a chunk has fragments.
- A mount showed the files of an old etcd disk until its next check of the log's refusal. A client now rejects a reply whose sequence is below one that it has
  seen. A mount that has seen no later sequence can still read old files for about 5 s.
- A disk from before the log is at format version 4, where nothing consulted the anchor, so it confirmed saves. A language model that tested the change found that. Store nodes,
  and on S3 the log services, now refuse it, within about 5 s.
- A backup file that was restored while every store node was down gave a cluster that confirmed nothing. That restore is now refused.
- The history checker first reported 10 violations in 5 recoveries. All came from updates that were visible but unconfirmed: no flush that had succeeded was
  among them. Making every read wait for the log would remove them, at a cost on each open; it was not built. The checker's rules now allow exactly that case.

## What stays for format version 4

The catalogs of backups, their import, the bucket's owner counter and the waits for deletions run only below format version 5. A cluster needs them until
its last mount is upgraded, and a bucket without conditional writes needs them for good, so they could not be deleted. They are in `catalog_restore`,
`*backup_catalog`, `backup_import`, `s3_owner_counter` and `s3_deletion`, and their tests in `test_format_4_*.py`. The faults above remain at that version.
