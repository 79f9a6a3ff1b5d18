#include "vfs/locks/lock_validator.h"

#include "vfs/flush/policy_rules.h"
#include "vfs/inode/handle.h"

namespace sparsefs::vfs {
namespace {

constexpr Duration kPollInterval{1};
// How many times release_timeout a lock call waits for handles that have been closed.
constexpr int kClosedHandleTimeoutFactor = 20;

bool is_readable(const FileHandle& handle) { return (handle.get_open_flags() & O_ACCMODE) != O_WRONLY; }

// Such a handle cannot have read the file, and its writes name no offset, so it depends on no revision.
bool is_locking_appender(const FileHandle& handle) {
  return !is_readable(handle) && handle.is_appending() && handle.has_requested_lock();
}

}  // namespace

LockValidator::LockValidator(const Environment& environment, InodeTable& inodes, NameLocks& name_locks,
                             FileOpener& opener, DataPath& data_path)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      kernel_cache_(environment.services.kernel_cache),
      processes_(environment.services.processes),
      inodes_(inodes),
      name_locks_(name_locks),
      opener_(opener),
      data_path_(data_path) {}

Status LockValidator::validate_base(const FileHandle& handle, InodeId locked_id, bool has_lock_elsewhere,
                                    const Caller& caller) {
  const KernelInodePointer& node = handle.get_node();
  const CallContext context = contexts_.make_caller_context(caller.stop_token);
  // Otherwise a commit of this host that has applied, but is not recorded yet, would look like another host's.
  auto name_lock = TRY(name_locks_.lock_name(inodes_.get_names().get_commit_name(*node), context));
  const InodeState state = inodes_.get_state(*node);
  const auto fetch_time = clock_.now();
  const Result<Inode> current = fetch_inode(node, state, context);
  name_lock.unlock();
  if (current && current->id != locked_id) {
    return make_error(ErrorCode::kStale, "a commit has moved the file from the locked inode {} to inode {}", locked_id,
                      current->id);
  }

  Status status = current.transform([](const Inode&) {});
  // After an append that was moved to the head, the open file has rows that its recorded revision lacks.
  const bool has_moved_append = state.min_base_order > state.inode.head.get_order();
  if (current && current->head.get_order() > state.inode.head.get_order() &&
      (has_moved_append || current->head.revision != state.inode.head.revision)) {
    status = move_to_head(handle, has_lock_elsewhere, caller);
  }
  const bool is_removed = has_error_code(status, ErrorCode::kNotFound);
  TRY(is_removed ? check_replacement(state, context) : status);
  // The lock on a removed file is granted, as on a local disk. But no commit may go to the file that now has the name,
  // and a program that checks the name or the link count again must notice the removal.
  inodes_.get_locks().record_lock_grant(*node, is_removed ? std::nullopt : std::optional(*current), fetch_time);
  kernel_cache_.invalidate_attributes(*node);
  return {};
}

// A name that the file has left must not lead to it again if it is removed after the grant.
Result<Inode> LockValidator::fetch_inode(const KernelInodePointer& node, const InodeState& state,
                                         const CallContext& context) {
  const auto has_name = [&] { return inodes_.get_names().find_bound_open_node(state.last_name) == node; };
  if (!has_name()) return directory_tree_.get_inode(state.inode.id, context);
  Result<Inode> named = directory_tree_.lookup(state.last_name, context);
  if (named ? named->id == state.inode.id : named.error().code != ErrorCode::kNotFound) return named;
  Inode moved = TRY(directory_tree_.get_inode(state.inode.id, context));
  if (has_name()) inodes_.get_names().record_name_change(state.last_name);
  return moved;
}

// On a local disk, an open after the removal would have found the replacement. If both files are empty, it is enough
// that FileLocks has locked that one.
Status LockValidator::check_replacement(const InodeState& state, const CallContext& context) {
  const InodeState::Open& open = state.open;
  if (!open.replacement_id) return {};
  if (*open.replacement_id != 0 && open.file->get_state().size == 0) {
    const Result<Inode> replacement = directory_tree_.get_inode(*open.replacement_id, context);
    if (has_error_code(replacement, ErrorCode::kNotFound) || TRY(replacement).head.revision.size == 0) return {};
  }
  return make_error(ErrorCode::kStale, "inode {} was removed before it was opened", state.inode.id);
}

// A commit holds the name's mutex from before it reads the key.
void LockValidator::replace_lock_key(KernelInode& node, const std::string& next_key, const CallContext& context) {
  inodes_.get_locks().set_lock_key(node, next_key);
  std::ignore = name_locks_.lock_name(inodes_.get_names().get_commit_name(node), context);
}

bool LockValidator::may_have_read_cache(const FileHandle& handle, const Caller& caller) {
  if (handle.has_requested_lock() || handle.get_mode() != HandleMode::kPageCache || !is_readable(handle)) return false;
  const ProcessId process_id = processes_.get_process_status(caller.thread_id).id;
  return process_id == kUnknownProcess || process_id != processes_.get_process_status(handle.get_opener().thread_id).id;
}

// Fails with kNotFound if the file was removed meanwhile.
Status LockValidator::move_to_head(const FileHandle& locking_handle, bool has_lock_elsewhere, const Caller& caller) {
  const KernelInodePointer& node = locking_handle.get_node();
  HandleSet& handles = node->get_handles();
  const bool is_visibility_open = !has_lock_elsewhere && has_open_visibility(inodes_.get_inode(*node).policy);
  const bool has_cached_pages = node->get_page_cache().may_have_cached_pages();
  // Cached pages count as read by every readable handle, also by one that is opened during this call.
  const bool has_unused_pages = !is_visibility_open && has_cached_pages && !handles.has_handle(is_readable);
  const bool may_replace_pages = is_visibility_open || has_unused_pages;
  const auto keeps_revision = [&](const FileHandle& handle) {
    if (is_locking_appender(handle)) return false;
    if (has_unused_pages && is_readable(handle)) return true;
    if (has_cached_pages && may_have_read_cache(handle, caller)) return true;
    return must_keep_revision({.has_open_visibility = is_visibility_open,
                               .has_accessed = handle.has_accessed(),
                               .has_requested_lock = handle.has_requested_lock(),
                               .may_have_writable_mapping = handle.is_mappable() && handle.has_read_pages()});
  };
  if (may_replace_pages) {
    // No page of the old contents may be stored, or written back, after the move.
    TRY(data_path_.get_prefiller().add_writer(locking_handle, caller.stop_token));
    kernel_cache_.invalidate_pages(*node, kWholeFile);
  }
  const auto start_time = clock_.now();
  while (may_replace_pages || !node->get_page_cache().may_have_cached_pages()) {
    Duration timeout = options_.io_timeout;  // Pending opens end by themselves.
    const auto file = inodes_.get_file(*node);
    if (!file || keeps_revision(locking_handle)) break;
    if (handles.has_handle(keeps_revision)) {
      // The previous holder on this host may be about to close its handle, or its RELEASE may be on the way.
      const bool is_in_use =
          handles.has_handle([&](const FileHandle& handle) { return keeps_revision(handle) && handle.is_active(); });
      timeout = options_.release_timeout * (is_in_use ? 1 : kClosedHandleTimeoutFactor);
    } else if (const overlay::FileState contents = file->get_state(); contents.is_dirty) {
      if (contents.size == 0) return {};  // O_TRUNC would have given the same file after a later open.
      break;
    } else {
      const Result<bool> has_moved = opener_.try_move_to_head(node, keeps_revision, caller);
      if (has_error_code(has_moved, ErrorCode::kStale)) return make_error(ErrorCode::kNotFound, "the file was removed");
      if (TRY(has_moved)) return {};
    }
    if (clock_.now() - start_time >= timeout || !clock_.sleep_for(kPollInterval, caller.stop_token)) break;
  }
  inodes_.get_locks().record_stale_lock_request(*node, options_.reopen_timeout);
  return make_error(ErrorCode::kStale, "another host changed inode {} after a handle on this host had used it",
                    inodes_.get_inode(*node).id);
}

}  // namespace sparsefs::vfs
