# `conflict=append` refuses two concurrent NumPy saves

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** In a directory for shared logs, a job calls `numpy.save` twice on one open file. Another host saves to that name in between,
and the second call gets `ESTALE`. Concurrent saves of one array each succeed.

**Cause.** NumPy closes a duplicate descriptor, which commits the first part. The second part is then an edit on a head
that another host has replaced.

**Fix.** None: those are the calls of [an overwrite that would drop other hosts'
rows](overwrite-drops-appended-rows.md), and that refusal is documented. A job that creates a log, commits its header, and
later rewrites that header sends the same requests. If its truncation still counted, that commit would silently drop every row that other
hosts had synced since. So the refusal is needed; a later review confirmed that.

**Test.** Those of that refusal.
