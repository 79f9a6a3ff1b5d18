# The history checker rejected an open that followed a killed close

**Open.** One run of `test_promises_hold_under_faults`, at commit fc60fb29 and a load average near 100, reported `close-to-open`: "opened 5096, replaced 26.8 s earlier".

**The record.** A session truncated the file, wrote beyond that size, and was killed in its last close while the store corrupted payloads, so that flush was cancelled. The mount logged no discard.
0.8 s after the kill, the next session opened the file on that host, and read 30 KB of zeros. The mount was killed 10 ms later. No other call of that session succeeded.

**Reading.** The killed session's file has a hole in exactly that range. So the open probably got that host's acknowledged writes, whose background commit the crash then ended, and the
old revision matches only because it has zeros there too. The record cannot exclude the old revision, and the case was not reproduced.

**What is undecided.** The rule requires every base to have been a head, also after a kill. Either an open must wait for that commit, or the oracle must accept a killed session's
changes as a base when the mount dies before it commits them. The test is unchanged, and can fail so again.
