# Reusing a chunk that is rewritten unchanged

## Problem

A writer does not upload a chunk that its base already has at that offset. The base is pinned, so collection cannot have
deleted the chunk, and the pin protocol's model found no loss. The model assumes that the base is intact.

It is not intact in the very case in which someone rewrites a file with the same bytes. fsck reports a file as unreadable,
and the operator copies a good version over it. Or a metadata backup is restored after collection has deleted some chunks,
and a job saves its frozen layers again. The write and the close succeeded, nothing was uploaded, and a cold read still
gave EIO. That breaks the first promise, at the moment when the good copy is most likely to be deleted next. It was found
by reading the code, and reproduced on both backends.

## Options

| Before a reuse | Cost for a 4 MiB chunk with 4+2 | Finds |
|---|---|---|
| Nothing | None | Nothing |
| Read one block | 64 KiB downloaded, though a cycle should download no file data | The loss of that block only |
| Ask the primary nodes which fragments they hold (the first choice) | One round trip, no disk read | Missing fragments, and damage that a read, the scrub or fsck has found since the node started |
| **Have them read their fragments back** | 6 MiB read from the disks, as much as a put writes | Also damage that nobody has seen yet |

Unseen damage beyond the redundancy is no likelier just before a commit than just after it, so the last option would pay
on every rewrite for almost nothing. The chunk is reused if it has as many fragments as a put requires. In any other case,
a timeout or another erasure scheme included, it is uploaded, which is always right. On S3 the question is a request for
the object's last byte: it finds a missing or truncated object, but not one that was overwritten with other bytes.

## That choice was wrong

The argument above compares probabilities, but the rewrite is not a random event: the operator copies a good version over a
file *because* it is damaged. On S3, one flipped bit survived the rewrite, although fsck had just named the object, and the new
head was unreadable. Store nodes remember damage only in memory, so there a restart after fsck has the same effect.

A reuse now takes the last option. Store nodes read back all k+m fragments, and every one must be intact; a reused chunk is
acknowledged like any other, so it has to meet [the same rule](put-durability.md). The link still carries no data. S3 cannot check an object
in place (its stored checksum is that of whatever was uploaded last), so the mount downloads it and checks its hashes. An
unchanged chunk there costs a download in place of an upload, and saves only the space. A put that finds its fragment present
never trusted it: the node always writes the new record and then drops the old one.

## The same fault in a second place

The new upload has the old chunk ID and a new upload ID. Tree differences compared chunk IDs, which is what `sparsefs diff`
should do. But a writer that moves its commit onto a compacted base, and the compactor that adds a commit to its
replacement, would both have seen no change and kept the lost chunk. They now compare whole keys.
