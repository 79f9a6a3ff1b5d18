# Keeping the etcd members equal

A member that restarted during a recovery from the quota ended one revision ahead of the others. Conditional
transactions then failed on it alone. Once it led, committed files vanished, and `status` reported a healthy cluster.
Requests sent by hand showed it in 3 of 3 runs on 3.4.16, and in 0 of 2 on 3.5.16. File operations under a quota of
1 MiB showed it in 2 of 5 runs of five minutes. Separately, one flipped bit in a member's database made a file of
3,145,728 bytes read as 7,145,728.

## The replay

etcd 3.4 stores its applied index only when a key changes, but stores a change of the alarms at once. After "alarm,
deletion, refused put, alarm cleared, restart", it replays the put without the alarm, and applies it.

| Option | Verdict |
|---|---|
| Bundle 3.5 | conda-forge ends at 3.4.16 |
| Write a key after clearing the alarm, or before a planned restart | The first was already done. A crash between the two entries still diverges |
| Enforce the quota ourselves, and give etcd none | Every client would need the database's size, and it does nothing for a user's own etcd |
| Nest every update in an outer transaction | Chosen |

The alarm refuses a logged transaction only if its cost is above 0, and `costTxnReq` does not look into a nested
transaction, in any 3.4 release. So no entry of ours depends on the alarm, and a replay gives the same state whenever
the crash comes. The quota still holds, because a member whose file is full refuses requests before it logs them.
Followers now run the reads inside an update, which they skip in a flat one. Medians of 500 small updates on a loaded
machine, alternating: 1.90, 1.57 and 1.54 ms flat; 1.73, 1.69 and 1.78 ms nested.

The file operations under a quota of 1 MiB then ran twice for five minutes, with 227 and 216 defragmentations. The
comparison after each restart reported no difference, and the final revisions were equal.

Processes of 0.2.0 still send flat updates during an upgrade. The comparison covers them.

## Comparing the members

| Option | Verdict |
|---|---|
| etcd's own periodic check | It takes the leader's data as right, and its alarm stops the whole cluster for one bad member |
| `HashKV` through the gateway | `Hash` has the same route and wins, and it covers data that differs between members |
| Our own hash over paged reads | Sends the whole database as JSON |
| `/members/hashkv` on the peer port | Chosen |

A hash of 500,000 keys in 165 MiB took 0.27 to 0.41 s (three runs, loaded machine). It holds a lock that the apply loop
needs, so the interval is 10 minutes, and a member stops comparing once a majority agrees with it. The known causes act
at a start, which is always checked. Members cannot hash a revision that they lack, so three barriers first check that
their revisions are in order.

A member in the minority gives up its data only after the others have committed a barrier without it. Two members that
differ cannot tell which is right, so they stop until the third is back. That trades availability for right answers,
also when the difference is in an old revision that nobody reads. If the third returns with an empty disk, it may copy
the wrong one; the other's data is then in `etcd.diverged`.

A member answers clients between its start and the end of its check. Starting it on a private port first would close
that window, at the price of loading the database twice at every start. That is not built.

## What the comparison found

Its first report after `recover --new-cluster` looked like a false alarm: the survivor had revision 40, and both new
members 39. It was a second real divergence. etcd writes a changed commit index to its log only with the next entry, so
an idle member's database is one entry past that index. `--force-new-cluster` drops that entry from the log, and new
members replay the log without it. The recovery now marks the whole log as committed first.

The same record raises the term, to the time in seconds or by 2^24, whichever is more. Before, a disk from before the
recovery could have the highest term, rank first after a full stop, and block the two intact members.

## Checksums

A field in each record's encoder needs the format version at some twenty call sites, and each new record can forget it.
`EtcdClient` knows the version, and can ask another member, so it adds and checks the checksum. It stays inside the JSON
object: `etcdctl get` still prints JSON, and a flipped bit in the field's name leaves an intact record with an unknown
field. Directory entries are the exception. An open compares up to 120 of them by value, and matching both stored forms
would take two of etcd's 128 conditions for each.

## ENOSPC

etcd gives the same error for an update that it refused and for one that it applied past the quota: 5 of 64 failed
`symlink` calls had made their link. Teaching each caller about a second unknown outcome would still have told the
application ENOSPC. The client now reports `kUnavailable` for an update, and `kNoSpace` only for a read.

## A corrupt log

The supervisor's reader goes on to later files after a corrupt record, where etcd stops. Stopping too was rejected: a
corrupt first record would make the disk look empty, and a single member would then start a new cluster over it.
