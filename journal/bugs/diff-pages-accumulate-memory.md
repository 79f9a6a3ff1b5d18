# The pages of a `diff` added up in the mount's memory

**Found by.** A model that ran the integration tests under the sanitizers, and repeated a failure on a plain build.

**Symptom.** In 8 of 15 runs, a `diff` of a million ranges failed its test, which permits 250 MiB. Three of those were measured, at 273 to 278 MiB.

**Cause.** A page had 65,536 ranges, each a JSON object. Probably each page ran on another thread, whose malloc arena kept that memory
until the next trim; no profile confirmed it.

**Fix.** A page has 4,096 ranges. Eight runs then took 109 to 116 MiB. The limit for the command of 0.3.0 stays.

**Cost.** Sixteen times as many queries. The test takes about 13 s in place of 8.

**Test.** `test_diff_of_many_ranges_takes_bounded_memory`, with its limit unchanged.
