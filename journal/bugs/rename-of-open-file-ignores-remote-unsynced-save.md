# The rename of an open file ignored another host's save

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `commit=fsync`, one host held an empty file that it had opened with `O_TRUNC`. Another wrote and
closed it, and the first host's rename installed an empty file.

**Cause.** The rename committed the truncation before it checked the keys of unsynced writes, and each commit deletes
them.

**Fix.** A file whose only change is the truncation of an empty base is checked first. It costs that rename one etcd
read.

**Test.** `test_rename_of_an_open_empty_file_does_not_omit_the_save_of_another_host`.
