#include "fuse/request_header_table.h"

#include <sys/mman.h>
#include <unistd.h>

#include "fuse/local_socket.h"

namespace sparsefs::fuse {

Result<std::unique_ptr<RequestHeaderTable>> RequestHeaderTable::create() {
  constexpr size_t kEntryCount = 65536;
  constexpr size_t kSize = kEntryCount * sizeof(Entry);
  File file = TRY(create_memory_file("sparsefs-requests"));
  if (ftruncate(file.descriptor(), kSize) != 0) return make_system_error("cannot size the table of request headers");
  void* const address = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.descriptor(), 0);
  if (address == MAP_FAILED) return make_system_error("cannot map the table of request headers");
  return std::unique_ptr<RequestHeaderTable>(
      new RequestHeaderTable(std::move(file), {static_cast<Entry*>(address), kEntryCount}));
}

RequestHeaderTable::~RequestHeaderTable() { munmap(entries_.data(), entries_.size_bytes()); }

RequestHeaderTable::Slot RequestHeaderTable::allocate_slot() {
  const MutexLock lock(mutex_);
  if (free_headers_.empty()) {
    if (used_count_ == entries_.size()) return std::make_shared<fuse_in_header>();
    free_headers_.push_back(&entries_[used_count_++].header);
  }
  fuse_in_header* const header = free_headers_.back();
  free_headers_.pop_back();
  *header = {};  // Allocates the page, so that the first hole of the file follows every slot.
  return {header, [this](fuse_in_header* freed_header) {
            const MutexLock free_lock(mutex_);
            free_headers_.push_back(freed_header);
          }};
}

Result<std::vector<fuse_in_header>> RequestHeaderTable::read_headers(const File& file) {
  const off_t size = lseek(file.descriptor(), 0, SEEK_HOLE);
  if (size < 0) return make_system_error("lseek");
  std::vector<Entry> entries(size / sizeof(Entry));
  TRY(file.read_at(0, {reinterpret_cast<uint8_t*>(entries.data()), entries.size() * sizeof(Entry)}));
  std::vector<fuse_in_header> headers;
  for (const Entry& entry : entries) {
    if (entry.header.unique != 0) headers.push_back(entry.header);
  }
  return headers;
}

}  // namespace sparsefs::fuse
