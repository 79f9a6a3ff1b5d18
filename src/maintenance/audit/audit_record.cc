#include "maintenance/audit/audit_record.h"

#include <algorithm>
#include <numeric>

#include "format/byte_codec.h"
#include "metadata/keys.h"

namespace sparsefs::maintenance {
namespace {

constexpr uint8_t kRecordVersion = 1;
constexpr uint64_t kMinFormatVersion = 3;

}  // namespace

bool AuditRecord::holds_for(const StoreContinuity& current) const {
  const std::vector<uint64_t>& tokens = current.node_tokens;
  if (current.etcd_token != continuity.etcd_token || current.placement_version != continuity.placement_version ||
      tokens.size() != continuity.node_tokens.size() || std::ranges::contains(tokens, uint64_t{0})) {
    return false;
  }
  const int restart_count = std::inner_product(tokens.begin(), tokens.end(), continuity.node_tokens.begin(), 0,
                                               std::plus(), std::not_equal_to());
  return restart_count <= (tolerates_one_restart ? 1 : 0);
}

std::string encode_audit_record(const AuditRecord& record) {
  format::ByteEncoder encoder;
  encoder.write_fixed(kRecordVersion);
  encoder.write_varint(record.continuity.etcd_token);
  encoder.write_varint(record.continuity.placement_version);
  encoder.write_varint(record.continuity.node_tokens.size());
  for (const uint64_t token : record.continuity.node_tokens) encoder.write_varint(token);
  encoder.write_varint(record.sequence);
  encoder.write_varint(record.is_conclusive);
  encoder.write_varint(record.tolerates_one_restart);
  return std::string(as_string_view(encoder.get_bytes()));
}

std::optional<AuditRecord> decode_audit_record(std::string_view value) {
  format::ByteDecoder decoder(as_byte_span(value));
  if (decoder.read_fixed<uint8_t>() != kRecordVersion) return std::nullopt;
  AuditRecord record{{decoder.read_varint(), decoder.read_varint()}};
  record.continuity.node_tokens.resize(decoder.read_varint(decoder.get_remaining_size()));
  for (uint64_t& token : record.continuity.node_tokens) token = decoder.read_varint();
  record.sequence = decoder.read_varint();
  record.is_conclusive = decoder.read_varint(1) == 1;
  record.tolerates_one_restart = decoder.read_varint(1) == 1;
  if (!decoder.is_valid()) return std::nullopt;
  return record;
}

Result<std::optional<AuditRecord>> read_audit_record(etcd::KeyValueStore& etcd, const StoreContinuity& current,
                                                     const CallContext& context) {
  const std::optional<etcd::KeyValue> entry = TRY(etcd.get(metadata::keys::kChunkAudit, context));
  std::optional<AuditRecord> record = entry ? decode_audit_record(entry->value) : std::nullopt;
  if (!record || !record->holds_for(current)) return std::nullopt;
  const Status status = etcd.check_sequence(record->sequence, context);
  if (has_error_code(status, ErrorCode::kConflict)) return std::nullopt;
  TRY(status);
  return record;
}

Status write_audit_record(etcd::KeyValueStore& etcd, const AuditRecord& record, const CallContext& context) {
  if (etcd.get_format_version() < kMinFormatVersion) return {};
  TRY(etcd.execute({.on_success = {etcd::Put{metadata::keys::kChunkAudit, encode_audit_record(record)}}}, context));
  return {};
}

}  // namespace sparsefs::maintenance
