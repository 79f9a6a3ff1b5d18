#include "vfs/flush/flush_io.h"

#include <spdlog/spdlog.h>

#include "base/stop_token_union.h"
#include "vfs/data/missed_stores.h"
#include "vfs/flush/death_rules.h"

namespace sparsefs::vfs {

Status FlushIo::run_at_barrier(const std::function<void()>& action, const std::stop_token& stop_token) const {
  const StopTokenUnion stop_tokens(environment_.contexts.get_stop_token(), stop_token);
  // The barrier may queue behind an FSYNC, which has its own timeout, so it waits for as long as that does.
  return services_.barrier.run_between_writes(node_.get_id(), action,
                                              {Deadline::max(), Priority::kCommit, stop_tokens.get_token()});
}

void FlushIo::write_back_pages(const std::stop_token& stop_token) const {
  if (!node_.get_page_cache().may_have_cached_pages()) return;
  const StopTokenUnion stop_tokens(environment_.contexts.get_stop_token(), stop_token);
  const CallContext context{Deadline::max(), Priority::kCommit, stop_tokens.get_token()};
  if (!write_back_missed_stores(environment_, inodes_, node_, kWholeFile, /*holds_inode_lock=*/false,
                                context.stop_token))
    return;
  const bool is_written_back =
      !has_lease(environment_, inodes_, node_) && services_.barrier.write_back_pages(node_.get_id(), context);
  if (!is_written_back && !context.is_expired()) {
    services_.kernel_cache.invalidate_pages(node_, kWholeFile);
    std::ignore = services_.kernel_cache.wait_for_writebacks(node_, context);
  }
}

// An invalidation leaves the kernel's size, which sendfile(), page faults and RWF_APPEND use without a request.
void FlushIo::replace_pages_and_size() const {
  const auto make_context = [&] {
    return environment_.contexts.make_context().with_timeout(environment_.options.root_lock_timeout);
  };
  const auto refresh_backing_size = [&] {
    std::ignore = services_.kernel_cache.refresh_backing_size(node_, *inodes_.get_file(node_), make_context());
  };
  const auto has_handle = [&] { return node_.get_handles().has_handle([](const FileHandle&) { return true; }); };
  // The invalidation waits for page reads, which wait for a smaller size.
  if (node_.get_page_cache().is_shrinking_to(inodes_.get_file(node_)->get_state().size) && has_handle()) {
    refresh_backing_size();
    if (services_.kernel_cache.get_backing_cache() == nullptr)
      std::ignore = services_.barrier.refresh_size(node_.get_id(), make_context());
  }
  node_.get_page_cache().end_shrink();
  services_.kernel_cache.invalidate_pages(node_, kWholeFile);
  const CallContext context = make_context();
  const bool is_in_use = has_handle();
  refresh_backing_size();
  if (!is_in_use || !services_.barrier.refresh_size(node_.get_id(), context)) node_.mark_kernel_cache_stale();
  // At the end of a write() whose first requests were discarded, the kernel raises its size to theirs.
  if (is_in_use) std::ignore = services_.barrier.refresh_size_after_write(node_.get_id(), context);
  refresh_backing_size();
  // After a timeout the helper goes on by itself.
  for (const CacheGeneration generation : node_.get_handles().list_retired_generations()) {
    std::ignore = services_.barrier.refresh_size(encode_exact_generation(node_.get_id(), generation), context);
  }
}

std::optional<overlay::ChangeNumber> FlushIo::find_protected_base(std::span<const overlay::Edit> edits,
                                                                  bool is_file_locked) const {
  const auto file = inodes_.get_file(node_);
  for (const overlay::Edit& edit : edits) {
    const EditFacts facts{.is_base_synced = edit.is_base_cut_by_sync ||
                                            (edit.is_base_committed && edit.overwrites_base && is_base_synced()),
                          .overwrites_base = edit.overwrites_base,
                          .changes_size = edit.changes_size,
                          .truncates = edit.truncates,
                          .is_file_locked = is_file_locked};
    const auto changes_base_data = [&] {
      return file->changes_base_data(edit, environment_.contexts.get_stop_token()).value_or(true);
    };
    if (is_checkpoint_edit(facts, changes_base_data)) return edit.base_change;
  }
  return std::nullopt;
}

std::string FlushIo::describe_file() const {
  const InodeState state = inodes_.get_state(node_);
  return fmt::format("{:?} (inode {})", state.last_name.name, state.inode.id);
}

// Another host may have synced the base since this one opened it. If etcd cannot say, no commit would succeed either.
bool FlushIo::is_base_synced() const {
  const Inode base = inodes_.get_inode(node_);
  if (base.head.is_synced) return true;
  const CallContext context = environment_.contexts.make_context();
  const Result<Inode> current = services_.directory_tree.get_inode(base.id, context);
  if (!current) return current.error().code != ErrorCode::kNotFound;
  if (current->head.sequence == base.head.sequence) return current->head.is_synced;
  const auto history = services_.directory_tree.list_history(base.id, context);
  return !history || std::ranges::any_of(*history, [&](const metadata::HistoryEntry& entry) {
    return entry.head.sequence == base.head.sequence && entry.head.is_synced;
  });
}

}  // namespace sparsefs::vfs
