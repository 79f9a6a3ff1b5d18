# Bursts of metadata requests from 2,000 hosts

## Problem

etcd carries the steady load easily. But when 2,000 hosts registered, opened or committed at one instant on a loaded machine, the p99 was
3 to 9 s, and varied fivefold between runs. `python -m bench.time_bursts` runs the product's metadata client for each host, with connections of its own, and the real log services.

A profile of the leader refuted the first guess, that Raft or the apply loop was the limit: applying took a tenth of its CPU time. The rest is the
cost of a request: HTTP/2, gRPC, garbage collection (a fifth) and TLS handshakes (a tenth). So a probe is not cheap, and a resend is worse, since a timeout
closes its connection. Once replies took 1 s, every host resent, and the overload fed itself.

## Changes

| Change | Why |
|---|---|
| No resend for 4 s while the other members are slow, silent or applying over 1,500 entries a second | A lost request needs an election or a failed member, and those look different. Resends per host on the loaded machine fell from 0.5 to 0.9 to at most 0.7, and mostly 0 |
| Fewer probes then, and no search for the leader during a burst | Each opens a connection |
| A host waits longer for the log service while etcd is slow for itself | Up to every host had given up on the services, and a mount would then append by itself |
| A commit's transaction returns the log services | One request fewer in a first commit |
| Waiter keys sort by revision, and a commit compares only the older ones | etcd loads every key of a compared range in its apply loop, so 600 commits to one file were quadratic. Keys of release 0.4.0 sort first, and stay covered |
| `GOGC=400`, within half of the memory | In one pair of loaded runs, commits and opens took 30% to 50% less CPU time |
| The members are listed after an error or a new term, and once a minute | Every process had asked the first endpoint's JSON gateway every 5 s. With 2,000 mounts that member used twice the CPU time of the leader. A new voter takes the leadership, which makes the term a signal |

Apart from those notes, the changes were not measured one by one.

## Figures

A 32-core machine with nothing else on it, which ran the hosts too. Three alternating runs; p99 in seconds.

| At one instant | Before | After | Transactions each, after |
|---|---|---|---|
| 2,000 registrations | 1.42, 1.65, 5.29 | 1.47, 1.19, 1.69 | 4 |
| 2,000 first commits to separate files | 1.57, 1.10, **21.35** | 0.84, 0.78, 1.32 | 2, with the upload pin |
| 2,000 later ones | 0.83, 0.72, 4.77 | 0.50, 0.55, 1.14 | 2 |
| 600 commits to one file | 0.53, 0.53, 1.22 | 0.26, 0.35, 0.33 | 4 |
| 2,000 first opens of one file at depth 2 | 0.64, 0.48, 1.07 | 0.37, 0.48, 0.57 | 4 |
| 2,000 later ones | 0.74, 0.51, 0.86 | 0.34, 0.71, 0.57 | 3 |
| Their lookups alone | 0.16, 0.14, 0.28 | 0.16, 0.40, 0.23 | 2 |

So with enough CPU the old code met the target of 2 s too. In the third run the machine's host withheld CPU time, perhaps not equally from both,
and the old code resent each commit 20 times. The new code resent at most 0.1 times per host, and no burst caused an election. On a machine with a load average of 700 it still took up to 13 s.

## Not built: an open without a Raft write

A read-only open could write its pin with the next heartbeat. The last two rows bound the gain: about 0.3 s in a burst of 2,000. But each sweep would
have to wait for a heartbeat of every host, so one dead or paused host would stop all collection until it is fenced, while the fleet makes 21 TiB of garbage a minute. A
time limit on that wait would let a pause delete what an open file needs. A pin that a host shares among its opens saves nothing in a burst, where each host opens once.
