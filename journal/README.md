# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. An entry describes the code at
the time of its decision; [the manual](../README.md#documentation) describes it now.

[`bugs/`](bugs/) has one file for each fault: who found it, its cause, its fix or why it is open, and its test. The testers were
models.

## Semantics and the kernel

- [The mount's logic outside the FUSE handlers](vfs-module.md)
- [Only a requested flush moves the head](unfinished-saves.md)
- [Which changes of a killed writer to commit](killed-writers.md)
- [The flush rules as one pure function](flush-transition-function.md)
- [Transactions](transactions.md)
- [What the fixes after 0.5.0 cost](costs-of-confirmed-updates.md)
- [Directory policies](directory-policies.md), and [first saves with `commit=fsync`](first-saves.md)
- [Resolving every path as it is now](path-resolution.md)
- [One etcd request for a whole path](path-prefetch.md)
- [One kernel inode per base revision](kernel-inodes.md)
- [Locks between hosts](file-locks.md), [the tokens of lost ones](lock-tokens.md), and [LMDB as a policy](lmdb-policy.md)
- [Timeouts on the monotonic clock](monotonic-waits.md)
- [Mappings beside direct writes](page-cache-coherence.md)
- [Mappings and exits that no request reports](mappings-and-exits.md)
- [Calls that change nothing](calls-without-changes.md)
- [Ending a killed caller's request](killed-callers.md)
- [Reading /proc about a thread that waits for us](reading-proc.md)
- [Recording who made a commit](commit-authors.md)
- [Extended attributes](extended-attributes.md)
- [Handing a live mount to a new process](handover.md)
- [A mount in a container](containers.md)
- [A trial with PyTorch, systemd and Slurm](training-trial.md)
- [Older kernels](older-kernels.md)

## The write path

- [Two stacked mounts](stacked-mounts.md)
- [What the safety rules cost](costs-of-safety-rules.md)
- [The extent tree](extent-tree.md)
- [Staging layout: reused segments, not sparse files at the file's offsets](staging-layout.md)
- [Staging in memory, and chunks as lists of pieces](write-pipeline.md)
- [One open file, three classes](open-file-classes.md)
- [Pinning uncommitted trees](uncommitted-trees.md)
- [One memory budget for all open files](write-memory.md)
- [Reusing a chunk that is rewritten unchanged](chunk-reuse.md)
- [Compressing weights](compression.md)
- [What limits the parallel cycle](cycle-cpu.md)
- [One host's writes against the roofline](write-roofline.md)
- [Writes that the kernel serializes](serialized-writes.md)
- [The first cycle of a mount](first-cycle.md)
- [The memory of blocked writes](blocked-writes.md)
- [Tiny writes are bound by wakeups](tiny-writes.md)
- [Tuning the delta cycle](delta-cycle-tuning.md)
- [Buffers in huge pages](huge-page-buffers.md)
- [When a thread cannot start](thread-limits.md)
- [BLAKE3 from LLVM](blake3-library.md)

## Reads

- [Block cache](block-cache.md)
- [Read-ahead](read-ahead.md)
- [Strided scans, mapped edits and a writer's own bytes](read-patterns.md)
- [Keeping cached pages across revisions](changed-pages.md)
- [Watching for commits](watch.md)
- [The memory of idle files](idle-inodes.md)
- [Filling the page cache ahead of a scan](page-cache-prefill.md)
- [Loading a model from a distant store](model-loading.md)
- [Readers beside writers](readers-beside-writers.md)
- [The value of st_blksize](block-size.md)
- [Choosing a peer](peer-selection.md), and [distributing a revision](peer-distribution.md)
- [The peer cache on separate machines](fleet-reads.md)
- [Trackers for the cluster, not for a file](chunk-trackers.md)
- [Distributing a revision at link speed](peer-distribution.md)

## Metadata

- [The metadata log](metadata-log.md), [its anchor](anchor.md), and [recovery from it](recovery-from-log.md)
- [etcd, its JSON gateway and gRPC](etcd-choice.md)
- [Restarting etcd when any disk may be old](etcd-restart.md)
- [Keeping etcd under its quota](etcd-space.md)
- [Keeping the etcd members equal](etcd-divergence.md)
- [A frozen etcd leader costs one election](etcd-failover.md), and [bursts from 2,000 hosts](metadata-bursts.md)
- [Metadata transactions: no conflicts, exactly once, few round trips](metadata-transactions.md)
- [A delayed commit must lose to a later one, without its host's help](delayed-commits.md)
- [The history of a name, its retention, and its cost](history-and-retention.md)
- [Marking a revision as synced](synced-mark.md)
- [Raising the format version under a running fleet](format-gate.md)
- [Small operations](small-operations.md)

## The store

- [Reserving the space of a rebuild](rebuild-reserve.md)
- [Where to encode, and the chunk size](erasure-coding.md)
- [Placement that moves the minimum of data](placement.md)
- [Two candidate nodes for each fragment, and a wider code](two-candidates.md)
- [A shared list of down and slow nodes](down-list.md)
- [What an acknowledged put must survive](put-durability.md)
- [Puts in a full store](full-store.md)
- [When may the next node be taken down?](status-census.md)
- [Chunks that the census cannot see](vanished-chunks.md)
- [Repair, status and start-up with 35 million fragments on a node](index-summaries.md)
- [How fast to rebuild a node](rebuild-rate.md)
- [Hiding a store fault from the cycle](store-stalls.md)
- [fsck of a busy, large store](fsck-under-load.md)
- [Disks that fail or hang under a running node](disk-failures.md)
- [How a store node lays out its disk](store-disk-layout.md)
- [A store node's put path](node-put-path.md)
- [HTTP transport](http-transport.md)
- [Hedging and overload in the chunk store](store-overload.md)
- [The first run with 600 hosts: a hedge storm](fleet-overload.md)
- [The tail of the cycle: one send window, late preparation and resident memory](send-window.md)
- [Repair under load](fleet-repair.md)
- [The S3 backend](s3-backend.md)

## Maintenance

- [Collection](collection.md)
- [When to collect](collection-pacing.md)
- [What stopped collection](collection-stalls.md)
- [Compaction](compaction.md), and [what it copies](compaction-cost.md)
- [Compaction of histories](history-compaction.md)
- [How often the compactor examines a file](compaction-pacing.md)
- [Backups](backups.md)
- [Snapshots of a directory](snapshots.md)
- [Recovery must not destroy what it could recover](recovery-safety.md)

## Tests, benchmarks and the build

- [Where the time goes](where-the-time-goes.md)
- [The history checker](history-checker.md)
- [A review of loosened tests](loosened-tests.md), and [unreliable ones](unreliable-tests.md)
- Suspected faults of [the data path](data-leads.md), [names and locks](mount-leads.md), [the store](store-leads.md) and
  [deployment](deployment-leads.md), and [losses that have no fix](unfixable-losses.md)
- [A model test of the mount's logic](model-test.md)
- [A fleet simulator that runs the product's policies](fleet-simulator.md)
- [Testing the semantics on live mounts](live-mount-tests.md)
- [How the benchmark knows every byte](benchmark-oracle.md)
- [The baseline](baseline.md)
- [Starting, finding and stopping the nodes of a cluster](cluster-processes.md)
- [One namespace per module](module-layout.md)
- [Build and lint time](build-time.md)
