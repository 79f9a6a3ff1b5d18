# A trial with PyTorch, systemd and Slurm

Real programs had found more data losses than tests written from the design, so the README was followed with PyTorch 2.13.

| Run | Result |
|---|---|
| Four ranks on two mounts under the README's policies: `torch.distributed.checkpoint`, also asynchronously while DataLoader workers fork; `torch.save`; safetensors; a `FileStore`; one shared log. Every tensor was read through the other mount | No wrong tensor and no lost row, also during 40 handovers, and during 24 `systemctl reload` calls under Slurm |
| The same with the default policy for checkpoints and logs | No wrong tensor. The shared log lost half of its rows, as promise 4 says |
| SIGKILL, SIGTERM and SIGINT during five kinds of save, six times each | With `commit=fsync`, always a whole checkpoint. By default, SIGINT published half of each save in place |
| A crash of the mount under a Slurm job | The job failed, and systemd resumed the mount. Its output file, with the default policy, was empty |
| 47 variants of two config files, as editors save them | None was misread, and each refusal named its line |

## What was wrong

| Finding | Change |
|---|---|
| The README allowed `torch.save` and then `sync FILE` under `commit=fsync`. That works for the first save, and then gives `EIO` | The README. Publishing instead would let `train.py; sync model` publish half of a save after Ctrl-C |
| After four steps with no fault, `drafts` listed 15 drafts. All had been published by a rename | It omits a draft whose revision ID a later commit has. Deleting the draft in that commit would also be exact after compaction, but changes the commit's transaction for the sake of a listing |
| `restore` after `rm -rf` brought back the checkpoints without their policy | A created directory gets its policy. An existing one keeps its own, which may be newer |
| One shard could not be restored from a snapshot | `restore` takes a file |
| `deploy` chose 1+0 for one machine with three disks | It counts the nodes of a single machine |
| A roll-out of the DaemonSet deleted the job | [No resource requests](containers.md#resource-requests) |
| The example refused bf16 | It converts it |
| A mount under ThreadSanitizer ignored SIGTERM | Its main thread waited in `accept4`, during which the sanitizer defers handlers. It now waits in `poll` |
