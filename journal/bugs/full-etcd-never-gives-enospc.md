# A full etcd gave EIO in place of ENOSPC

Found by a language model that tested release 0.5.0. A `mkdir` that etcd had refused at its quota was reported as having an unknown outcome.

**Cause.** The client treated every such error like that of etcd's own alarm, which it also gives for an update that it has applied.

**Fix.** The error stays `ENOSPC` if every attempt failed the condition on `sparsefs-epoch-full`. An external etcd still gives `EIO`.

**Tests.** `test_update_that_a_full_etcd_refuses_gives_enospc`, `EtcdClientFaultTest.UpdateAtTheQuotaGivesNoSpaceOnlyIfItHasNotApplied`.
