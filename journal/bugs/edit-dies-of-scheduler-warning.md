# The edit command died of a scheduler's warning (fixed)

**Found by** a language model that tested release 0.5.0. `SIGUSR1`, Slurm's usual warning, ended `sparsefs edit`. Its command went on, and the last save was lost.

**Cause and fix.** The signal had no handler. Now `SIGUSR1` and `SIGUSR2` are forwarded, and unlike `SIGTERM` they do not cancel the edit.

**Cost.** A handler of these that exits with 0 in the middle of a save publishes it.

**Test.** `test_warning_signal_reaches_the_command_and_its_save_is_published`.
