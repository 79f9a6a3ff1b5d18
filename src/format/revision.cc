#include "format/revision.h"

#include "format/byte_codec.h"

namespace sparsefs::format {

Hash compute_revision_id(const Revision& revision) {
  ByteEncoder encoder;
  encoder.write_bytes(as_byte_span("sparsefs revision 1"));
  encoder.write_fixed(revision.size);
  if (revision.root) encoder.write_hash(revision.root->key.id);
  return compute_hash({encoder.get_bytes()});
}

}  // namespace sparsefs::format
