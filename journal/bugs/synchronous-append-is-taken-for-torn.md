# A complete `O_DSYNC` append gave `EIO`

**Found by** a model that tested 0.4.0 before its release, with a recorded load. Release 0.3.0 has it too.

**Symptom.** A handle gets `O_APPEND` from `fcntl`, and its position lies beyond the end of the file. A write of several requests gives `EIO`.

**Cause.** `TornWriteDetector` exempts only the handles that were opened with `O_APPEND`. For the others it takes the call's range from the position,
so the last request seems to leave a remainder. `RWF_APPEND` has the same effect.

**Failed attempt.** Exempting both kinds of call was undone. Models that tested it showed that an exit during one then replaced a synced file by a prefix
(`test_exit_during_an_append_keeps_the_synced_file`).

**Fix.** If the first request lies below the call's offset, which only an append can cause, the range starts at that request. An exit during such a call is still noticed.

**Tests.** `test_synchronous_append_with_an_offset_beyond_the_size_is_not_torn`, and the one above.
