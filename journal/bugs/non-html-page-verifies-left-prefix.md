# A gateway's JSON page verified a prefix that the cluster had left

**Found by** a model that tested the [fix for static pages](put-accepts-gateway-page-with-etag.md).

**Symptom.** The old endpoint served a JSON or text page during a move. A host with the old config then committed a revision that gave `EIO` on the
new prefix. An outdated copy could be adopted in the same way.

**Cause.** Any reply to a GET of one byte proved that an object exists, and that fix rejected only `text/html`.

**Fix.** The reply must have the expected bytes: the recorded name for a location's object, and the magic number for a root node. Another reply is retried.

**Cost.** If those bytes are damaged, a start that checks them fails until `metadata claim-bucket`.

**Tests.** `test_page_of_a_gateway_does_not_verify_a_former_prefix` and `test_page_of_a_gateway_does_not_verify_an_outdated_copy`.
