# A lock after a moved append showed removed rows

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `conflict=append`, a host appended a row to an empty queue beside another host, which then consumed the rows and
truncated the file. The first host's next lock succeeded, and it read the consumed row.

**Cause.** A lock does not move a file whose recorded revision equals the head. After an append that was moved to the head, that
record is the old base, without the rows that the open file has.

**Fix.** `LockValidator` does not compare contents after such an append. No cost.

**Test.** `test_lock_after_a_moved_append_does_not_show_removed_rows`.
