#pragma once

#include "metadata/namespace/namespace.h"

namespace sparsefs::metadata {

// Returns the history of a file as users see it: the first entry that was a head is the head. A file that was renamed
// over another before its first commit has no stored entry for its empty head, so this adds one.
Result<std::vector<HistoryEntry>> list_file_revisions(Namespace& directory_tree, InodeId id,
                                                      const CallContext& context);

}  // namespace sparsefs::metadata
