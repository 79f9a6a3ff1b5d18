#include "vfs/flush/discard_log_reserve.h"

#include <fcntl.h>

#include <array>

namespace sparsefs::vfs {
namespace {

struct Slot {
  metadata::InodeId inode_id = 0;  // 0 if the slot is free.
  std::array<char, DiscardLogReserve::kMaxLineLength + 1> line{};
};
static_assert(sizeof(Slot) == 1024);

}  // namespace

std::vector<std::string> DiscardLogReserve::load_lines() {
  std::vector<std::string> lines;
  slot_indexes_.clear();
  free_indexes_.clear();
  if (path_.empty()) return lines;
  file_ = File::open(path_, O_RDWR | O_CREAT).value_or(File());
  // After a failure, put_line() needs free space.
  std::ignore = fallocate(file_.descriptor(), 0, 0, kSlotCount * sizeof(Slot));
  std::string bytes = read_file(path_).value_or("");
  bytes.resize(kSlotCount * sizeof(Slot));
  for (size_t index = kSlotCount; index-- > 0;) {
    Slot slot;
    bytes.copy(reinterpret_cast<char*>(&slot), sizeof slot, index * sizeof slot);
    slot.line.back() = '\0';
    if (slot.inode_id == 0) {
      free_indexes_.push_back(index);
    } else {
      slot_indexes_[slot.inode_id] = index;
      lines.emplace_back(slot.line.data());
    }
  }
  return lines;
}

Status DiscardLogReserve::put_line(metadata::InodeId inode_id, std::string_view line) {
  CHECK(line.size() <= kMaxLineLength);
  if (!slot_indexes_.contains(inode_id)) {
    if (free_indexes_.empty()) return make_error(ErrorCode::kNoSpace, "{} has no free slot", path_.string());
    slot_indexes_[inode_id] = free_indexes_.back();
    free_indexes_.pop_back();
  }
  return write_slot(slot_indexes_.at(inode_id), inode_id, line);
}

// A line that stays gives one needless error after a restart.
void DiscardLogReserve::erase_line(metadata::InodeId inode_id) {
  if (const auto entry = slot_indexes_.extract(inode_id))
    std::ignore = write_slot(free_indexes_.emplace_back(entry.mapped()), /*inode_id=*/0, "");
}

void DiscardLogReserve::erase_all_lines() {
  while (!slot_indexes_.empty()) erase_line(slot_indexes_.begin()->first);
}

Status DiscardLogReserve::write_slot(size_t index, metadata::InodeId inode_id, std::string_view line) {
  Slot slot{.inode_id = inode_id};
  line.copy(slot.line.data(), kMaxLineLength);
  return file_.write_at(index * sizeof slot, {reinterpret_cast<const uint8_t*>(&slot), sizeof slot});
}

}  // namespace sparsefs::vfs
