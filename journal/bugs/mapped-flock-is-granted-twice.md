# A lock that a mapping kept was granted again

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** A process took an exclusive `flock` or OFD lock, mapped the file and closed it. The next opener on that host got the same lock, and its unlock
ended the first one for all hosts. Two of three confirmed increments were lost.

**Cause.** The kernel names the owner of such a lock by the address of the open file description. A mapping holds only the [backing file](../stacked-mounts.md), so the
outer description is freed at the close, and the next open gets its address.

**Fix.** The outer RELEASE gives the handle's locks an owner that no caller has. That request is asynchronous, so a lock request does the same first if it
finds its own owner on a `flock` of another handle, or on a record lock that has outlived its process's close.

**Mistake.** The first version [took a POSIX lock for an OFD lock](posix-lock-beside-ofd-lock-loses-its-owner.md).

**What stays.** No request tells an OFD lock from a POSIX lock. For a process that the mount's `/proc` does not show, an OFD request can therefore still
overtake the RELEASE. It would have to finish a lookup in etcd and an open first.

**Cost.** One pass over the file's locks for each request.

**Tests.** `test_lock_of_a_mapping_excludes_the_next_descriptions`, `test_posix_lock_keeps_its_owner_after_a_child_has_closed_its_descriptor`.
