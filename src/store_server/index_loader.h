#pragma once

#include "base/extent_allocator.h"
#include "base/file.h"
#include "base/thread_pool.h"
#include "store_server/fragment_index.h"
#include "store_server/index_entry.h"

namespace sparsefs::store_server {

// The space that the accepted entries of an index file occupy.
struct LoadedSpace {
  struct DataFile {
    std::vector<ByteRange> gaps;  // Between records, in order.
    uint64_t end = 0;             // The offset after the last record.
    uint64_t used_bytes = 0;
    uint64_t record_count = 0;
  };

  std::array<DataFile, kDataFileCount> data_files;
  ExtentAllocator slot_allocator;        // In which `rejected_slots` are free.
  std::vector<uint32_t> rejected_slots;  // The caller must clear them durably before it reuses any space.
};

// Fills the empty `index` from `index_file`. Rejects an entry that repeats a fragment ID, or whose record overlaps an
// earlier one or is not within `data_file_sizes`.
Result<LoadedSpace> load_index(const File& index_file, const std::array<uint64_t, kDataFileCount>& data_file_sizes,
                               ThreadPool& pool, FragmentIndex& index);

}  // namespace sparsefs::store_server
