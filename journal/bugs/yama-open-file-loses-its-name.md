# With hidden system calls, an open file loses its name, and stat gives another size

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** After another host had removed a dirty file, a second open for writing gave `ENOENT`, and the edit was lost
with `ESTALE`. And of two hard links to an open file, `stat` of the second gave the size of the head.

**Cause.** The mount assumes that a hidden open has `O_CREAT`, and unbinds the name. It assumes that a hidden lookup
belongs to a rename, and answers with an alias that has the stored attributes. Yama hides the calls from a mount without
root, and so does a missing CAP_SYS_PTRACE.

**Fix.** An alias is described by the open node of its file. If the flags of an open are hidden, a removed file that may
have unsynced changes keeps its name.

**The limit.** The kernel removes `O_CREAT` from OPEN, so the two opens send the same requests. With hidden calls, a creating
open of such a dirty file now joins it, and its flush gives `ESTALE` unless another host has created the name. A clean
file still loses its name, and the open gives `ENOENT`. Both are errors, and neither drops an earlier write.

A process has unsynced writes to a file that another host then removes. A second process opens its name with `O_WRONLY | O_APPEND`.

- In the first program that open has no `O_CREAT`, and continues the edit. It must get the open file (`test_hidden_open_keeps_the_name_of_a_removed_open_file`).
- In the second it has `O_CREAT`, and must get a new, empty file.

Both send a LOOKUP, which has no flags. If its reply is `ENOENT`, the first open fails with no further request. If it is the open file, both send an OPEN with equal flags. Mount as root, which shows the call in `/proc`.

**Tests.** `test_hidden_open_keeps_the_name_of_a_removed_open_file` and
`test_hidden_stat_of_a_second_link_has_the_size_of_the_open_file`. `test_hidden_creation_replaces_a_removed_open_file` is
an expected failure for a dirty file.
