# A `stat` made a save give `ESTALE` with `visibility=open`

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Another host replaced a file that a writer had open. After a local `stat`, the writer's `fsync` failed.

**Cause.** The lookup gave the name to the replacement, and the commit had none to fall back on.

**Fix.** The open file keeps that name for its commits. Like a handle on another host, it does not follow later local
changes of the name.

**Test.** `test_stat_of_a_replacement_leaves_a_writer_its_name_with_open_visibility`.
