#include "fuse/backing_file_table.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/handle_table.h"
#include "vfs/data/pages.h"

namespace sparsefs::fuse {
namespace {

// The kernel headers that the build targets predate these.
struct BackingMap {
  int32_t descriptor = -1;
  uint32_t flags = 0;
  uint64_t padding = 0;
};
constexpr uint64_t kBackingOpenCommand = _IOW(229, 1, BackingMap);
constexpr uint64_t kBackingCloseCommand = _IOW(229, 2, uint32_t);
constexpr int kCacheStatCall = 451;
struct CacheStatistics {
  uint64_t cached_count = 0;
  std::array<uint64_t, 4> other_counts{};
};

}  // namespace

Status check_passthrough_permission(int device) {
  int32_t unused_id = INT32_MAX;
  if (ioctl(device, kBackingCloseCommand, &unused_id) == 0 || errno == ENOENT) return {};
  return make_system_error("FUSE passthrough needs CAP_SYS_ADMIN in the initial user namespace");
}

void unregister_backing_file(int device, int32_t backing_id) { ioctl(device, kBackingCloseCommand, &backing_id); }

BackingState BackingFileTable::get_state() {
  MutexLock lock(mutex_);
  return state_;
}

Result<int32_t> BackingFileTable::add_handle(uint64_t handle_id, const vfs::FileHandle& handle,
                                             const std::function<Status()>& refresh_size) {
  const uint64_t node_id = vfs::add_generation(handle.get_node()->get_id(), handle.get_generation());
  const uint64_t size = handle.get_file()->get_state().size;
  MutexLock lock(mutex_);
  state_.handles[handle_id] = {.node_id = node_id};
  BackingState::Node& node = state_.nodes[node_id];
  if (node.handle_count++ == 0) node.initial_size = size;
  while (registering_node_ids_.contains(node_id)) changed_.wait(mutex_);
  if (node.backing_id == 0) {
    registering_node_ids_.insert(node_id);
    mutex_.unlock();
    const Result<int32_t> backing_id = register_file(node_id, refresh_size);
    mutex_.lock();
    registering_node_ids_.erase(node_id);
    changed_.notify_all();
    node.backing_id = TRY(backing_id);
  }
  node.unclaimed_handle_ids.push_back(handle_id);
  return node.backing_id;
}

// Callers outside the mount's PID namespace have no thread ID. Their opens are then interchangeable if the flags agree.
std::optional<uint64_t> BackingFileTable::claim_handle(uint64_t node_id, vfs::ThreadId thread_id, int open_flags) {
  constexpr int kModeFlags = O_ACCMODE | O_APPEND | O_DSYNC | O_DIRECT;
  MutexLock lock(mutex_);
  const auto node = state_.nodes.find(node_id);
  if (node == state_.nodes.end()) return std::nullopt;
  std::vector<uint64_t>& handle_ids = node->second.unclaimed_handle_ids;
  const auto found = std::ranges::find_if(handle_ids, [&](uint64_t id) {
    const auto& handle = static_cast<const vfs::FileHandle&>(*HandleTable::find_handle(id));
    return handle.get_opener().thread_id == thread_id && ((handle.get_open_flags() ^ open_flags) & kModeFlags) == 0;
  });
  if (found == handle_ids.end()) return std::nullopt;
  const uint64_t handle_id = *found;
  handle_ids.erase(found);
  ++state_.handles.at(handle_id).kernel_handle_count;
  return handle_id;
}

bool BackingFileTable::release_handle(uint64_t handle_id) {
  MutexLock lock(mutex_);
  BackingState::Handle& handle = state_.handles.at(handle_id);
  if (--handle.kernel_handle_count > 0) return false;
  const auto node = state_.nodes.find(handle.node_id);
  state_.handles.erase(handle_id);
  std::erase(node->second.unclaimed_handle_ids, handle_id);
  if (--node->second.handle_count > 0) return true;
  if (const int32_t backing_id = node->second.backing_id; backing_id != 0) {
    unregister_backing_file(outer_device_, backing_id);
    recovery_table_.remove_backing_id(backing_id);
  }
  state_.nodes.erase(node);
  return true;
}

std::optional<uint64_t> BackingFileTable::find_initial_size(uint64_t node_id) {
  MutexLock lock(mutex_);
  const auto node = state_.nodes.find(node_id);
  return node == state_.nodes.end() ? std::nullopt : std::optional(node->second.initial_size);
}

// If the size changes between the request and the application of its reply, the kernel ignores that reply.
Result<uint64_t> BackingFileTable::get_reply_size(uint64_t node_id, vfs::ThreadId thread_id) {
  constexpr Duration kMaxDelay{100};
  {
    MutexLock lock(mutex_);
    // Each applied reply would make the kernel ignore that of the resize.
    for (const Deadline deadline = make_deadline(kMaxDelay); resizes_.contains(node_id);) {
      if (const Resize& resize = resizes_.at(node_id); resize.thread_id == thread_id) return resize.size;
      if (SteadyClock::now() >= deadline) break;
      changed_.wait_until(mutex_, deadline);
    }
  }
  return read_size(node_id, AT_STATX_DONT_SYNC);
}

void BackingFileTable::record_outer_pages(uint64_t node_id) {
  MutexLock lock(mutex_);
  state_.nodes.at(node_id).has_outer_pages = true;
  may_have_outer_pages_ = true;
}

bool BackingFileTable::may_have_outer_pages(uint64_t node_id) {
  if (!may_have_outer_pages_) return false;
  MutexLock lock(mutex_);
  const auto node = state_.nodes.find(node_id);
  if (node != state_.nodes.end() && node->second.has_outer_pages) return true;
  may_have_outer_pages_ =
      std::ranges::any_of(state_.nodes, [](const auto& entry) { return entry.second.has_outer_pages; });
  return false;
}

// The kernel ignores a reply that an invalidation or another reply has overtaken.
Status BackingFileTable::set_size(vfs::KernelInodeId id, uint64_t size) {
  constexpr int kMaxAttemptCount = 256;
  {
    MutexLock lock(mutex_);
    if (!state_.nodes.contains(id)) return {};
    resizes_[id] = {static_cast<vfs::ThreadId>(syscall(SYS_gettid)), size};
  }
  Result<uint64_t> kernel_size = read_size(id, AT_STATX_DONT_SYNC);
  for (int count = 0; count < kMaxAttemptCount && kernel_size.value_or(size) != size; ++count) {
    kernel_size =
        read_size(id, AT_STATX_FORCE_SYNC).and_then([&](uint64_t) { return read_size(id, AT_STATX_DONT_SYNC); });
  }
  MutexLock lock(mutex_);
  resizes_.erase(id);
  changed_.notify_all();
  if (!state_.nodes.contains(id) || TRY(kernel_size) == size) return {};
  return make_error(ErrorCode::kIo, "the backing file of node {} keeps the size {}, not {}", id, *kernel_size, size);
}

Status BackingFileTable::write_pages(vfs::KernelInodeId id, uint64_t offset, ByteSpan bytes) {
  return TRY(open_file(id, O_WRONLY)).write_at(offset, bytes);
}

// The mount records a failed writeback itself, so the results of these calls do not matter.
Status BackingFileTable::write_back_pages(vfs::KernelInodeId id, ByteRange range) {
  constexpr uint64_t kMaxReadLength = kGiB;
  const File file = TRY(open_file(id, O_RDONLY | O_DIRECT));
  const auto offset = static_cast<off_t>(range.offset);
  if (!has_early_writeback_end_) {
    sync_file_range(file.descriptor(), offset, static_cast<off_t>(range.length),
                    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  } else if (range.length <= kMaxReadLength) {
    // An O_DIRECT read waits for the mount's replies to the writeback of its range. Without a buffer it sends no
    // request.
    syscall(SYS_pread64, file.descriptor(), nullptr, range.length, offset);
  } else {
    fdatasync(file.descriptor());
  }
  return {};
}

// FUSE_NOTIFY_RETRIEVE would also return a page whose read is running or has failed. The mount refuses a page read of
// this file, so the count only saves that request.
bool BackingFileTable::try_read_pages(const File& file, uint64_t offset, MutableByteSpan output) {
  const std::array<uint64_t, 2> range{offset, output.size()};
  CacheStatistics statistics;
  if (syscall(kCacheStatCall, file.descriptor(), range.data(), &statistics, 0) != 0) return false;
  const uint64_t length = vfs::round_up_to_page(offset + output.size()) - vfs::round_down_to_page(offset);
  return statistics.cached_count * getpagesize() >= length && file.read_at(offset, output);
}

Result<File> BackingFileTable::open_file(uint64_t node_id, int flags) const {
  File file(openat(root_.descriptor(), std::to_string(node_id).c_str(), flags | O_CLOEXEC));
  if (file.descriptor() >= 0) return file;
  return make_error(ErrorCode::kIo, "cannot open the backing file of node {}: {}", node_id,
                    std::generic_category().message(errno));
}

Result<uint64_t> BackingFileTable::read_size(uint64_t node_id, int flags) const {
  struct statx attributes{};
  if (statx(root_.descriptor(), std::to_string(node_id).c_str(), flags, STATX_SIZE, &attributes) == 0) {
    return attributes.stx_size;
  }
  return make_error(ErrorCode::kIo, "cannot read the size of the backing file of node {}: {}", node_id,
                    std::generic_category().message(errno));
}

// The kernel may still have the inode of an earlier open, with its pages and its size.
Result<int32_t> BackingFileTable::register_file(uint64_t node_id, const std::function<Status()>& refresh_size) const {
  const File file = TRY(open_file(node_id, O_PATH));
  TRY(refresh_size());
  const BackingMap map{.descriptor = file.descriptor()};
  const int backing_id = ioctl(outer_device_, kBackingOpenCommand, &map);
  if (backing_id <= 0) {
    return make_error(ErrorCode::kIo, "cannot register the backing file of node {}: {}", node_id,
                      std::generic_category().message(errno));
  }
  recovery_table_.add_backing_id(backing_id);
  return backing_id;
}

}  // namespace sparsefs::fuse
