#include "vfs/reserve_file.h"

#include <fcntl.h>

#include <array>

namespace sparsefs::vfs {
namespace {

struct Slot {
  uint64_t key = 0;  // 0 if the slot is free.
  std::array<char, ReserveFile::kMaxLineLength + 1> line{};
};
static_assert(sizeof(Slot) == 1024);

}  // namespace

std::vector<std::string> ReserveFile::load_lines() {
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
    if (slot.key == 0) {
      free_indexes_.push_back(index);
    } else {
      slot_indexes_[slot.key] = index;
      lines.emplace_back(slot.line.data());
    }
  }
  return lines;
}

Status ReserveFile::put_line(uint64_t key, std::string_view line) {
  if (line.size() > kMaxLineLength)
    return make_error(ErrorCode::kTooLarge, "{} has no slot for {} bytes", path_.string(), line.size());
  if (!slot_indexes_.contains(key)) {
    if (free_indexes_.empty()) return make_error(ErrorCode::kNoSpace, "{} has no free slot", path_.string());
    slot_indexes_[key] = free_indexes_.back();
    free_indexes_.pop_back();
  }
  return write_slot(slot_indexes_.at(key), key, line);
}

// A line that stays gives one needless error after a restart.
void ReserveFile::erase_line(uint64_t key) {
  if (const auto entry = slot_indexes_.extract(key))
    std::ignore = write_slot(free_indexes_.emplace_back(entry.mapped()), /*key=*/0, "");
}

void ReserveFile::erase_all_lines() {
  while (!slot_indexes_.empty()) erase_line(slot_indexes_.begin()->first);
}

Status ReserveFile::write_slot(size_t index, uint64_t key, std::string_view line) {
  Slot slot{.key = key};
  line.copy(slot.line.data(), kMaxLineLength);
  return file_.write_at(index * sizeof slot, {reinterpret_cast<const uint8_t*>(&slot), sizeof slot});
}

}  // namespace sparsefs::vfs
