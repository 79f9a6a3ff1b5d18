# A running program hid its replacement

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** While a program from the mount ran on a host, that host started and read the old program after another host had
replaced it.

**Cause.** A handle counts as in use until its FLUSH, and `execve` never sends one. So the mount never asked `/proc` whether only
mappings were left.

**Fix.** A handle whose open has the kernel's `__FMODE_EXEC` flag is never active. The program keeps its bytes like any other
private mapping.

**Cost.** The first lookup after the replacement scans `/proc`.

**Test.** `test_running_program_does_not_hide_its_replacement`.
