# A directory edit cuts each history to 100 revisions

**Found by** a language model that tested release 0.5.0.

**Symptom.** With `keep_revisions=1000`, an edit of a directory left each of its files 100 revisions, and collection deleted the data of the others.

**Cause.** The new inode got its history from the function for a rename over a hard link, which copies what fits into one transaction.

**Fix.** `TreeCloner` copies the rest in further transactions before the exchange (`metadata/history/history_copy.h`). A link to the old segments would cost less, but the collector of
release 0.5.0 deletes them with the replaced file.

**Cost.** An edit writes one key for each retained revision in the tree.

**Test.** `test_history_longer_than_a_transaction_is_kept`.
