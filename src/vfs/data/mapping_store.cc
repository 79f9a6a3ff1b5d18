#include "vfs/data/mapping_store.h"

namespace sparsefs::vfs {

// This write pins its pages too, so it is complete only once the mapping shows the bytes.
Status store_to_mapping(ThreadId thread_id, uint64_t address, ByteSpan bytes) {
  constexpr int kMaxAttemptCount = 100;
  std::vector<uint8_t> stored_bytes;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    TRY(procfs::write_memory(thread_id, address, bytes));
    stored_bytes.resize(bytes.size());
    TRY(procfs::read_memory(thread_id, address, stored_bytes));
    const size_t equal_length = std::ranges::mismatch(bytes, stored_bytes).in1 - bytes.begin();
    address += equal_length;
    bytes = bytes.subspan(equal_length);
    if (bytes.empty()) return {};
  }
  return make_error(ErrorCode::kIo, "the page at {:#x} of thread {} was dropped in each of {} attempts", address,
                    thread_id, kMaxAttemptCount);
}

}  // namespace sparsefs::vfs
