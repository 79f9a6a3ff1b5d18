# A rename published a draft that another host had truncated away

**Found by.** A model that tested the fixes of `commit=fsync` without having written them. Release 0.3.0 did not have this fault.

**Symptom.** One host left half a first save, and another rewrote the file and closed it. A rename on the first host installed the half.

**Cause.** The truncation deletes every host's key of unsynced writes. A missing key permitted the publication, because a
file that was closed before format version 4 has none either.

**Fix.** The discard entry records whether the cluster had such keys. If it had, a draft without its key is not published, and the
call gives `EIO`.

**Cost.** If several hosts write the same new file and none syncs it, only the last one can rename it.

**Test.** `test_first_save_is_not_published_after_another_host_has_changed_it`.
