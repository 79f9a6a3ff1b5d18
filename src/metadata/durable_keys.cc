#include "metadata/durable_keys.h"

#include "base/checksum.h"
#include "base/context_factory.h"
#include "etcd/log_record.h"
#include "format/byte_codec.h"
#include "metadata/backup/backup.h"

namespace sparsefs::metadata {

Status scan_durable_prefixes(etcd::KeyValueStore& etcd, etcd::Sequence sequence,
                             const std::function<Status(const etcd::KeyValue&)>& visitor, const CallContext& context) {
  CHECK(sequence != 0);
  const ContextFactory contexts(context);
  for (const char* prefix : etcd::kDurablePrefixes) TRY(etcd.scan(prefix, sequence, visitor, contexts.make_context()));
  return {};
}

size_t KeyDigest::get_bucket_index(std::string_view key) { return compute_crc32c(as_byte_span(key)) % kBucketCount; }

Status KeyDigest::add_key(const etcd::KeyValue& key) {
  if (!etcd::is_durable_key(key.key)) return {};
  format::ByteEncoder encoder;
  encoder.write_string(key.key);
  encoder.write_string(TRY(get_portable_value(key)));
  const Hash hash = compute_hash({encoder.get_bytes()});
  sums_[get_bucket_index(key.key)] += format::ByteDecoder(hash.bytes).read_fixed<uint64_t>();
  return {};
}

std::optional<size_t> KeyDigest::find_difference(const KeyDigest& other) const {
  const size_t index = std::ranges::mismatch(sums_, other.sums_).in1 - sums_.begin();
  return index == kBucketCount ? std::nullopt : std::optional(index);
}

}  // namespace sparsefs::metadata
