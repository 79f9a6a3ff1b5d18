# A full disk made an etcd member set its intact data aside

**Found by** a language model that tested release 0.5.0.

**Symptom.** etcd exited three times on a full disk, and its data moved to `etcd.previous`. One empty disk elsewhere then ended the quorum for good.

**Cause.** The supervisor took every third failed start for bad data.

**Fix.** An exit with less than 128 MiB free is not counted. The supervisor logs it, and starts etcd again after 2 s.

**Cost.** A member with bad data on such a disk waits for space before it is replaced.

**Test.** `test_member_keeps_its_data_on_a_full_disk`.
