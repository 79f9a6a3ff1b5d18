# A full etcd gave EIO in place of ENOSPC

Found by a language model that tested release 0.5.0. A `mkdir` that etcd had refused at its quota was reported as having an unknown outcome.

**Cause.** The client treated every such error like that of etcd's own alarm, which it also gives for an update that it has applied.

**Fix.** The error stays `ENOSPC` if every attempt failed the condition on `sparsefs-epoch-full`. An external etcd still gives `EIO`.
The removal of a name now ignores that condition, so that users can free the space.

**Tests.** `test_full_etcd_gives_enospc_for_a_creation_and_allows_a_removal`, `EtcdClientFaultTest.UpdateAtTheQuotaGivesNoSpaceOnlyIfItHasNotApplied`.
