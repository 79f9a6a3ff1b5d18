#include "vfs/data/page_copier.h"

#include "base/metrics.h"
#include "base/thread_start.h"
#include "vfs/data/pages.h"
#include "vfs/inode/page_refresher.h"

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kMinFileSize = 16 * kMiB;
// A copy can wait for a page read of its source, so copies must never fill the kernel's queue of those.
constexpr size_t kMaxRunningCopyCount = 256;

// While it is current, the node's file and pages have the bytes of `inode.head`.
struct NodeVersion {
  static std::optional<NodeVersion> read(InodeTable& inodes, const KernelInodePointer& node) {
    const uint64_t writer_count = node->get_handles().get_total_writer_count();
    const auto is_writable = [](const FileHandle& handle) { return is_open_for_writing(handle.get_open_flags()); };
    if (node->get_handles().has_handle(is_writable) || is_snapshot_kind(node->get_kind())) return std::nullopt;
    std::optional<Inode> inode = inodes.find_inode_of_pages(*node);
    if (!inode) return std::nullopt;
    return NodeVersion{node, *std::move(inode), writer_count};
  }

  bool is_current(InodeTable& inodes) const {
    return node->get_handles().get_total_writer_count() == writer_count && !node->has_unknown_kernel_size() &&
           inodes.get_inode(*node).head.sequence == inode.head.sequence;
  }

  KernelInodePointer node;
  Inode inode;
  uint64_t writer_count = 0;
};

}  // namespace

struct PageCopier::Source {
  NodeVersion previous;
  NodeVersion target;
  File file;  // Keeps the pages after the last mapping has gone.
  RangeSet unchanged;
};

void PageCopier::add_handle(const FileHandle& handle, const Caller& caller) {
  if (environment_.services.kernel_cache.get_backing_cache() == nullptr ||
      is_open_for_writing(handle.get_open_flags()) || handle.get_mode() != HandleMode::kPageCache ||
      handle.get_file()->get_state().size < kMinFileSize) {
    return;
  }
  const KernelInodePointer& node = handle.get_node();
  const InodeState state = inodes_.get_state(*node);
  std::shared_ptr<std::once_flag> source_search;
  {
    const MutexLock lock(mutex_);
    ReadNode& entry = nodes_.try_emplace(node->get_id(), node, state.inode.id, state.last_name).first->second;
    entry.handles.insert(&handle);
    source_search = entry.source_search;
  }
  std::call_once(*source_search, [&] {
    std::shared_ptr<const Source> source = create_source(handle, caller);
    const MutexLock lock(mutex_);
    nodes_.at(node->get_id()).source = std::move(source);
  });
}

void PageCopier::remove_handle(const FileHandle& handle) {
  std::shared_ptr<const Source> source;  // Closing its file can free many pages.
  const MutexLock lock(mutex_);
  const auto entry = nodes_.find(handle.get_node()->get_id());
  if (entry == nodes_.end() || entry->second.handles.erase(&handle) == 0 || !entry->second.handles.empty()) return;
  source = std::move(entry->second.source);
  nodes_.erase(entry);
}

Result<Buffer> PageCopier::read_pages(const FileHandle& handle, ByteRange range, const Caller& caller) {
  static auto& copied_bytes = get_counter("page_cache_copied_bytes", "Bytes read from the pages of an older revision");
  const std::shared_ptr<const Source> source = [&] {
    const MutexLock lock(mutex_);
    const auto entry = nodes_.find(handle.get_node()->get_id());
    return entry == nodes_.end() ? nullptr : entry->second.source;
  }();
  const auto read_file = [&](ByteRange part) { return handle.get_file()->read(part, caller.stop_token); };
  if (!source || !source->unchanged.overlaps(range)) return read_file(range);

  const ByteRange in_file{range.offset, std::min(range.end(), source->target.inode.head.revision.size) - range.offset};
  Buffer bytes = Buffer::allocate(in_file.length);
  const auto get_output = [&](ByteRange part) { return bytes.span().subspan(part.offset - range.offset, part.length); };
  RangeSet copied;
  source->unchanged.visit(in_file, [&](ByteRange part, Covered) {
    if (try_copy_pages(*source, part.offset, get_output(part))) copied.assign(part, {});
  });
  if (copied.empty() || !source->previous.is_current(inodes_)) return read_file(range);
  for (const ByteRange part : copied.find_gaps(in_file)) {
    const Buffer fetched = TRY(read_file(part));
    if (fetched.size() != part.length) return read_file(range);
    std::ranges::copy(fetched.span(), get_output(part).begin());
  }
  if (!source->target.is_current(inodes_)) return read_file(range);
  copied_bytes.Increment(static_cast<double>(copied.byte_count()));
  return bytes;
}

KernelInodePointer PageCopier::find_predecessor(KernelInodeId id) {
  std::vector<KernelInodePointer> candidates;
  {
    const MutexLock lock(mutex_);
    const ReadNode& target = nodes_.at(id);
    for (const auto& [other_id, other] : nodes_) {
      const bool has_same_name = !other.name.name.empty() && other.name == target.name;
      if (other_id != id && (other.inode_id == target.inode_id || has_same_name)) candidates.push_back(other.node);
    }
  }
  const auto get_rank = [](const KernelInodePointer& node) {
    return std::pair(node->get_page_cache().count_cached_bytes(), node->get_id());
  };
  return candidates.empty() ? nullptr : std::ranges::max(candidates, {}, get_rank);
}

std::shared_ptr<const PageCopier::Source> PageCopier::create_source(const FileHandle& handle, const Caller& caller) {
  const KernelInodePointer& node = handle.get_node();
  const KernelInodePointer predecessor = find_predecessor(node->get_id());
  const uint64_t cached_bytes = predecessor ? predecessor->get_page_cache().count_cached_bytes() : 0;
  if (cached_bytes < node->get_page_cache().count_cached_bytes() + kMinFileSize / 2) return nullptr;
  std::optional<NodeVersion> previous = NodeVersion::read(inodes_, predecessor);
  std::optional<NodeVersion> target = NodeVersion::read(inodes_, node);
  if (!previous || !target) return nullptr;
  Result<File> file = environment_.services.kernel_cache.get_backing_cache()->open_pages(predecessor->get_current_id());
  if (!file) return nullptr;
  const auto changed_ranges =
      find_changed_pages(environment_, target->inode, previous->inode.id, previous->inode.head, cached_bytes,
                         environment_.contexts.make_caller_context(caller.stop_token));
  if (!changed_ranges) return nullptr;

  const auto source = std::make_shared<Source>(*std::move(previous), *std::move(target), *std::move(file));
  for (const ByteRange range : predecessor->get_page_cache().list_cached_ranges()) source->unchanged.assign(range, {});
  for (const ByteRange range : *changed_ranges) source->unchanged.erase(range);
  const uint64_t size = source->target.inode.head.revision.size;
  source->unchanged.erase({size, kWholeFile.end() - size});
  if (source->unchanged.empty()) return nullptr;
  handle.get_file()->set_cached_ranges(list_ranges(source->unchanged));
  return source;
}

bool PageCopier::try_copy_pages(const Source& source, uint64_t offset, MutableByteSpan output) {
  const bool is_copied =
      ++running_copy_count_ <= kMaxRunningCopyCount && !is_near_task_limit() &&
      environment_.services.kernel_cache.get_backing_cache()->try_read_pages(source.file, offset, output);
  --running_copy_count_;
  return is_copied;
}

}  // namespace sparsefs::vfs
