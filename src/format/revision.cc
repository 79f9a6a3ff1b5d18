#include "format/revision.h"

#include "format/byte_codec.h"

namespace sparsefs::format {

ContentId compute_content_id(const Extent& extent) {
  if (extent.has_origin()) return extent.origin;
  const auto& [plain_length, small_slot_units, large_slot_units, large_slot_bitmap] = extent.chunk.encoding;
  ByteEncoder encoder;
  encoder.write_hash(extent.chunk.key.id);
  encoder.write_fixed(plain_length);
  encoder.write_fixed(small_slot_units);
  encoder.write_fixed(large_slot_units);
  encoder.write_fixed(large_slot_bitmap);
  encoder.write_fixed<uint64_t>(extent.range.offset - extent.chunk_offset);
  ContentId id;
  std::copy_n(compute_hash({as_byte_span("sparsefs content 1"), encoder.get_bytes()}).bytes.begin(), id.size(),
              id.begin());
  return id;
}

Hash compute_revision_id(const Revision& revision) {
  ByteEncoder encoder;
  encoder.write_bytes(as_byte_span("sparsefs revision 1"));
  encoder.write_fixed(revision.size);
  if (revision.root) encoder.write_hash(revision.root->key.id);
  return compute_hash({encoder.get_bytes()});
}

}  // namespace sparsefs::format
