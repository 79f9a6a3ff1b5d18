# A reader with a capability got `EACCES` after a `chmod`

**Found by** a model that tested ordinary programs. Release 0.3.0 did not have it.

**Symptom.** A job opened its log and ran `chmod 600`. While it stayed open, `cat` and `tar` with `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE` failed. A
sidecar mount likewise refused a member of a supplementary group after `chgrp`.

**Cause.** The [mount's own check](appends-hide-remote-chmod.md) knew only `CAP_FOWNER` and `CAP_CHOWN`, and cannot read a hidden process's groups.

**Fix.** The check follows the kernel's rules for those two capabilities. After this host's own `chmod` or `chown` there is no check, because the kernel
always applies that reply.

**Mistake.** The first version remembered that mode for good. A model that tested it showed that a refused user read the file after another host had widened the mode
and restored it. Any later change now ends the exemption (`test_appends_do_not_hide_the_return_to_a_mode_that_this_host_has_set`).

**Cost.** None that is known.

**What stays.** A hidden process after another host's change. The kernel may then have checked the former mode, and the mount cannot know, so it refuses.

**Tests.** `test_capability_overrides_a_mode_that_changed_beside_a_writer`, and `test_hidden_member_reads_a_file_whose_group_changed_beside_a_writer`,
whose `remote` case is an expected failure, as is
`test_capability_of_a_hidden_process_overrides_a_mode_that_another_host_changed_beside_a_writer`.
