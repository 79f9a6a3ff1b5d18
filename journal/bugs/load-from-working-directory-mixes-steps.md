# A load from the working directory mixes two steps

**Found by** a language model that tested release 0.5.0.

**Symptom.** A loader changed into a checkpoint, as the manual advised, and called `torch.distributed.checkpoint.load` on `.` during an edit. It got one shard of each step.

**Cause.** PyTorch prefixes each name with `getcwd()`. The kernel answers that from its own names, with no request, so it gives the path of the new tree until a lookup of that path.

**Open.** Every host would have to learn of each exchange before the edit returns, and a mount does not even know which directories are held. A notification would only narrow the race.
Failing the lookup of a process whose working directory was just replaced would guess how it got its path. The manual now recommends a descriptor, or `/proc/self/fd/N` as the path.

**Test.** `test_path_of_a_held_directory_does_not_lead_to_its_replacement`, an expected failure.
