#pragma once

#include "etcd/key_value_store.h"

namespace sparsefs::etcd {

// Absent in a cluster of format version 1 that was never restored. It is outside the filesystem's prefix, which a
// restore deletes.
inline constexpr const char* kRestoreGenerationKey = "sparsefs-epoch";

// Every transaction is conditional on the generation that its client knows, so no client acts on a restored cluster
// with sequences from before the restore. A client follows only a restore or a rise of the format version, so it never
// mistakes an emptied or a new etcd cluster for its own.
struct RestoreGeneration {
  Sequence sequence_offset = 0;
  bool is_restoring = false;
  uint64_t min_format_version = 1;  // Every request of a client that supports less fails.
  std::string random_id;            // Distinguishes two filesystems, and two restores of one backup.

  // A client that knows a generation without an identity follows any other.
  bool has_identity() const { return sequence_offset != 0 || !random_id.empty(); }
  bool may_follow(const RestoreGeneration& previous) const {
    if (sequence_offset != previous.sequence_offset) return sequence_offset > previous.sequence_offset;
    return random_id == previous.random_id || previous.random_id.empty();
  }
};

std::string encode_restore_generation(const RestoreGeneration& generation);
// An empty `value` stands for the absent key.
Result<RestoreGeneration> decode_restore_generation(std::string_view value);
Result<RestoreGeneration> read_restore_generation(KeyValueStore& etcd, const CallContext& context);
// Returns a digest, never 0, of the identity of the current generation. Two generations can issue the same sequence.
Result<uint32_t> read_generation_tag(KeyValueStore& etcd, const CallContext& context);
// Fails with kUnsupported if `version` exceeds kSupportedFormatVersion.
Status check_format_version(uint64_t version);

}  // namespace sparsefs::etcd
