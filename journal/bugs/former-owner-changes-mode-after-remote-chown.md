# A former owner could change the mode

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Root took over a user's file on one host. On another, that user's `fchmod` on an old descriptor still set 04777.

**Cause.** The kernel does not refresh its cached owner before SETATTR, and the mount checked nothing. The clearing of
set-ID bits had the same mistake: a write stored the cached mode without those bits, and so undid a remote `chmod`.

**Fix.** A change of the mode, the owner, the group or to explicit times is checked against the stored owner, in its
transaction, and gives `EPERM`. Root passes. So does a thread with `CAP_FOWNER` or `CAP_CHOWN` whose user namespace maps the
owner, as `/proc` shows. A writer may still clear set-ID bits, and the mount clears them from the stored mode.

The first fix gave `EPERM` to a writer's truncation just after a remote `chmod`, because the kernel derives the mode
that it sends from its cache. A model that tested it found that. Such a request now only clears the bits.

**Rejected.** A condition on the owner that the mount last sent to the kernel. The kernel drops a reply that an
invalidation has overtaken, so the mount cannot know which owner the kernel checked. The uid alone refuses the root of a
rootless container.

**Cost.** If the mount cannot see a caller in `/proc`, capabilities of a uid other than 0 do not count.

**Tests.** `test_former_owner_cannot_change_attributes`, `test_writer_clears_set_id_bits_and_does_not_restore_an_older_mode`,
`test_root_of_a_user_namespace_acts_for_its_users`.
