#include "fuse/recovery_table.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/struct_codec.h"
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
  const std::string encoded = TRY(encode_struct(std::move(connection)));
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

void RecoveryTable::set_directory(uint64_t node_id, const DirectoryNode& directory) {
  static_assert(std::has_unique_object_representations_v<DirectoryNode>);
  MutexLock lock(mutex_);
  add_slot(node_indexes_, node_id, {node_id, directory.inode_id},
           {reinterpret_cast<const char*>(&directory), sizeof directory});
}

void RecoveryTable::set_file(uint64_t node_id, const FileNode& file) {
  MutexLock lock(mutex_);
  add_slot(node_indexes_, node_id, {node_id, file.inode_id | kFileFlag, file.name.parent}, file.name.name);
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
  Contents contents{TRY(decode_struct<ConnectionState>({header.connection.data(), header.connection_size}))};
  Slot slot;
  for (size_t offset = sizeof header; offset + sizeof(Slot) <= bytes.size(); offset += slot.get_padded_size()) {
    bytes.copy(reinterpret_cast<char*>(&slot), sizeof slot, offset);
    const std::string payload = bytes.substr(offset + sizeof slot, slot.payload_size);
    const bool has_file_flag = (slot.inode_id & kFileFlag) != 0;
    if (slot.inode_id == kIncompleteLogMark) {
      contents.is_discard_log_incomplete = true;
    } else if (slot.inode_id == kUnlockMark) {
      contents.unlocked_owner_ids.insert(slot.node_id);
    } else if (slot.inode_id == kBackingIdMark) {
      contents.backing_ids.insert(static_cast<int32_t>(slot.node_id));
    } else if (slot.inode_id == kCleanNodeMark) {
      contents.clean_node_ids.insert(slot.node_id);
    } else if (const uint64_t inode_id = slot.inode_id & ~kFileFlag; inode_id != 0 && has_file_flag) {
      contents.files[slot.node_id] = {inode_id, {slot.parent_id, payload}};
    } else if (inode_id != 0) {
      payload.copy(reinterpret_cast<char*>(&contents.directories[slot.node_id]), sizeof(DirectoryNode));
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

void RecoveryTable::add_slot(SlotIndexes& indexes, uint64_t key, Slot slot, std::string_view payload) {
  slot.payload_size = payload.size();
  std::string bytes = std::string(reinterpret_cast<const char*>(&slot), sizeof slot).append(payload);
  bytes.resize(slot.get_padded_size());
  const size_t content_hash = std::hash<std::string>()(bytes);
  SlotLocation& location = indexes[key];
  const SlotLocation previous = location;
  const bool has_same_size = previous.size == bytes.size();
  if (has_same_size && previous.content_hash == content_hash) return;
  location = {has_same_size ? previous.offset : allocate_slot(bytes.size()), bytes.size(), content_hash};
  write_slot(location.offset, bytes);
  if (!has_same_size && previous.size != 0) free_slot(previous);  // Last, so that a crash loses no node.
}

void RecoveryTable::remove_slot(SlotIndexes& indexes, uint64_t key) {
  if (const auto entry = indexes.extract(key)) free_slot(entry.mapped());
}

size_t RecoveryTable::allocate_slot(size_t size) {
  std::vector<size_t>& free_offsets = free_offsets_[size];
  if (free_offsets.empty()) {
    for (; end_offset_ % size != 0; end_offset_ += sizeof(Slot)) free_offsets_[sizeof(Slot)].push_back(end_offset_);
    return std::exchange(end_offset_, end_offset_ + size);
  }
  const size_t offset = free_offsets.back();
  free_offsets.pop_back();
  return offset;
}

void RecoveryTable::free_slot(const SlotLocation& location) {
  write_slot(location.offset, std::string(location.size, '\0'));
  free_offsets_[location.size].push_back(location.offset);
}

void RecoveryTable::write_slot(size_t offset, std::string_view bytes) {
  if (!has_failed_) check_write(file_.write_at(sizeof(Header) + offset, as_byte_span(bytes)));
}

void RecoveryTable::check_write(const Status& status) {
  if (status) return;
  spdlog::warn("bind mounts will not survive a crash of this process: {}", status.error().message);
  has_failed_ = true;
  std::ignore = ftruncate(file_.descriptor(), 0);
}

}  // namespace sparsefs::fuse
