# A gateway's page with status 200 counted as a damaged object

**Found by.** A model that read release 0.3.0 suspected it, and another reproduced it.

**Symptom.** A read gave `EIO` after three such replies in a row.

**Cause.** A reply that fails its hash is requested again only twice, with no pause.

**Fix.** A reply of another length that has neither an `ETag` nor a `Content-Range` is a transient error.

**Test.** `test_page_of_a_gateway_is_not_taken_for_a_damaged_object` in
`tests/integration/faults/test_s3_replies.py`.
