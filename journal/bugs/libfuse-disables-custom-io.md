# Every mount aborted with libfuse 3.18.3

**Found by.** A language model that tested release 0.4.0 without having written it.

**Cause.** That release disables `fuse_session_custom_io` unless it is built with an option. The mount used it to give libfuse an inherited device, and to capture the reply to a replayed INIT.

**Fix.** The mount no longer calls it. It passes the device as the mountpoint `/dev/fd/N`, which libfuse documents, and points that descriptor at a pipe while INIT is processed.

**Not chosen.** Pinning 3.18.2, which would also exclude its security fixes.

**Test.** `test_binary_does_not_need_the_custom_io_of_libfuse` in `tests/integration/cli/test_cli.py`. The handover and crash tests cover the new code.
