#include "vfs/names/name_resolver.h"

#include "metadata/edit/edit_names.h"
#include "metadata/namespace/policy_inheritance.h"
#include "vfs/flush/copy_fallback_guard.h"
#include "vfs/flush/file_committer.h"
#include "vfs/flush/first_save.h"
#include "vfs/names/replaced_directory.h"

namespace sparsefs::vfs {
namespace {

Result<std::optional<Inode>> convert_absence(Result<Inode> inode) {
  if (has_error_code(inode, ErrorCode::kNotFound)) return std::nullopt;
  return inode;
}

}  // namespace

Result<EntryName> make_entry_name(InodeTable& inodes, KernelInodeId parent_id, std::string_view name) {
  if (name.size() > metadata::kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "name of {} bytes", name.size());
  }
  const KernelInodePointer parent = inodes.get_node(parent_id);
  if (parent->is_virtual() || name == kControlDirectoryName) {
    return make_error(ErrorCode::kReadOnly, "{} is read-only", kControlDirectoryName);
  }
  return EntryName{inodes.get_inode(*parent).id, std::string(name)};
}

NameResolver::NameResolver(const Environment& environment, InodeTable& inodes, NameLocks& name_locks,
                           LookupHistory& lookups, PathPrefetcher& prefetcher, CloseDetector& close_detector,
                           HistoryView& history, FileCommitter& committer, CopyFallbackGuard& copy_guard)
    : options_(environment.options),
      contexts_(environment.contexts),
      clock_(environment.services.clock),
      directory_tree_(environment.services.directory_tree),
      session_(environment.services.session),
      processes_(environment.services.processes),
      inodes_(inodes),
      name_locks_(name_locks),
      lookups_(lookups),
      prefetcher_(prefetcher),
      close_detector_(close_detector),
      history_(history),
      committer_(committer),
      copy_guard_(copy_guard),
      relocator_(environment, inodes),
      cached_paths_(environment) {}

Result<InodeDescription> NameResolver::lookup_entry(KernelInodeId parent_id, std::string_view name,
                                                    const Caller& caller) {
  const KernelInodePointer parent = inodes_.get_node(parent_id);
  const std::optional<EntryName> edit_name =
      parent->get_kind() == KernelInodeKind::kControlDirectory
          ? metadata::resolve_edit_name(inodes_.get_inode(*parent), name, caller.uid)
          : std::nullopt;
  if (!edit_name && (parent->is_virtual() || name == kControlDirectoryName))
    return history_.lookup_entry(*parent, name, caller);
  const Request request{edit_name ? *edit_name : TRY(make_entry_name(inodes_, parent_id, name)), caller.thread_id,
                        processes_.classify_path_call(caller.thread_id),
                        contexts_.make_caller_context(caller.stop_token),
                        edit_name ? std::nullopt : std::optional(inodes_.get_inode(*parent).policy)};
  relocator_.prepare_lookup(caller.thread_id, request.context);
  Result<InodeDescription> result =
      request.call == PathCall::kAttributeRead ? lookup_for_attributes(request) : resolve_name(request);
  if (has_error_code(result, ErrorCode::kNotFound)) {
    // After ESTALE, the kernel resolves the path again.
    if (request.call == PathCall::kAttributeRead) TRY(cached_paths_.check_steps(caller.thread_id, request.context));
    if (!edit_name) TRY(check_directory_not_collected(directory_tree_, clock_, inodes_, parent, request.context));
  }
  const InodeDescription description = TRY(std::move(result));
  if (S_ISDIR(description.attributes.st_mode))
    relocator_.record_lookup(inodes_.get_node(description.id), caller.thread_id);
  return description;
}

// The name of an open file keeps its attributes while the metadata is unreachable.
Result<InodeDescription> NameResolver::lookup_for_attributes(Request request) {
  if (const auto description = cached_paths_.may_use_cache(request.thread_id)
                                   ? inodes_.get_names().lookup_cached_name(request.name)
                                   : std::nullopt) {
    if (S_ISDIR(description->attributes.st_mode) || S_ISLNK(description->attributes.st_mode))
      cached_paths_.record_step(request.thread_id, request.name, description->attributes.st_ino);
    return *description;
  }
  if (inodes_.get_names().find_open_node(request.name)) {
    const CallContext context = std::exchange(request.context, request.context.with_timeout(options_.cache_timeout));
    auto description = resolve_name(request);
    // After kIo from the scan of /proc, the open node may be that of a closed file.
    if (description || has_error_code(description, ErrorCode::kNotFound) ||
        has_error_code(description, ErrorCode::kIo)) {
      return description;
    }
    if (const auto open_description = inodes_.get_names().lookup_open_name(request.name)) return *open_description;
    request.context = context;
  }
  return resolve_name(request);
}

Result<InodeDescription> NameResolver::resolve_name(const Request& request) {
  std::optional<PathPrefetcher::Entry> prefetched;
  const bool may_prefetch = request.call == PathCall::kOther || request.call == PathCall::kRename;
  if (may_prefetch && !lookups_.is_retrying(request.thread_id)) {
    prefetched = TRY(prefetcher_.fetch_entry(request.thread_id, request.name, request.context));
  }
  const uint64_t version = prefetched ? prefetched->name_version : name_locks_.get_version(request.name);
  Fetch fetch = TRY(fetch_entry(request, prefetched));
  if (fetch.entry.inode && S_ISLNK(fetch.entry.inode->mode) && request.call != PathCall::kAttributeRead &&
      request.call != PathCall::kRename) {
    TRY(copy_guard_.check_symlink(request.thread_id, request.name));
  }
  if (fetch.entry.inode && TRY(update_file(request, *fetch.entry.inode))) {
    prefetcher_.take_head(request.thread_id, fetch.entry.inode->id);
    fetch = TRY(fetch_entry(request, std::nullopt));
  }
  if (may_prefetch && fetch.entry.inode) processes_.record_lookup(request.thread_id, fetch.entry.inode->mode);
  TRY(check_open_nodes(request, fetch.entry));
  TRY(committer_.get_discards().move_to_replacements(request.name, request.context));
  auto description =
      bind_entry(request, std::move(fetch), [&] { return name_locks_.is_unchanged(request.name, version); });
  if (!has_error_code(description, ErrorCode::kConflict)) return description;
  const auto name_lock = TRY(name_locks_.lock_name(request.name, request.context));
  while (has_error_code(description, ErrorCode::kConflict)) {
    if (request.context.is_expired()) return make_error(ErrorCode::kUnavailable, "{}", description.error().message);
    description = bind_entry(request, TRY(fetch_entry(request, std::nullopt)), [] { return true; });
  }
  return description;
}

Result<NameResolver::Fetch> NameResolver::fetch_entry(const Request& request,
                                                      const std::optional<PathPrefetcher::Entry>& prefetched) {
  Fetch fetch{{.fetch_time = prefetched ? prefetched->fetch_time : clock_.now()}};
  std::optional<Inode>& inode = fetch.entry.inode;
  if (prefetched) inode = prefetched->inode;
  fetch.is_repeated_open = request.call != PathCall::kAttributeRead && lookups_.is_retrying(request.thread_id);
  while (!prefetched && !fetch.pinned_head) {
    inode = TRY(convert_absence(directory_tree_.lookup(request.name, request.context)));
    if (!fetch.is_repeated_open || !inode || !S_ISREG(inode->mode)) break;
    auto head = session_.pin_head(inode->id, {}, request.context);
    if (!has_error_code(head, ErrorCode::kStale)) fetch.pinned_head = TRY(std::move(head));
  }

  const KernelInodePointer open_node = inodes_.get_names().find_open_node(request.name);
  const InodeId open_id = open_node ? inodes_.get_inode(*open_node).id : 0;
  fetch.entry.open_inode_id = open_id;
  if (open_node && (!inode || inode->id != open_id)) {
    const std::optional<Inode> open_inode = TRY(convert_absence(directory_tree_.get_inode(open_id, request.context)));
    if (open_inode) fetch.entry.moved_inode_id = open_id;
    if (inodes_.get_inode(*open_node).id == open_id) {
      inodes_.record_fetch(*open_node, open_inode, fetch.entry.fetch_time);
    }
  }
  return fetch;
}

Result<bool> NameResolver::update_file(const Request& request, const Inode& inode) {
  etcd::KeyValueStore& etcd = directory_tree_.get_etcd();
  // The removal of its other links could not give the file this policy if their directories were unknown.
  const bool has_other_policy =
      S_ISREG(inode.mode) && inode.link_count == 1 && inode.policy != request.parent_policy.value_or(inode.policy) &&
      !metadata::is_working_copy(inode) && request.call != PathCall::kAttributeRead && !options_.is_read_only;
  // As a lookup, it must work while etcd refuses updates. The next one tries again.
  if (has_other_policy)
    std::ignore =
        metadata::update_entry_policy(etcd, request.name, request.context.with_timeout(options_.resolution_timeout));
  // The publication of a first save follows the reply to its close.
  const bool has_new_head = !inodes_.find_open_node(inode.id) && TRY(wait_for_new_head(etcd, inode, request.context));
  return has_other_policy || has_new_head;
}

// An open node hides the fetched entry: that of the name if its file was removed, and that of the file if it is behind.
Status NameResolver::check_open_nodes(const Request& request, const FetchedEntry& entry) {
  const Duration release_timeout = request.call == PathCall::kAttributeRead ? Duration() : options_.release_timeout;
  if (const KernelInodePointer node = inodes_.get_names().find_open_node(request.name);
      node && entry.moved_inode_id == 0) {
    if (!entry.inode || entry.inode->id != inodes_.get_inode(*node).id) {
      TRY(close_detector_.check_node(node, release_timeout, request.context.stop_token));
    }
  }
  const KernelInodePointer node = entry.inode ? inodes_.find_open_node(entry.inode->id) : nullptr;
  if (node && entry.inode->head.get_order() > inodes_.get_inode(*node).head.get_order()) {
    TRY(close_detector_.check_node(node, release_timeout, request.context.stop_token));
  }
  return {};
}

Result<InodeDescription> NameResolver::bind_entry(const Request& request, Fetch fetch,
                                                  const std::function<bool()>& is_valid) {
  const std::optional<Inode>& inode = fetch.entry.inode;
  const bool may_be_renaming = request.call == PathCall::kRename ||
                               (request.call == PathCall::kUnknown && !lookups_.is_retrying(request.thread_id));
  // If the two lookups of a rename return one node, the kernel reports success and sends no RENAME. They would when
  // another host makes the same rename between them.
  if (may_be_renaming && inode && lookups_.is_rename_source(request.thread_id, inode->id, request.name)) {
    return inodes_.lookup_alias(*inode, fetch.entry.fetch_time);
  }
  HandleSet::IdReservation id_reservation;
  const InodeDescription description = TRY(inodes_.get_names().lookup_fetched_name(
      request.name, fetch.entry, is_valid, fetch.is_repeated_open ? &id_reservation : nullptr));
  if (request.call == PathCall::kAttributeRead) return description;
  const InodeId inode_id = description.attributes.st_ino;
  const bool is_removed =
      (!inode || inode->id != inode_id) && inodes_.get_inode(*inodes_.get_node(description.id)).link_count == 0;
  if (fetch.pinned_head && fetch.pinned_head->inode.id != inode_id) fetch.pinned_head.reset();
  lookups_.add_record(request.thread_id, {.name = request.name,
                                          .node_id = description.id,
                                          .inode_id = inode_id,
                                          .may_be_rename_source = may_be_renaming,
                                          .is_removed = is_removed,
                                          .is_name_unused = is_removed && !inode,
                                          .replacement_id = inode ? inode->id : 0,
                                          .pinned_head = std::move(fetch.pinned_head),
                                          .id_reservation = std::move(id_reservation)});
  return description;
}

}  // namespace sparsefs::vfs
