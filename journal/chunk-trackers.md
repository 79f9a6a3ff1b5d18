# Trackers for the cluster, not for a file

[Chains with forwarding](peer-distribution.md) later replaced the fan-out, the upload slots and the timeouts.

## Problem

600 fine-tuning jobs start by reading their own clones of one base. The [trackers](peer-selection.md) were the first hosts that
had opened a file, so each host tracked only itself, and the store sent one copy to each.

## Who tracks

| Option | Verdict |
|---|---|
| The readers of a clone's origin | Not built: needs a stored field, and misses chunks shared by `copy_file_range` |
| Hosts register in etcd for each upload ID that they read | Not built: an aged file has hundreds, and each costs a write and a listing on every host |
| Every mount tracks a share | Not built: 600 connections per host, so reading 2 GiB would cost a handshake for most lookups |
| The 32 oldest live mounts | Chosen. No new key, 32 connections per host, and the list is settled before a read starts |

At 600 hosts a tracker holds at least 600 connections, 23 MiB, as before. A host lists 64 keys once a minute while it
reads, no longer for each open file. A dead mount stays registered for 10 minutes, and a preempted fleet leaves only dead ones at
the head of the list, so the list skips heartbeats older than 20 s. That trusts clocks, but only for a hint.

## What else had to change

- **Diverged clones need different parts of a chunk**, and a source had to cover the whole range. A tracker now answers for the
  longest prefix that one host holds, or for the prefix that none holds. Fetching whole chunks instead would load every host's
  link with bytes that it has overwritten.
- **A lone reader now depends on unrelated hosts**, and must not wait 8 s for a frozen one. A short timeout is no answer: a
  stampede begins with 600 handshakes at each tracker, and if every host then took one chunk from the store, that would be 1.2 copies
  of 2 GiB. So a host that knows of no other reader asks the next tracker after 250 ms. Only the first to ask there is sent to the
  store. The others learn that the chunk is shared and keep waiting for the first tracker, since tickets of two trackers do not compare.
- **Sampling is per upload ID.** Per file, 256 MiB of a clone's own data would make every host skip the lookups of about seven
  chunks of the base, which is 8 copies of 2 GiB at 600 hosts.
- **A skipped lookup is still announced**, without a wait. The first reader used to be its own tracker, and recorded everything. It
  would otherwise hide 7 chunks in 8 from hosts that start later.

The last three rest on this arithmetic and on unit tests. Only the first was measured by itself.

## Figures

Mounts in network namespaces on one machine, with links limited both ways by `tbf`, and an unlimited store. All start together, and
`sparsefs bench` checks every byte. One run each, at load averages of 90 to 330 on 32 cores. Copies are the store's bytes,
less the clones' own deltas, over the size of the base.

| 40 hosts, 200 Mbit/s, 512 MiB | Copies | Slowest host |
|---|---|---|
| One host alone | 1.00 | 21.7 s |
| The same with two trackers frozen | 1.00 | 21.7 s |
| One common file: before | 1.02 | 48.7 s |
| One common file: after | 1.01 | 51.1 s |
| Clones: before | 40.1 | 26.3 s |
| Clones: after | 1.02 | 49.4 s |
| Clones, with two trackers frozen and 38 readers | 1.00 | 49.4 s |
| Clones with 4 deltas of 1 to 16 MiB each | 1.01 | 46.0 s |
| Clones with 64 deltas of 64 to 512 KiB each | 1.02 | 49.4 s |
| The same without prefixes | 1.61 | 46.3 s |
| One common file, half of the hosts on 0.2.0 | 1.98 | 45.8 s |

A common file and unchanged clones now take the same path, so their difference is noise. A host made 1.1 lookups per chunk,
or 1.9 with the small deltas, and sent at most 1.55 copies. It had 143 sockets at the median for a common file, before and after.

With 200 hosts, 50 Mbit/s, 1 MiB chunks and diverged clones of 256 MiB, the store sent 1.15 copies. The slowest host took 92 s,
where its link needs 43 s.

## Wrong guess

We took a heartbeat without a time for the mark of 0.2.0, whose mounts refuse prefix lookups. But 0.2.0 writes the time too, and
the unit test had the same error. The mixed run showed it: 1,000 to 1,300 exclusions and 1.5 to 1.9 copies. The list now checks the
announced format version.

## Limits

- A reader can be sent to a frozen host that read the same chunk in the last 10 minutes. That costs it 8 s once.
- A store that can feed every host at once is faster than the peers, as the 26.3 s show.
