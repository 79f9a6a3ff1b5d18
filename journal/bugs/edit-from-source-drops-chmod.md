# An edit compared attributes with the wrong base (fixed)

**Found by** a language model that tested release 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| In `edit(model, source=private)`, a `chmod 600` of the copy was dropped, so private bytes were published | The copy began with the source's mode, and only differences from that are published | The copy of an existing file begins with that file's attributes |
| An edit that set one extended attribute erased one that another host had set | It replaced all of them | It applies only those that differ from its base |

**Cost.** An edit from a source also clones its target as that base.

**Tests.** `test_edit_from_a_source_publishes_a_change_to_the_attributes_of_that_source` and `test_edit_keeps_the_extended_attributes_that_it_has_not_changed`.
