# History commands described a replaced file

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A host read a model that another host saved by rename. There, `log` listed one old revision, `du` reported no
stored bytes, and `restore` and `holders` failed.

**Cause.** The commands open the path, which still leads to the open file. Its history had passed to the replacement.

**Fix.** A query on a removed file whose name still leads to it goes to the file that has the name, if that file's mode admits
the caller. The sizes that `du` and `stat` show remain those of the open file.

**Cost.** One more lookup in this case.

**Tests.** `test_history_commands_describe_the_replacement_of_an_open_file`,
`test_history_commands_check_the_permissions_of_a_replacement`.
