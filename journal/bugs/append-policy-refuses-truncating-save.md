# `conflict=append` refuses two concurrent NumPy saves

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** Two hosts call `numpy.save` on one name in a directory for shared logs, and one gets `ESTALE`.

**Cause.** NumPy closes a duplicate descriptor, which commits the first part. The second part is then an edit on a head
that another host has replaced.

**Fix.** None: those are the calls of [an overwrite that would drop other hosts'
rows](overwrite-drops-appended-rows.md), and that refusal is documented.

**Test.** Those of that refusal.
