#include "vfs/names/listed_entries.h"

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kMaxTotalBytes = 32 * kMiB;

std::atomic<uint64_t> total_bytes = 0;

}  // namespace

ListedEntries::ListedEntries() : memory_(total_bytes, kMaxTotalBytes) {}

void ListedEntries::add_entry(uint64_t index, Entry entry) {
  if (index != entries_.size()) return;
  byte_count_ += sizeof entry + entry.name.size();
  entries_.push_back(std::move(entry));
  if (!memory_.try_reserve(byte_count_) || byte_count_ > kMaxTotalBytes) clear();
}

void ListedEntries::clear() {
  entries_.clear();
  byte_count_ = 0;
  memory_.release();
}

}  // namespace sparsefs::vfs
