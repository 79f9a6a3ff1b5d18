# A lost lock fences renames by a token

**Problem.** A holder whose lock had timed out, or had been lost in a crash, was refused only where the next holder had left a commit or a rename. So it could
[swap a directory](bugs/stale-holder-swaps-directory-or-symlink.md) in which that holder had saved, and after a [loss of etcd](bugs/stale-rename-under-next-holder-is-lost.md) it found no next holder at all.
The right question is whether anyone has had the lock since.

| Option | Result |
|---|---|
| Refuse every update under a lost lock | Not built. One outage of 20 s would end each job that holds a lock for its lifetime, as HDF5 does |
| Refuse every commit and name update of the whole host | A prototype passed 6 more tests and failed 7, whose unrelated processes got `ESTALE`. An exit cannot receive that error |
| A key for each lock name, with its last grant | A prototype fixed the three tests. It cost one more etcd write for each grant, and was read before the update. Its keys could never be removed, because an absent key means that nobody came; the loss of etcd has the same effect |
| A token for each grant, which the next exclusive grant deletes | Chosen |

The token is written and deleted in the transactions of the grant and the release, so locking takes no further request. The reaper leaves it. An absent token refuses, so removing one is always safe,
and a host whose token went with etcd's disks must reclaim its lock first. Under a valid lock the update is conditional on the host's registration, which is one pair of conditions for any number of locks.
Under a lost one it takes two more reads, and is conditional on the tokens of up to three locks; further ones are only read.

**Shared locks** delete no token. A viewer that opens a job's HDF5 file would otherwise fail that job's renames for good. They refuse only while they last.

**Cost.** The former holder gets `ESTALE` for unrelated names too, and after a next holder that changed nothing; both succeeded before. The mount cannot know what a lock protects. The exception is a
file that was last written under that grant, so a job can still remove or set aside its temporary file after the refused rename. A lost lock that nobody takes refuses after 30 days, when its token is collected,
and a lock that a crash has lost refuses after the loss of etcd.

**Mistake.** A client knows the format version only after its first transaction, so the first lock of one had no token. A unit test found it.

**Revocations** leave a record for those 30 days. Without it, a paused host could not tell after a restore that it had been revoked before, and reclaimed a lock that another host had.
