# A restore recreated a private parent with mode 0755

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After `rm -rf run`, everybody could read the restored checkpoints, and the second one lost its inherited
policy.

**Cause.** The parent was made as by `mkdir -p`, and the policy went only to the first child.

**Fix.** A snapshot does not record the parent, so it gets mode 0700, the owner of the restored directory and the
inherited keys. The command says so.

**Cost.** Other users need a `chmod` if the parent was public.

**Test.** `test_recreated_parent_is_private_and_has_the_inherited_policy` in
`tests/integration/maintenance/test_restore_targets.py`.
