# A close succeeded for a file whose creation a recovery had undone

Found by a language model that tested release 0.5.0. Its cause, fix and tests are those of [updates that returned before the log had them](updates-return-before-the-log-has-them.md).
