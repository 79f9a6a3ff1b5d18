#include "vfs/name_operations.h"

#include "vfs/handle.h"

namespace sparsefs::vfs {

NameOperations::NameOperations(const Environment& environment, InodeTable& inodes, NameLocks& name_locks,
                               OpenRetryTable& retries, FileOpener& opener, AttributeOperations& attributes,
                               HistoryView& history)
    : contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      processes_(environment.services.processes),
      inodes_(inodes),
      name_locks_(name_locks),
      retries_(retries),
      opener_(opener),
      attributes_(attributes),
      history_(history) {}

Result<EntryName> NameOperations::make_entry_name(KernelInodeId parent_id, std::string_view name) {
  if (name.size() > metadata::kMaxNameLength)
    return make_error(ErrorCode::kNameTooLong, "name of {} bytes", name.size());
  const KernelInodePointer parent = inodes_.get_node(parent_id);
  if (parent->is_virtual() || name == kControlDirectoryName) {
    return make_error(ErrorCode::kReadOnly, "{} is read-only", kControlDirectoryName);
  }
  return EntryName{inodes_.get_inode(*parent).id, std::string(name)};
}

Result<InodeDescription> NameOperations::lookup_entry(KernelInodeId parent_id, std::string_view name,
                                                      const Caller& caller) {
  const KernelInodePointer parent = inodes_.get_node(parent_id);
  if (parent->is_virtual() || name == kControlDirectoryName) return history_.lookup_entry(*parent, name);
  const EntryName entry_name = TRY(make_entry_name(parent_id, name));
  if (retries_.has_retry(caller.thread_id, entry_name)) return lookup_for_open(entry_name, caller.thread_id);
  if (const KernelInodePointer node = inodes_.find_open_node(entry_name)) {
    attributes_.refresh_open_node(*node);
    if (const auto description = inodes_.lookup_open_name(entry_name)) return *description;
  }
  MutexLock name_lock(name_locks_.get_mutex(entry_name));
  return fetch_entry(entry_name);
}

Result<InodeDescription> NameOperations::create_entry(const EntryName& name, Inode prototype, const Caller& caller) {
  prototype.uid = caller.uid;
  prototype.gid = caller.gid;
  MutexLock name_lock(name_locks_.get_mutex(name));
  const auto fetch_time = clock_.now();
  const Inode inode = TRY(directory_tree_.create(name, prototype, contexts_.make_context()));
  inodes_.record_change();
  return inodes_.lookup_name(name, inode, fetch_time);
}

Result<NameOperations::OpenedFile> NameOperations::create_or_open_file(const EntryName& name, uint32_t mode,
                                                                       int open_flags, const Caller& caller) {
  const bool is_exclusive = (open_flags & O_EXCL) != 0;
  OpenedFile opened =
      TRY(open_or_create_name(name, {.mode = mode, .uid = caller.uid, .gid = caller.gid}, is_exclusive));
  if (opened.is_new || (!is_exclusive && may_open_existing(inodes_.get_inode(*opened.node), open_flags, caller))) {
    return opened;
  }
  inodes_.remove_reference(*opened.node);
  return make_error(is_exclusive ? ErrorCode::kExists : ErrorCode::kPermissionDenied, "the file already exists");
}

Result<InodeDescription> NameOperations::link_entry(KernelInode& node, const EntryName& name) {
  if (node.is_virtual()) return make_error(ErrorCode::kReadOnly, "history is read-only");
  MutexLock name_lock(name_locks_.get_mutex(name));
  const auto inode = directory_tree_.link(inodes_.get_inode(node).id, name, contexts_.make_context());
  // ESTALE makes the kernel look both paths up again.
  if (has_error_code(inode, ErrorCode::kNotFound)) return make_error(ErrorCode::kStale, "the inode was removed");
  inodes_.record_change();
  return inodes_.lookup_name(name, TRY(inode), clock_.now());
}

Status NameOperations::unlink_entry(const EntryName& name) {
  MutexLock name_lock(name_locks_.get_mutex(name));
  return inodes_.record_unlink(name, directory_tree_.unlink(name, contexts_.make_context()));
}

Status NameOperations::remove_directory(const EntryName& name) {
  TRY(directory_tree_.remove_directory(name, contexts_.make_context()));
  inodes_.record_change();
  return {};
}

Status NameOperations::rename_entry(const EntryName& source, const EntryName& target, metadata::RenameMode mode) {
  const auto [first, second] = std::minmax({&name_locks_.get_mutex(source), &name_locks_.get_mutex(target)});
  const std::unique_lock first_lock(*first);
  const auto second_lock = second == first ? std::unique_lock<Mutex>() : std::unique_lock(*second);
  inodes_.record_rename(source, target, mode,
                        TRY(directory_tree_.rename(source, target, mode, contexts_.make_context())));
  return {};
}

Result<InodeDescription> NameOperations::lookup_for_open(const EntryName& name, ThreadId thread_id) {
  MutexLock name_lock(name_locks_.get_mutex(name));
  const auto node = opener_.open_name(name, std::nullopt);
  if (node && !*node) return fetch_entry(name);
  auto description = node.transform([&](const KernelInodePointer& opened) { return inodes_.lookup_node(*opened); });
  retries_.reserve_node(thread_id, name, node.value_or(nullptr));
  return description;
}

Result<InodeDescription> NameOperations::fetch_entry(const EntryName& name) {
  const auto fetch_time = clock_.now();
  return inodes_.lookup_name(name, TRY(directory_tree_.lookup(name, contexts_.make_context())), fetch_time);
}

// Other hosts may create or remove the name between any two steps.
Result<NameOperations::OpenedFile> NameOperations::open_or_create_name(const EntryName& name, const Inode& prototype,
                                                                       bool is_exclusive) {
  const CallContext context = contexts_.make_context();
  MutexLock name_lock(name_locks_.get_mutex(name));
  while (true) {
    const auto created = directory_tree_.create(name, prototype, context);
    inodes_.record_change();
    if (!created && (created.error().code != ErrorCode::kExists || is_exclusive))
      return std::unexpected(created.error());
    const auto node = opener_.open_name(name, created ? std::optional(*created) : std::nullopt);
    // ESTALE makes the kernel resolve the path again, and follow or refuse what has the name now.
    if (node && !*node) return make_error(ErrorCode::kStale, "the name is not that of a regular file");
    if (node) return OpenedFile{*node, created && inodes_.get_inode(**node).id == created->id};
    if (node.error().code != ErrorCode::kNotFound || context.is_expired()) return std::unexpected(node.error());
  }
}

// The kernel checks nothing on a file that CREATE returns, because it takes it for new.
bool NameOperations::may_open_existing(const Inode& inode, int open_flags, const Caller& caller) {
  if (caller.uid == 0) return true;
  const bool is_in_group =
      caller.gid == inode.gid || std::ranges::contains(processes_.list_groups(caller.thread_id), inode.gid);
  const uint32_t granted = inode.mode >> (caller.uid == inode.uid ? 6 : is_in_group ? 3 : 0);
  const uint32_t needed =
      (is_open_for_writing(open_flags) ? S_IWOTH : 0) | ((open_flags & O_ACCMODE) != O_WRONLY ? S_IROTH : 0);
  return (granted & needed) == needed;
}

}  // namespace sparsefs::vfs
