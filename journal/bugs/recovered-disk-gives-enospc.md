# A disk that had hung refused puts as full

**Found by.** One failure of `test_closed_file_outlasts_an_outage_shorter_than_the_io_timeout`, which lost its draft when the disks answered again.

**Cause.** A node does not call `statvfs` on a hung disk, and reports no free space. It kept that capacity as the limit for puts until its next refresh, so the first puts
after the hang failed with "the node's space above ... bytes is reserved". A draft does not wait for space. The log shows that message; the rest is by reading.

**Fix.** The limit keeps its last value while the disk is hung.

**Test.** That test, only if a put is retried between the end of the hang and the refresh.
