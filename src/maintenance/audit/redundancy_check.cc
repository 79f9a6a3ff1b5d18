#include "maintenance/audit/redundancy_check.h"

#include "maintenance/audit/audit_record.h"

namespace sparsefs::maintenance {
namespace {

// A chunk is lost if it is absent, or if `scan` found it incomplete and it still is: the scan is older than the roots
// that the audit reads, so a slow put may have been completed and committed in between.
LostChunkFinder make_lost_chunk_finder(const store::RedundancyScanReport& scan, const ChunkLookups& lookups) {
  std::set<format::ChunkRef> incomplete_chunks(scan.incomplete_chunks.begin(), scan.incomplete_chunks.end());
  return [lookups, incomplete_chunks = std::move(incomplete_chunks)](
             const std::vector<format::ChunkRef>& chunks) -> Result<std::vector<format::ChunkRef>> {
    std::vector<format::ChunkRef> lost_chunks = TRY(lookups.find_absent_chunks(chunks));
    std::vector<format::ChunkRef> suspect_chunks;
    std::ranges::copy_if(chunks, std::back_inserter(suspect_chunks),
                         [&](const format::ChunkRef& chunk) { return incomplete_chunks.contains(chunk); });
    std::ranges::copy(TRY(lookups.find_unreadable_chunks(suspect_chunks)), std::back_inserter(lost_chunks));
    std::ranges::sort(lost_chunks);
    return lost_chunks;
  };
}

}  // namespace

Result<std::string> explain_redundancy_scan(const store::RedundancyScanReport& scan, uint64_t etcd_token,
                                            etcd::KeyValueStore& etcd, store::ChunkStore& store,
                                            const ChunkLookups& lookups, const ContextFactory& contexts) {
  if (scan.degraded_chunk_count > 0) {
    return std::format("At least {} chunks lack full redundancy. Take no store node down until repair has restored it.",
                       scan.degraded_chunk_count);
  }
  if (scan.low_parity_chunk_count > 0) {
    return std::format(
        "At least {} chunks have fewer parity fragments than store.parity_fragments. Repair converts them once "
        "maintenance has that setting, and every store and maintenance node runs release 0.4.0 or later. Until then, "
        "erase no store disk, and stop a store node only to upgrade it, one at a time.",
        scan.low_parity_chunk_count);
  }
  if (scan.rack_dependent_chunk_count > 0) {
    return std::format(
        "At least {} chunks would not survive the loss of a rack. Take no rack down until repair has moved them.",
        scan.rack_dependent_chunk_count);
  }
  const StoreContinuity continuity{etcd_token, scan.placement_version, scan.continuity_tokens};
  const bool uses_record = scan.fragment_count > kSmallStoreFragmentCount;
  std::optional<AuditRecord> previous;
  if (uses_record) previous = TRY(read_audit_record(etcd, continuity, contexts.make_context()));
  if (previous && scan.has_chunks_without_parity && previous->continuity != continuity) previous.reset();

  AuditRecord record = previous.value_or(AuditRecord());
  // While a record holds, a stored chunk has lost one fragment at most. So an incomplete one is not retained.
  if (!record.is_conclusive) {
    const AuditReport audit = TRY(audit_retained_chunks(etcd, store, make_lost_chunk_finder(scan, lookups), contexts));
    if (!audit.loss.empty()) return std::format("Data is lost: {}. `sparsefs fsck` names the files.", audit.loss);
    if (!previous) record.sequence = audit.sequence;
    record.is_conclusive = audit.are_base_pins_whole && audit.min_pinned_upload_id > record.sequence;
  }
  record.continuity = continuity;
  record.tolerates_one_restart = !scan.has_chunks_without_parity;
  if (uses_record && record.sequence != 0 && record != previous) {
    // After a failure, the next call only audits again.
    std::ignore = write_audit_record(etcd, record, contexts.make_context());
  }
  return "";
}

}  // namespace sparsefs::maintenance
