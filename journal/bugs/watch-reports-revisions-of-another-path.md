# A watch reports the revisions of another path

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** A file was saved several times by rename, and then moved into a watched directory. The watch reported each earlier revision as a commit of the new path.

**Cause.** A file brings its history along, and a link in that history did not say where its file had been replaced.

**Fix.** A link has the hash of that entry, and a watch leaves out the links of other entries, and those from before the directory had its path. The field is only a hint, so it needs no format version.

**Still open.** Links that release 0.5.0 wrote, or rewrote in a rename or a trim, have no hash, and neither have the copies that a directory edit makes. A watch that has to read the history still reports those.

**Test.** `test_moved_file_brings_no_revisions_of_its_former_path`.
