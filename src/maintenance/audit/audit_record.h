#pragma once

#include "etcd/key_value_store.h"

// When the result of an audit of the retained chunks still holds (journal/vanished-chunks.md).
namespace sparsefs::maintenance {

// While all of this stays equal, no retained or pinned chunk can lose its last fragment.
struct StoreContinuity {
  uint64_t etcd_token = 0;  // Changes when etcd may have returned to an older state, other than by a restore.
  uint64_t placement_version = 0;
  std::vector<uint64_t> node_tokens;  // The NodeStatus::continuity_token of each serving node.

  bool operator==(const StoreContinuity&) const = default;
};

struct AuditRecord {
  StoreContinuity continuity;
  etcd::Sequence sequence = 0;  // No chunk has vanished since this sequence.
  // No revision lacks a chunk. False while an upload from before `sequence`, or a damaged base, may still be committed.
  bool is_conclusive = false;
  // Every chunk has parity, so a redundancy scan reports whatever one node loses as degraded.
  bool tolerates_one_restart = false;

  bool holds_for(const StoreContinuity& current) const;
  bool operator==(const AuditRecord&) const = default;
};

std::string encode_audit_record(const AuditRecord& record);
// Returns nothing if `value` is malformed or has another version.
std::optional<AuditRecord> decode_audit_record(std::string_view value);

// Returns nothing unless etcd has a record that holds for `current`, and is from after the last restore.
Result<std::optional<AuditRecord>> read_audit_record(etcd::KeyValueStore& etcd, const StoreContinuity& current,
                                                     const CallContext& context);
// Does nothing before format version 3.
Status write_audit_record(etcd::KeyValueStore& etcd, const AuditRecord& record, const CallContext& context);

}  // namespace sparsefs::maintenance
