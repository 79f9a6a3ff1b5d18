#include "fuse/recovery_table.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/state_archive.h"
#include "fuse/local_socket.h"

namespace sparsefs::fuse {
namespace {

// The slots follow it.
struct Header {
  std::array<char, 56> version{};
  uint64_t connection_size = 0;
  std::array<char, 4032> connection{};
};

template <typename T>
ByteSpan view_bytes(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

Status write_header(const File& file, ConnectionState connection) {
  connection.restored_node_ids.clear();  // They have slots.
  const std::string encoded = TRY(save_state(std::move(connection)));
  Header header{.connection_size = encoded.size()};
  kStateVersion.copy(header.version.data(), header.version.size() - 1);
  encoded.copy(header.connection.data(), header.connection.size());
  return file.write_at(0, view_bytes(header));
}

// The ID of a handle is an aligned address, and so never odd.
uint64_t make_backing_key(int32_t backing_id) { return 2 * static_cast<uint64_t>(backing_id) + 1; }

}  // namespace

void RecoveryTable::create_file(ConnectionState connection) {
  MutexLock lock(mutex_);
  check_write(create_memory_file(kFileLabel).and_then([&](File file) {
    file_ = std::move(file);
    return write_header(file_, std::move(connection));
  }));
}

void RecoveryTable::add_directory(uint64_t node_id, uint64_t inode_id) {
  MutexLock lock(mutex_);
  add_slot(node_indexes_, node_id, {node_id, inode_id});
}

void RecoveryTable::add_file(uint64_t node_id, uint64_t inode_id) {
  MutexLock lock(mutex_);
  add_slot(node_indexes_, node_id, {node_id, inode_id | kFileFlag});
}

bool RecoveryTable::has_node(uint64_t node_id) {
  MutexLock lock(mutex_);
  return node_indexes_.contains(node_id);
}

void RecoveryTable::remove_node(uint64_t node_id) {
  MutexLock lock(mutex_);
  remove_slot(node_indexes_, node_id);
}

void RecoveryTable::add_handle(uint64_t handle_id, uint64_t node_id, bool is_writable) {
  MutexLock lock(mutex_);
  add_slot(handle_indexes_, handle_id, {node_id, is_writable ? 0 : kFileFlag});
}

void RecoveryTable::remove_handle(uint64_t handle_id) {
  MutexLock lock(mutex_);
  remove_slot(handle_indexes_, handle_id);
}

void RecoveryTable::add_backing_id(int32_t backing_id) {
  MutexLock lock(mutex_);
  add_slot(handle_indexes_, make_backing_key(backing_id), {static_cast<uint64_t>(backing_id), kBackingIdMark});
}

void RecoveryTable::remove_backing_id(int32_t backing_id) {
  MutexLock lock(mutex_);
  remove_slot(handle_indexes_, make_backing_key(backing_id));
}

void RecoveryTable::mark_discard_log_incomplete() {
  MutexLock lock(mutex_);
  add_slot(node_indexes_, /*key=*/0, {.inode_id = kIncompleteLogMark});  // No node has the ID 0.
}

Result<RecoveryTable::Contents> RecoveryTable::read_contents(const File& file) {
  const std::string bytes = TRY(read_memory_file(file));
  Header header;
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);
  header.version.back() = '\0';
  if (header.version.data() != kStateVersion || header.connection_size > header.connection.size()) {
    return make_error(ErrorCode::kUnsupported, "the recovery table is not of version '{}'", kStateVersion);
  }
  Contents contents{TRY(load_state<ConnectionState>({header.connection.data(), header.connection_size}))};
  for (size_t offset = sizeof header; offset + sizeof(Slot) <= bytes.size(); offset += sizeof(Slot)) {
    Slot slot;
    bytes.copy(reinterpret_cast<char*>(&slot), sizeof slot, offset);
    const bool has_file_flag = (slot.inode_id & kFileFlag) != 0;
    if (slot.inode_id == kIncompleteLogMark) {
      contents.is_discard_log_incomplete = true;
    } else if (slot.inode_id == kUnlockMark) {
      contents.unlocked_owner_ids.insert(slot.node_id);
    } else if (slot.inode_id == kBackingIdMark) {
      contents.backing_ids.insert(static_cast<int32_t>(slot.node_id));
    } else if (slot.inode_id == kCleanNodeMark) {
      contents.clean_node_ids.insert(slot.node_id);
    } else if (const uint64_t inode_id = slot.inode_id & ~kFileFlag; inode_id != 0) {
      (has_file_flag ? contents.files : contents.directories)[slot.node_id] = inode_id;
    } else if (slot.node_id != 0) {
      contents.open_node_ids.insert(slot.node_id);
      if (!has_file_flag) contents.written_node_ids.insert(slot.node_id);
    }
  }
  return contents;
}

Status RecoveryTable::add_clean_nodes(const File& file, const std::set<uint64_t>& node_ids) {
  for (const uint64_t node_id : node_ids) TRY(append_slot(file, {node_id, kCleanNodeMark}));
  return {};
}

Status RecoveryTable::add_unlocked_owner(const File& file, uint64_t owner_id) {
  return append_slot(file, {owner_id, kUnlockMark});
}

Status RecoveryTable::append_slot(const File& file, Slot slot) {
  const auto offset = lseek(file.descriptor(), 0, SEEK_END);
  if (offset < 0) return make_system_error("cannot find the end of the recovery table");
  return file.write_at(offset, view_bytes(slot));
}

void RecoveryTable::add_slot(SlotIndexes& indexes, uint64_t key, Slot slot) {
  if (indexes.contains(key)) return;
  if (free_indexes_.empty()) free_indexes_.push_back(node_indexes_.size() + handle_indexes_.size());
  write_slot(indexes[key] = free_indexes_.back(), slot);
  free_indexes_.pop_back();
}

void RecoveryTable::remove_slot(SlotIndexes& indexes, uint64_t key) {
  if (const auto entry = indexes.extract(key)) write_slot(free_indexes_.emplace_back(entry.mapped()), {});
}

void RecoveryTable::write_slot(size_t index, Slot slot) {
  if (!has_failed_) check_write(file_.write_at(sizeof(Header) + index * sizeof slot, view_bytes(slot)));
}

void RecoveryTable::check_write(const Status& status) {
  if (status) return;
  spdlog::warn("bind mounts will not survive a crash of this process: {}", status.error().message);
  has_failed_ = true;
  std::ignore = ftruncate(file_.descriptor(), 0);
}

}  // namespace sparsefs::fuse
