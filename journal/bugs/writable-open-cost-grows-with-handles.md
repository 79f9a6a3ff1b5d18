# 400 writable opens of one file took 30 s

**Found by** a language model that tested release 0.5.0 without having written it.

**Cause.** Each open counts the opener's other descriptors of the file, and read all of `/proc/PID/mountinfo` for each one.

**Fix.** It reads that file once. The 400 opens took 2.6 s on a busy machine.

**What stays.** Each open still reads `fdinfo` for every descriptor, so the last one took 7 ms of CPU time and the first 1 ms.

**Test.** `CountOfDescriptorsReadsTheMountsOnce`.
