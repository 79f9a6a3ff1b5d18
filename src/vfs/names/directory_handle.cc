#include "vfs/names/directory_handle.h"

#include "metadata/log_keys.h"
#include "vfs/names/replaced_directory.h"

namespace sparsefs::vfs {
namespace {

constexpr uint64_t kDotEntryCount = 2;
// For the pages of all handles. Beyond it, each reply reads its page again.
constexpr uint64_t kMaxTotalPageBytes = 64 * kMiB;
constexpr uint64_t kMapNodeSize = 128;

std::atomic<uint64_t> total_page_bytes = 0;

uint64_t estimate_memory(const std::vector<metadata::DirectoryEntry>& page) {
  uint64_t byte_count = page.capacity() * sizeof(metadata::DirectoryEntry);
  for (const auto& [name, inode] : page) {
    byte_count += name.size() + inode.symlink_target.size();
    for (const auto& [key, value] : inode.extended_attributes) byte_count += kMapNodeSize + key.size() + value.size();
  }
  return byte_count;
}

// The kernel counts no lookup for such an entry.
InodeDescription describe_type(InodeId inode_id, uint32_t mode) {
  InodeDescription description;
  description.attributes.st_ino = inode_id;
  description.attributes.st_mode = mode;
  return description;
}

}  // namespace

DirectoryHandle::DirectoryHandle(const Environment& environment, InodeTable& inodes, HistoryView& history,
                                 KernelInodePointer node)
    : Handle(std::move(node)),
      options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      inodes_(inodes),
      history_(history),
      inode_(inodes.get_inode(*get_node())),
      page_memory_(total_page_bytes, kMaxTotalPageBytes) {}

Status DirectoryHandle::list_entries(uint64_t first_index, DirectoryOutput& output, const Caller& caller) {
  MutexLock lock(mutex_);
  if (first_index == 0) {
    listed_entries_.clear();
    listing_ctime_ = inodes_.get_inode(*get_node()).ctime;
  }
  uint64_t index = first_index;
  for (; index < page_index_; ++index) {
    const ListedEntries::Entry* entry = listed_entries_.find_entry(index);
    if (entry == nullptr) break;
    if (!output.has_capacity(entry->name)) return {};
    output.append_entry(entry->name, describe_type(entry->inode_id, entry->mode), index + 1);
  }
  if (index > first_index) return {};
  // A reply stays within one page. The kernel may use only part of it, and asks for the rest again.
  for (; index == first_index || index < page_index_ + page_.size(); ++index) {
    const metadata::DirectoryEntry* entry = TRY(seek_entry(index, caller));
    if (entry == nullptr || !output.has_capacity(entry->name)) break;
    const bool counts_as_lookup = output.includes_attributes() && index >= kDotEntryCount;
    output.append_entry(entry->name, describe_entry(*entry, counts_as_lookup), index + 1);
    listed_entries_.add_entry(index, {entry->name, entry->inode.id, entry->inode.mode});
  }
  if (is_over_limit_) trim_page(first_index, index);
  return {};
}

Result<const metadata::DirectoryEntry*> DirectoryHandle::seek_entry(uint64_t index, const Caller& caller) {
  if (index == 0 || index < page_index_) {
    if (index > kDotEntryCount) TRY(check_unchanged(caller));
    page_.clear();
    page_index_ = 0;
    is_at_end_ = false;
    last_name_.clear();
    prefetch_.reset();
  }
  while (index >= page_index_ + page_.size()) {
    if (is_at_end_) return nullptr;
    TRY(fetch_next_page(caller));
  }
  return &page_[index - page_index_];
}

Status DirectoryHandle::sync_directory(const Caller& caller) {
  if (options_.is_read_only) return {};
  TRY(metadata::confirm_updates(directory_tree_.get_etcd(), contexts_.make_caller_context(caller.stop_token)));
  return {};
}

Status DirectoryHandle::check_unchanged(const Caller& caller) {
  if (get_node()->is_virtual()) return {};
  const Inode current = TRY(directory_tree_.get_inode(inode_.id, contexts_.make_caller_context(caller.stop_token)));
  if (current.ctime == listing_ctime_) return {};
  return make_error(ErrorCode::kStale, "directory {} has changed, and its handle no longer has its earlier entries",
                    inode_.id);
}

Status DirectoryHandle::fetch_next_page(const Caller& caller) {
  const KernelInodeKind kind = get_node()->get_kind();
  page_index_ += page_.size();
  page_ = std::vector<metadata::DirectoryEntry>();  // Frees the capacity too.
  fetch_time_ = clock_.now();
  change_count_ = inodes_.get_change_count();
  if (page_index_ == 0) {
    const Inode parent{.id = std::max(inodes_.get_inode(*get_node()).parent, metadata::kRootInodeId), .mode = S_IFDIR};
    page_ = {{".", {.id = inode_.id, .mode = S_IFDIR}}, {"..", parent}};
  } else if (kind == KernelInodeKind::kControlDirectory) {
    page_ = {{std::string(kRevisionsDirectoryName), inode_},
             {std::string(kSnapshotsDirectoryName), inode_},
             {std::string(kDetachedSnapshotsDirectoryName), inode_}};
    is_at_end_ = true;
  } else if (is_snapshot_kind(kind)) {
    page_ = TRY(history_.get_snapshots().list_directory(kind, inode_, last_name_, caller));
    is_at_end_ = page_.size() < metadata::kDirectoryPageSize;
    if (!is_at_end_) last_name_ = page_.back().name;
  } else if (kind == KernelInodeKind::kHistoryDirectory) {
    page_ = TRY(history_.list_revisions(inode_, caller));
    page_.erase(page_.begin(), page_.begin() + std::min(page_index_ - kDotEntryCount, page_.size()));
    is_at_end_ = true;
  } else {
    Result<std::vector<metadata::DirectoryEntry>> page = read_stored_page(caller);
    if (page || page.error().code == ErrorCode::kNotFound) {
      TRY(check_directory_not_collected(directory_tree_, clock_, inodes_, get_node(),
                                        contexts_.make_caller_context(caller.stop_token)));
    }
    if (!page) return std::unexpected(page.error());
    page_ = *std::move(page);
    is_at_end_ = page_.empty();
    if (!is_at_end_) last_name_ = page_.back().name;
    if (page_.size() == metadata::kDirectoryPageSize && page_memory_.try_reserve(0)) {
      prefetch_ = {.fetch_time = clock_.now(), .change_count = inodes_.get_change_count()};
      prefetch_->page = directory_tree_.start_listing(inode_.id, last_name_,
                                                      contexts_.make_context().with_timeout(options_.cache_timeout));
    }
    if (kind == KernelInodeKind::kRevisionsDirectory) {
      std::erase_if(page_, [](const metadata::DirectoryEntry& entry) { return !S_ISREG(entry.inode.mode); });
      for (metadata::DirectoryEntry& entry : page_) entry.inode.mode = S_IFDIR;
    }
  }
  is_over_limit_ = !page_memory_.try_reserve(estimate_memory(page_) * (prefetch_ ? 2 : 1));
  return {};
}

void DirectoryHandle::trim_page(uint64_t first_index, uint64_t end_index) {
  is_over_limit_ = false;
  prefetch_.reset();
  // The entries of these pages cannot be read again by name, and are few.
  if (page_index_ == 0 || get_node()->get_kind() == KernelInodeKind::kControlDirectory) return;
  if (first_index >= page_index_ + page_.size()) {
    page_index_ += std::exchange(page_, {}).size();
    return;
  }
  std::vector<metadata::DirectoryEntry> entries;
  for (uint64_t index = first_index; index < std::max(end_index, first_index + 1); ++index) {
    const auto& [name, inode] = page_[index - page_index_];
    entries.push_back({name, {.id = inode.id, .mode = inode.mode}});
  }
  page_ = std::move(entries);
  page_index_ = first_index;
  last_name_ = page_.back().name;
  is_at_end_ = false;
  fetch_time_ = {};  // The entries can no longer serve as lookups.
}

// A prefetch is used only while its attributes may be cached. That also bounds the wait of a caller that is killed.
Result<std::vector<metadata::DirectoryEntry>> DirectoryHandle::read_stored_page(const Caller& caller) {
  std::optional<Prefetch> prefetch = std::exchange(prefetch_, std::nullopt);
  if (prefetch && !inodes_.get_names().has_changed_since(inode_.id, prefetch->change_count) &&
      clock_.now() - prefetch->fetch_time < options_.cache_timeout / 2 &&
      prefetch->page.wait_for(options_.cache_timeout) == std::future_status::ready) {
    if (auto page = prefetch->page.get()) {
      fetch_time_ = prefetch->fetch_time;
      change_count_ = prefetch->change_count;
      return page;
    }
  }
  return directory_tree_.list_directory(inode_.id, last_name_, contexts_.make_caller_context(caller.stop_token));
}

InodeDescription DirectoryHandle::describe_entry(const metadata::DirectoryEntry& entry, bool counts_as_lookup) {
  if (counts_as_lookup && !get_node()->is_virtual()) {
    const auto description =
        inodes_.get_names().lookup_listed_name({inode_.id, entry.name}, entry.inode, fetch_time_, change_count_);
    if (description) return *description;
  }
  return describe_type(entry.inode.id, entry.inode.mode);
}

}  // namespace sparsefs::vfs
