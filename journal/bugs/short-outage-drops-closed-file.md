# A short outage dropped the only copy of a closed file

## Found by

The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

## Symptom

With `commit=fsync`, a job wrote and closed a file during a store outage of 70 seconds. The draft was dropped, although
`mount.io_timeout` is 5 minutes.

## Cause

Every draft had one minute, also if its upload was making progress.

## Fix

The draft of an unsynced close is given up like a flush: after `mount.io_timeout` without progress, and not within the
first minute.

## Cost

In an outage such a draft holds its staging space for longer, and a handover of the mount waits for it.

## Test

`test_closed_file_outlasts_an_outage_shorter_than_the_io_timeout` in
`tests/integration/semantics/test_draft_publication.py`.
