# Many waiters leave a free lock unused

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** With 2,000 hosts blocked in one `flock`, 13 got it in 160 s, and etcd timed out for everyone. With 800 callers on one host, 14 got it in 75 s.

**Cause.** Waiting made work that grew with the square of the queue.

- Each blocked call had its own queue entry, and read the whole queue at least once a second, under the file's mutex.
- Each host with a conflict read the key of every holder once a second, to find dead ones.
- `get_queue_position` was quadratic in the entries.

**Fix.**

- One call for each host, file and mode asks etcd.
- The key of an entry has a ticket, so a waiter reads only the four entries ahead of it, and watches the nearest. A shared request reads only the exclusive locks, and watches the one in its way.
- A mount checks only the holders in its way, until their next heartbeat. It checks all for 40 s once it has found one dead.
- A host that holds no lock sends a heartbeat every 5 s, not 2.
- A nonblocking call on a file that was contended reads before it writes, and pauses for four times as long as its last request took.

Release 0.5.0 takes the new entries for ordinary waiters, and the keys that exclude are unchanged. It orders waiters by creation, which can differ from the tickets. So the head of the queue waits
only for old entries from before its ticket, which leaves no cycle.

With 15 blocked calls on each of 19 mounts (one run each). The idle cluster had 280 transactions and 0.5 s of etcd's CPU time in 10 s.

| | 10 s of waiting | The 285 grants |
|---|---|---|
| Before | 7,393 transactions, 277 MB, 9.2 s of CPU time | 8,455 transactions, 143 MB, 12.8 s |
| After | 350 transactions, 0.15 MB, 0.6 s of CPU time | 3,004 transactions, 1.0 MB, 6.3 s |

**Not built.** A queue with no heartbeats would cost nothing between grants, but needs its own way to remove a thousand dead entries at once. Polling at an interval that grows
with the position needs no watch, but either loads etcd during a long hold or is late after it.

**Cost.** A waiting host has one more connection to etcd. Between grants it still sends a heartbeat and a keepalive every 5 s, and checks its predecessor every 30 to 60 s. etcd walks its index, but loads no value,
for the entries ahead of a new waiter. Without a maintenance node, [dead hosts are found later](dead-waiters-delay-lock-without-maintenance.md) in a large cluster. The fix of that came after the table, and adds one read a second for each waiter in a small one. A paused etcd member can delay a long queue by 15 s.
A program that polls with `LOCK_NB`, as `filelock` does, still makes its own requests.

**Tests.** `lock_queue_test.cc`, `test_blocked_calls_of_one_host_share_one_position_in_the_queue`.
