#pragma once

#include <stop_token>
#include <vector>

#include "base/file.h"

// Copies files and trees within a mount, without moving their data.
namespace sparsefs::cli {

// Copies a tree with its modes, times, policies, hard links and, as far as the caller may, owners. `target` must not
// exist, and appears whole or not at all.
Status clone_tree(const std::filesystem::path& source, const std::filesystem::path& target,
                  const std::stop_token& stop_token);

// Renames a clone of the regular file `source`, with its attributes, to `target`, which may exist.
Status restore_file(const std::filesystem::path& source, const std::filesystem::path& target,
                    const std::stop_token& stop_token);

// The same for a symlink, which is not followed. It replaces a regular file, with its history, only if `may_delete`.
Status restore_symlink(const std::filesystem::path& source, const std::filesystem::path& target, bool may_delete);

// Sets on the directory `target` every policy key that is in effect for `source`, also the inherited ones.
Status copy_effective_policy(const std::filesystem::path& source, const std::filesystem::path& target);

// Creates and returns the missing ancestors of `target`. A snapshot does not record their modes, so only the owner of
// the directory `source` has access. The last gets the policy keys that `source` inherited.
Result<std::vector<std::filesystem::path>> create_parents(const std::filesystem::path& source,
                                                          const std::filesystem::path& target);

// Creates the missing ancestors of `target` as those of the entry `source` are in its snapshot, but with all access for
// their owner. Returns those above the snapshot's directory, which create_parents() creates.
Result<std::vector<std::filesystem::path>> restore_parents(const std::filesystem::path& source,
                                                           const std::filesystem::path& target);

struct RestoreReport {
  uint64_t replaced_count = 0;                     // Entries other than directories, new ones included.
  std::vector<std::filesystem::path> extra_paths;  // In the target and not in the source.
};

// Makes the existing directory `target` a copy of `source`. It first clones every entry that differs, and only then
// renames them over the old ones. Without `deletes_extra_entries`, it keeps what only `target` has, and refuses to
// replace a directory or a regular file by another type, or anything by a directory. It never enters a mount point.
// Only the directories that it creates get the policy of their source.
Result<RestoreReport> restore_tree(const std::filesystem::path& source, const std::filesystem::path& target,
                                   bool deletes_extra_entries, const std::stop_token& stop_token);

}  // namespace sparsefs::cli
