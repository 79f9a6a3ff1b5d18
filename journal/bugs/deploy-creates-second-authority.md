# A second `deploy` created a second certificate authority

**Found by.** A model that tested release 0.3.0 without having written it, as a lead.

**How it showed.** With `ca/` moved away for safekeeping, `deploy` succeeded and made a new authority. The running machines
do not trust its certificates.

**Cause.** `deploy` created the authority whenever it was missing.

**Fix.** It refuses if the output directory has a deployment and no `ca/ca.pem`.

**Test.** `test_second_run_creates_no_second_certificate_authority` in `tests/integration/cli/test_deployment.py`.
