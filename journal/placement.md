# Placement that moves the minimum of data

With erasure coding, it matters which node has which fragment index: a small read must reach the right node in one
round trip. A membership change should still move only that node's share.

## Options

Fragments moved when one node joins, as a multiple of the minimum (simulated: 4+2, 4,000 groups):

| Method | 6 to 7 nodes | 12 to 13 | 50 to 51 |
|---|---|---|---|
| One rendezvous ranking, index = rank | 3.54 | 3.51 | 3.25 |
| A ranking per index, skipping taken nodes | 1.85 | 1.27 | 1.08 |
| One ranking for the set, indexes by replaying the history | 1 | 1 | 1 |

The last row holds by construction, and a unit test checks it with racks too. The set of the best k+m nodes changes by
at most one node per event, and the newcomer takes the index of the node that left. So the map stores the list of
activations and deactivations, and a client replays it for the group. An explicit table would also be minimal, but at
65,536 groups it is about 400 KB per width, against 6 KB for 100 nodes. Fewer groups would unbalance the nodes: with
4,096, the standard deviation of a node's share among 100 is 6%.

A replay for 100 nodes in 10 racks took 44 µs, and 491 µs after 500 replacements. Skipping the events that cannot change
the set made that 32 and 128 µs, so there is no cache. The history is never trimmed.

The replay alone would give the first nodes all the data fragments, and so all the reads. A rotation per group fixes it.

On live nodes under load (`bench/membership.py movement`), repair wrote 244, 250 and 253 MiB for three joins whose minimum
was 244, 249 and 253, and 258, 281 and 256 MiB for three drains whose minimum was 256, 280 and 255. The first version of the
benchmark saw a join move nothing and the next drain move 1.5 times its minimum: repair skips chunks younger than 5 s,
and the file had just been written. That rule also spares it most of a hot file's chunks, which are garbage by then.

## No old maps, and no "down" state

The first plan had readers try retained older maps. They need not: a displaced home is an early spare or a draining
node, and both are in the first search. Usually there is no search at all, since parity replaces the fragment.

A dead node stays in the map. Marking it out automatically would let a flapping node grow the history and move data
back and forth. Repair puts its fragments on spares instead. The price is decoding on reads until it is removed.

## Deleting a misplaced fragment

Two repair passes can disagree, and each could delete the copy that the other relies on.

- Different map versions: the pass first has the home check its copy, and the home then refuses deletions under older
  versions. The check and the deletion take one lock.
- The same version, but different opinions on which nodes are alive: the passes may pick different spares. So a copy on
  a spare never justifies deleting one on another active node.

## Damaged fragments are kept

Deleting a fragment with a bad checksum is simpler, but with one copy it turns one bad block into 64. A test that
damaged all three copies in different blocks then showed that repair merged them while an ordinary read of the whole
chunk gave up. Both now fall back on reading block by block.
