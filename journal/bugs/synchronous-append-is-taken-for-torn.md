# A complete `O_DSYNC` append gave `EIO`

**Found by** a model that tested 0.4.0 before its release, with a recorded load. Release 0.3.0 has it too.

**Symptom.** A handle got `O_APPEND` from `fcntl`, and its position lay beyond the end of the file. A write of several requests gave `EIO`.

**Cause.** `TornWriteDetector` exempted only the handles that were opened with `O_APPEND`. For the others it took the call's range from the position,
so the last request seemed to leave a remainder. `RWF_APPEND` had the same effect.

**Fix.** It uses the flags of each request. An exit during such an append now commits its prefix, as with `O_APPEND` from the open.

**Failed attempt; open for `RWF_APPEND`.** Ignoring such a call was undone. A model that tested it showed that an exit during one then replaced a synced file by a prefix.

**Test.** `test_synchronous_append_with_an_offset_beyond_the_size_is_not_torn`, whose `RWF_APPEND` case is an expected failure.
