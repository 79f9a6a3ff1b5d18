# With `visibility=open`, opens missed the writes of the host's lock holder

**Found by** a model that checked recorded requests, in 11 of 618 rounds. Release 0.3.0 had it too.

**Symptom.** A job waited for a lock while another host committed, and a local reader opened the file. Until the job flushed, new opens on its host
lacked its writes, and their `fsync` committed nothing.

**Cause.** The reader's lookup superseded the job's kernel inode. The job's first write made it current again only if the other one was closed by then.

**Fix.** The first write also supersedes an open kernel inode that has neither changes nor a later revision, as another host's commit would.

**Mistake.** The first version ran only at a thread's first write. A model that tested it showed that opens missed 133 of 161 locked writes through a descriptor that
was kept. It now runs at each write to a clean file (`test_opens_share_the_writes_of_a_holder_in_its_second_round_with_visibility_open`).

**Cost.** Each write reads the file's state once more, which was not timed. The superseded reader keeps its revision, as before.

**Test.** `test_opens_share_the_writes_of_a_holder_that_moved_beside_a_reader_with_visibility_open`.
