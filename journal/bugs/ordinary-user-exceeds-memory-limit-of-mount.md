# A user could exhaust the mount's memory

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** 100 handles of a directory of long symlinks took a mount to 967 MiB, and one `diff` of 2 million ranges to 1,283 MiB.

**Cause.** Each directory handle kept two pages of whole inodes. `diff` built its whole reply, which the handle kept.

**Fix.** The pages of all handles share 64 MiB. Beyond that a handle keeps only the names of its last reply, and reads its page
again. `diff` returns 4,096 ranges at a time. A reply is freed once it has been read, and while unread ones hold 128 MiB, a reply
of more than 32 KiB is an error.

**Limit.** The number of handles has no limit, and each still takes memory for its last reply. So does each running request.

**Cost.** Listings are slower while the limit is reached. The `diff` command of 0.3.0 fails on 65,536 ranges or more.

**Tests.** `test_directory_handles_share_a_memory_limit`, `test_diff_of_many_ranges_takes_bounded_memory`.
