# Which changes of a killed writer to commit

## Problem

[The first rule](unfinished-saves.md) made a draft of every overwrite by a killed process. It assumed that a kill means
an unfinished save. Real programs showed otherwise:

- Leaving `with Pool()` sends SIGTERM to workers that have finished. The parent's `fsync` returned 0 with the old bytes
  in 40 of 40 saves with `spawn`, and 18 of 40 with `forkserver`.
- Downloaders fill a preallocated file and record their progress elsewhere. After a kill they resumed over zeros.
- h5py lost the rows that it had flushed, and a preempted job lost its log.

It also protected too little. A hung job's prefix counted as an append to its own empty base, and replaced the checkpoint
that its successor had synced. A surviving rank's exit published the dead rank's half. A killed lock holder's bytes lost
their lock key, and overwrote the next holder.

Some programs make the same calls for opposite purposes: a log opened with `"w"` is `torch.save`, and h5py is a locked
delta cycle. No guess is right for both, so the rule needs a statement from the user. `fsync` is one that careful programs
already make.

## Options

The first seven were built in a prototype, and run on Linux 7.3 against real tools.

| Rule | Counterexample |
|---|---|
| Do not protect an unsynced sparse base | A killed delta cycle on a `cp` of a sparse file is published, at its full size, and loads |
| Protect it if it has any data | A preallocated download loses its second killed run. So the bytes are compared, if the base has a hole |
| Protect an unsynced base from a change of size too | Three killed h5py runs keep 100 of 300 rows. It is simpler, and passed the history checker |
| Protect it from a truncation to 0, except where another process goes on writing, as in `job.sh > log` | A killed job's log is lost. Without this rule a killed `torch.save` is published, which failed 3 of the prototype's 12 basic cases |
| Ignore `flock` on an unsynced base | h5py appends within an allocated chunk at an unchanged size, and loses those rows |
| Every open discards abandoned changes | A survivor that reopened the file lost its own writes, and its close committed without them |
| Commit at once after every harmless death | It published a living writer's unfinished changes |
| Protect a synced base, and on others only an edit that keeps the size, with no truncation and no lock | Chosen |

The prototype kept the fourth and fifth, and that was a wrong guess. What decides is whether the damage is visible. A
truncated `torch.save` fails to load, as on ext4, and `restore` brings the last one back. A reverted log and a half-patched
tensor both look whole.

A lock counts only if it is held at the death, and a truncation only if it removed bytes: a job that calls `ftruncate` with
the present size keeps its protection. The classification asks etcd again if the base is not known to be synced, because
`sync FILE` may have run on another host since the open. An `fsync` whose reply was lost counts as applied.

## Who gets the error

A killed writer cannot be told, so the file's next flush on that host is.

| Rule | Result |
|---|---|
| Any later write clears the error | A pool's parent wrote a header, and its `fsync` committed that alone |
| Every caller gets it | Not built: each restarted job would fail once |
| A caller that started after the death is exempt, once the file has been written | Chosen |

The prototype had rejected the last rule, because long-lived clients got 41 `fsync` errors for 108 killed writers in a
recorded history. That is its price: such a client cannot be told from a pool's parent, and a retry succeeds.

- `/proc/PID/stat` gives start times in ticks of 10 ms, and a fork right after `wait` can be in the tick of the death.
  Holding the killed process until the next tick would work. Comparing the process ID with the last one that was allocated
  at the death, from `/proc/loadavg`, needs no wait.
- A FLUSH cannot read `stat`, because it may come from an exec, which holds that file's lock. So a process is classified at
  its open or first write, and only for a file that has an error pending.
- An exempt caller leaves the error pending. Otherwise a second pool would hide the loss of the first from their parent.
- An exit sees no error, so it does not use up this one.

With these rules, none of 60 pool saves lost a write silently, and a killed h5py job kept its 100 flushed rows.

## A death during a commit

The history checker found a half edit at the head: a killed job's resize was still being committed when its successor was killed
in an edit, and together their changes did not keep the size.

| Option | Result |
|---|---|
| Classify after the earlier commit has ended (37347e0) | Could deadlock a full thread pool, until dc8acbf. A reader then predicted five faults, and a test showed each: a later lock or resize published the half edit; a later overwrite made a draft of harmless writes; the predecessor's overwrite of a synced base counted against an append; opens waited; and a killed range-lock holder got no commit while another death was unclassified |
| Classify only against the last cut | Not built. When a job is killed during one rank's `fsync`, that commit is cancelled, and another rank's death would publish the changes before the cut |
| Capture the changes at the death, against each running cut and the last commit | Chosen |

`LayerStack::list_edits` captures them under the file's mutex. It copies ranges only for an edit in place of a base with holes.
The classification yields the newest base on which they are a checkpoint edit. `DeathTable` abandons them unless an earlier, running
flush commits something newer than that base. Only later commits wait for that decision, and they would wait for that flush anyway.

Model seed 6362 then showed an older fault. A `close` that was refused during a survivor's `fsync` kept the file abandoned after that
`fsync` had succeeded, because all phases shared one failure epoch.

## What remains

- A rank that opens the file after another's death, and started after it, looks like a restarted job.
- On an unsynced base, `{ killed_command; echo done; } > model` publishes the partial output. On a synced one, `echo` gets
  `EIO`.
- A worker that waited for a killed holder's lock on the same host gets `ESTALE`, reopens, and then gets the one `EIO`.
- Any open by another process between a death and the survivor's `fsync` makes that `fsync` fail.
- An idle orphan keeps abandoned changes in the mount, with no draft and no alert, until it exits or the file is opened.
- The pending error is in memory. Storing it would need a format, and a boot ID for the start times, for the case that the
  mount restarts between a pool's end and its parent's `fsync`.

## Structure

The prototype's `FlushController` had 651 lines, and its rules were spread over methods that also read `/proc` and started
tasks. The decisions are now pure functions of a struct of facts, with table tests. The two slow facts, a descriptor count
and the comparison with the base, are callbacks, and the tables assert when they are not called.

A death's commit used to be decided first, and its cut taken later at a barrier. A restarted job could write in between,
and have its first delta published. The decision is now made at the cut.

An independent reading against the rules found that, and a silent loss: the commit that continued a killed process's close
began a new flush with the old cut. Its success then marked later writes as committed, and a discard dropped them without
revoking their handle. It now keeps the epoch of the close.
The model test also showed, in 1% of its seeds, that a request to discard was withdrawn when its one second ran out, so an
open joined the changes of a failed close. The request now stands, and the open waits.
