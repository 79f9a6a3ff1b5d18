# The barrier's alias opened any open file

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** An inotify watch on the mount's root showed the secret prefix of the barrier's aliases. With it, a user read and
wrote other users' open files in directories of mode 0700.

**Cause.** The prefix was the only guard, and the helper's `setxattr` publishes the name as an event.

**Fix.** An alias resolves only for a thread of the helper. The kernel caches no name, so every other caller's use of the
alias reaches the mount, which treats it as an ordinary name.

**Cost.** One system call for each lookup of an alias.

**Test.** `test_barrier_alias_resolves_only_for_the_helper`.
