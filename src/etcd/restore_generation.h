#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::etcd {

// Absent until the first restore. It is outside the filesystem's prefix, which a restore deletes.
inline constexpr const char* kRestoreGenerationKey = "sparsefs-epoch";

// Every transaction is conditional on the generation that its client knows, so no client acts on a restored cluster
// with sequences from before the restore.
struct RestoreGeneration {
  Sequence sequence_offset = 0;
  bool is_restoring = false;
};

std::string encode_restore_generation(const RestoreGeneration& generation);

}  // namespace sparsefs::etcd
