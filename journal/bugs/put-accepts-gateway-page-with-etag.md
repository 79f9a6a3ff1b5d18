# A gateway's static page confirmed a PUT

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** nginx answered with its maintenance page and status 200 while MinIO restarted. `fsync` succeeded with nothing stored, and the
file gave `EIO` on other hosts.

**Cause.** The first fix required only an `ETag`, which a web server sends with every static file. A GET had the same test, and the server
applies the requested range to the page, so it can also come with status 206 or 416.

**Fix.** A reply to a PUT needs the right CRC-32C, or else an empty body. A reply to a GET with type `text/html`, or with status 416 and no
S3 error document, is retried.

**Second fix.** An empty static file with status 200 still confirmed a PUT, since a server that returns no checksum replies alike. After such a reply, a GET
of the object's last byte must now succeed and match. That proves no overwrite of an object whose old version has the same byte there; a chunk's key names its contents.

**Cost.** One more request for each PUT on a server that returns no checksum, which was not timed. An S3 server that returns no checksum and a body for a PUT no longer works. A copy of a prefix must not label its objects `text/html`.

**Tests.** `test_put_needs_more_than_status_200`, `test_put_is_read_back_only_if_its_reply_has_no_checksum` and `test_page_of_a_gateway_is_not_taken_for_a_damaged_object`.
