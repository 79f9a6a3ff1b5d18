#include "fuse/control_client.h"
#include "fuse/filesystem.h"

namespace sparsefs::fuse {
namespace {

constexpr uint64_t kDotEntryCount = 2;

// A cursor over the pages of a directory. The offset of an entry is its position plus one.
struct DirectoryHandle : Handle {
  std::vector<metadata::DirectoryEntry> page GUARDED_BY(mutex);
  uint64_t page_position GUARDED_BY(mutex) = 0;
  bool is_at_end GUARDED_BY(mutex) = false;
  std::string last_name GUARDED_BY(mutex);
  SteadyClock::time_point fetch_time GUARDED_BY(mutex);
  uint64_t change_count GUARDED_BY(mutex) = 0;
};

Result<std::vector<metadata::DirectoryEntry>> list_revisions(Filesystem& filesystem, const metadata::Inode& inode) {
  std::vector<metadata::DirectoryEntry> entries;
  for (const metadata::HistoryEntry& entry :
       TRY(filesystem.directory_tree.list_history(inode.id, filesystem.make_context()))) {
    entries.push_back({std::to_string(entry.head.sequence), inode});
  }
  return entries;
}

Status fetch_next_page(Filesystem& filesystem, DirectoryHandle& handle) REQUIRES(handle.mutex) {
  const metadata::Inode inode = filesystem.get_cached_inode(*handle.node);
  const KernelInodeKind kind = handle.node->kind;
  handle.page_position += handle.page.size();
  handle.page.clear();
  handle.fetch_time = SteadyClock::now();
  handle.change_count = filesystem.nodes.change_count;
  if (handle.page_position == 0) {
    const metadata::Inode parent{.id = std::max(inode.parent, metadata::kRootInodeId), .mode = S_IFDIR};
    handle.page = {{".", {.id = inode.id, .mode = S_IFDIR}}, {"..", parent}};
  } else if (kind == KernelInodeKind::kControlDirectory || kind == KernelInodeKind::kHistoryDirectory) {
    handle.page = kind == KernelInodeKind::kHistoryDirectory
                      ? TRY(list_revisions(filesystem, inode))
                      : std::vector<metadata::DirectoryEntry>{{std::string(kRevisionsDirectoryName), inode}};
    handle.is_at_end = true;
  } else {
    handle.page = TRY(filesystem.directory_tree.list_directory(inode.id, handle.last_name, filesystem.make_context()));
    handle.is_at_end = handle.page.empty();
    if (!handle.is_at_end) handle.last_name = handle.page.back().name;
    if (kind == KernelInodeKind::kRevisionsDirectory) {
      std::erase_if(handle.page, [](const metadata::DirectoryEntry& entry) { return !S_ISREG(entry.inode.mode); });
      for (metadata::DirectoryEntry& entry : handle.page) entry.inode.mode = S_IFDIR;
    }
  }
  return {};
}

// Returns null at the end of the directory.
Result<const metadata::DirectoryEntry*> seek_entry(Filesystem& filesystem, DirectoryHandle& handle, uint64_t position)
    REQUIRES(handle.mutex) {
  if (position == 0 || position < handle.page_position) {
    handle.page.clear();
    handle.page_position = 0;
    handle.is_at_end = false;
    handle.last_name.clear();
  }
  while (position >= handle.page_position + handle.page.size()) {
    if (handle.is_at_end) return nullptr;
    TRY(fetch_next_page(filesystem, handle));
  }
  return &handle.page[position - handle.page_position];
}

// An entry with node ID 0 is only a name; the kernel looks it up when it needs more.
fuse_entry_param describe_entry(Filesystem& filesystem, DirectoryHandle& handle, const metadata::DirectoryEntry& entry,
                                bool counts_as_lookup) REQUIRES(handle.mutex) {
  InodeTable& nodes = filesystem.nodes;
  if (counts_as_lookup && handle.node->kind == KernelInodeKind::kInode &&
      SteadyClock::now() - handle.fetch_time < kCacheTimeout) {
    MutexLock lock(nodes.mutex);
    if (handle.change_count == nodes.change_count) {
      return make_entry(nodes, *nodes.bind_name({handle.node->inode.id, entry.name}, entry.inode, handle.fetch_time));
    }
  }
  fuse_entry_param result{};
  result.attr.st_ino = entry.inode.id;
  result.attr.st_mode = entry.inode.mode;
  return result;
}

template <bool kWithAttributes>
Result<std::vector<char>> encode_entries(Filesystem& filesystem, fuse_req_t request, DirectoryHandle& handle,
                                         size_t size, off_t offset) {
  std::vector<char> reply(size);
  size_t length = 0;
  const auto append = [&](const char* name, const fuse_entry_param& entry, size_t capacity, off_t next_offset) {
    char* output = capacity == 0 ? nullptr : &reply[length];
    return kWithAttributes ? fuse_add_direntry_plus(request, output, capacity, name, &entry, next_offset)
                           : fuse_add_direntry(request, output, capacity, name, &entry.attr, next_offset);
  };
  MutexLock lock(handle.mutex);
  for (auto position = static_cast<uint64_t>(offset);; ++position) {
    // A reply stays within one page. The kernel may use only part of it, and asks for the rest again.
    if (length > 0 && position >= handle.page_position + handle.page.size()) break;
    const metadata::DirectoryEntry* entry = TRY(seek_entry(filesystem, handle, position));
    if (entry == nullptr || append(entry->name.c_str(), {}, 0, 0) > size - length) break;
    const auto description = describe_entry(filesystem, handle, *entry, kWithAttributes && position >= kDotEntryCount);
    length += append(entry->name.c_str(), description, size - length, static_cast<off_t>(position + 1));
  }
  reply.resize(length);
  return reply;
}

template <bool kWithAttributes>
Status handle_readdir(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, size_t size, off_t offset,
                      fuse_file_info* info) {
  const auto reply =
      TRY(encode_entries<kWithAttributes>(filesystem, request, get_handle<DirectoryHandle>(info), size, offset));
  fuse_reply_buf(request, reply.data(), reply.size());
  return {};
}

Status handle_opendir(Filesystem& filesystem, fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  filesystem.handles.create_handle<DirectoryHandle>(info)->node = filesystem.get_node(node_id);
  if (fuse_reply_open(request, info) != 0) filesystem.handles.take_handle(info);
  return {};
}

Status handle_releasedir(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
  filesystem.handles.take_handle(info);
  return reply_success(request);
}

// Every change of a directory is durable when its call returns.
Status handle_fsyncdir(Filesystem&, fuse_req_t request, fuse_ino_t, int, fuse_file_info*) {
  return reply_success(request);
}

}  // namespace

void register_directory_handlers(fuse_lowlevel_ops& operations) {
  operations.opendir = dispatch<handle_opendir>;
  operations.readdir = dispatch<handle_readdir<false>>;
  operations.readdirplus = dispatch<handle_readdir<true>>;
  operations.releasedir = dispatch<handle_releasedir>;
  operations.fsyncdir = dispatch<handle_fsyncdir>;
}

}  // namespace sparsefs::fuse
