# A damaged page hangs a running etcd member

A language model found this, on real processes.

## How it showed

One page with old keys was zeroed in the leader's database. From the next comparison on, that etcd applied nothing.
After 20 intervals the same process still ran, its log was silent, and `status` said only that it had not caught up.
Saves went on. A healthy member that was then restarted was not ready after 20 s. With the same damage in a stopped
member, or with a client's read reaching the page first, the member was recopied within seconds.

## Cause

The goroutine dump shows the apply loop, all reads and later `hashByRev` calls waiting for one lock of etcd's backend.
From reading: bbolt panics on the page, and Go's HTTP server recovers the panic of `/members/hashkv` with that lock
held. `check_consistency` then gives `kUnknown` for ever, and the supervisor ignores failing barriers while etcd's
status names a leader. `find_member_with_leader` always returns the first such member, so a starting member can keep
asking the hung one.

## Fix

The supervisor restarts an etcd that has answered no request for its status for a whole `consistency_check_interval`. The start then finds the damage. The default of 10 minutes
is far beyond an overload or a defragmentation, and is also how long the member stays hung. A starting member asks a random member that has a leader.

A first attempt compared the committed index with the applied one. It never acted, because the status hangs too once the member has met a write.

## Test

`test_running_member_with_a_damaged_page_is_restarted` in `tests/integration/faults/test_damaged_members.py`.
