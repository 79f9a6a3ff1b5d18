#include "vfs/edit/part_committer.h"

#include "format/revision_merge.h"
#include "metadata/edit/lost_writes.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "overlay/tree_composer.h"
#include "vfs/edit/file_attributes.h"
#include "vfs/edit/target_locks.h"
#include "vfs/flush/file_committer.h"

namespace sparsefs::vfs {
namespace {

using metadata::PinnedInode;
using metadata::quote_name;

// How long a failed commit tries to learn its outcome.
constexpr Duration kCancellationTimeout{2000};

std::unexpected<Error> make_moved_error(const metadata::Edit& edit) {
  return make_error(ErrorCode::kConflict, "the head of {} has moved since {}", quote_name(edit.target.name),
                    edit.part_count == 0 ? "it was cloned" : "the edit began");
}

std::unexpected<Error> make_missing_origin_error(const metadata::Edit& edit, const metadata::Origin& origin) {
  return make_error(ErrorCode::kNotFound, "the origin of the clones, revision {}, is not in the history of {}",
                    origin.sequence, quote_name(edit.target.name));
}

// The result of a merge depends on the bytes of its origin, which any writer of a clone can choose.
Status check_origin_access(const EditCall& call, InodeId id, const metadata::Origin& origin) {
  bool is_found = false;
  for (const metadata::HistoryEntry& entry : TRY(call.directory_tree.list_history(id, call.make_context()))) {
    if (entry.head.sequence != origin.sequence) continue;
    is_found = true;
    if (!entry.permissions || call.checker.has_access(*entry.permissions, S_IROTH)) continue;
    return make_error(ErrorCode::kPermissionDenied, "revision {} is that of a replaced file which uid {} may not read",
                      origin.sequence, call.caller.uid);
  }
  return is_found ? Status() : make_missing_origin_error(call.edit, origin);
}

// `clones` has the inode of each of `parts`, and `id` is the target.
Result<metadata::Origin> find_common_origin(const EditCall& call, std::span<const Part> parts,
                                            std::span<const PinnedInode> clones, InodeId id) {
  const auto first_origin = metadata::find_origin(clones.front().inode);
  for (size_t index = 0; index < parts.size(); ++index) {
    const auto origin = metadata::find_origin(clones[index].inode);
    // With another inode, the origin may be in the history of a file that the target has replaced.
    if (!origin || (origin->inode_id != id && !call.edit.replaces_head)) {
      return make_error(origin ? ErrorCode::kConflict : ErrorCode::kInvalidArgument,
                        "{} was not made by `sparsefs clone` from the file that is now {}", parts[index].name,
                        quote_name(call.edit.target.name));
    }
    if (origin != first_origin) {
      return make_error(ErrorCode::kConflict, "{} and {} are clones of different revisions, {} and {}",
                        parts.front().name, parts[index].name, first_origin->sequence, origin->sequence);
    }
  }
  return *first_origin;
}

class PartCommitter {
 public:
  PartCommitter(const EditCall& call, std::span<const Part> parts, const EntryName& name)
      : call_(call), edit_(call.edit), session_(call.services.session), parts_(parts), name_(name) {}

  Result<PathConditions> commit_parts(InodeId id) {
    const bool is_target = name_ == edit_.target;
    TRY(pin_parts());
    const metadata::Origin origin =
        edit_.part_count == 0 ? TRY(find_common_origin(call_, parts_, sources_, id)) : edit_.base;
    TargetLocks locks(call_, id);
    if (is_target) TRY(locks.wait_for_other_holders());
    // The head is pinned last, because compaction may replace it until then at no cost.
    Result<PinnedInode> head = session_.pin_head(id, {&name_, 1}, call_.make_context());
    if (has_error_code(head, ErrorCode::kStale)) return make_moved_error(edit_);
    head_ = TRY(std::move(head));
    if (is_target) TRY(call_.check_target(head_.inode));
    const bool is_base = origin == metadata::Origin{id, head_.inode.head.sequence};
    if (is_target && !is_base && !edit_.replaces_head) return make_moved_error(edit_);

    metadata::CommitRequest request{
        .commit_id = metadata::format_edit_name(edit_.id),
        .base_pin = head_.pin,
        .mtime = get_wall_time(),
        .lock_key = edit_.get_lease_key(),
        .kind = metadata::CommitKind::kSync,
        .conflict = edit_.replaces_head ? metadata::ConflictPolicy::kReplace : metadata::ConflictPolicy::kRefuse,
        .author = call_.author,
        .guarded_name = name_};
    TRY(merge_parts(origin, is_base, request));
    // A restore since the start may have hidden a writer, by the deletion of its pin.
    TRY(metadata::check_edit_is_live(call_.etcd, edit_, call_.make_context()));
    PathConditions path = is_target ? TRY(check_target_path(call_)) : PathConditions();
    if (is_target) {
      etcd::Transaction extension{path.conditions};
      extension.conditions.push_back(locks.make_condition());
      TRY(add_attribute_changes(extension));
      request.extension = std::make_shared<etcd::Transaction>(std::move(extension));
      request.guard_locks = locks.list_guard_locks(head_.inode.head);
    }
    const Result<metadata::CommitResult> result = send_commit(request);
    if (has_error_code(result, ErrorCode::kConflict) && is_target) {
      TRY(locks.check_no_other_holder());
      TRY(check_target_path(call_));
    }
    show_commit(call_, head_.inode, request, TRY(result));
    if (is_target) {
      supersede_replaced_reader(call_, id);
      call_.mount.committer.get_discards().record_write(id, /*has_empty_base=*/false);
    }
    locks.update_locked_file();
    return path;
  }

 private:
  Status add_attribute_changes(etcd::Transaction& transaction) {
    const auto copies = std::span(sources_).first(edit_.part_count == 0 ? 0 : sources_.size());
    if (Inode inode = head_.inode; !TRY(apply_attribute_changes(call_, copies, inode))) return {};
    // The pin does not say when the attributes were stored.
    metadata::StoredInode stored = TRY(metadata::read_inode(call_.etcd, head_.inode.id, 0, call_.make_context()));
    TRY(apply_attribute_changes(call_, copies, stored.inode));
    const etcd::Put put = metadata::make_attributes_put(stored.inode);
    transaction.conditions.push_back(etcd::require_mod_revision(put.key, stored.attributes_revision));
    transaction.on_success.emplace_back(put);
    head_.inode = std::move(stored.inode);
    return {};
  }

  Status pin_parts() {
    sources_.resize(parts_.size());
    return call_.mount.pool.run_parallel(parts_.size(), kEditConcurrency, [&](size_t index) -> Status {
      sources_[index] = TRY(session_.pin_head(parts_[index].inode_id, {}, call_.make_context()));
      const Inode& inode = sources_[index].inode;
      TRY(metadata::check_no_lost_write(inode));
      if (edit_.part_count == 0) TRY(metadata::check_no_lost_clone_write(inode, parts_[index].name));
      return inode.uid == call_.caller.uid ? Status() : call_.check_access(inode, S_IROTH, parts_[index].name);
    });
  }

  // Returns a revision with the bytes that the parts began with.
  Result<PinnedInode> pin_base(const metadata::Origin& origin) const {
    if (edit_.part_count > 0) {
      const auto base = session_.pin_head(edit_.get_base_copy_id(), {}, call_.make_context());
      // The parts of a new file have no such file, nor does a copy of another source that release 0.5.0 has made.
      return has_error_code(base, ErrorCode::kStale) && (origin.inode_id == 0 || parts_.size() == 1) ? PinnedInode()
                                                                                                     : base;
    }
    auto base = session_.pin_history(head_.inode.id, origin.sequence, call_.make_context());
    if (has_error_code(base, ErrorCode::kNotFound)) return make_missing_origin_error(edit_, origin);
    if (base && origin != metadata::Origin{head_.inode.id, head_.inode.head.sequence}) {
      TRY(check_origin_access(call_, head_.inode.id, origin));
    }
    return base;
  }

  // Sets the revision of `request`, and its pins.
  Status merge_parts(const metadata::Origin& origin, bool is_base, metadata::CommitRequest& request) const {
    std::vector<format::MergePart> parts;
    for (size_t index = 0; index < parts_.size(); ++index) {
      request.source_pins.push_back(sources_[index].pin);
      parts.push_back({sources_[index].inode.head.revision, parts_[index].name});
    }
    const PinnedInode base = TRY(pin_base(origin));
    const format::Revision& base_revision = base.inode.head.revision;
    // Building on the head keeps what compaction has done to it during the edit.
    const format::Revision& start = is_base && base.pin ? head_.inode.head.revision : base_revision;
    if (parts.size() == 1 && start == base_revision) {
      request.revision = parts.front().revision;
      return {};
    }
    if (base.pin) request.source_pins.push_back(base.pin);
    const overlay::Overlay& overlay = call_.services.overlay;
    const auto read_extents = [&](std::span<const format::Extent> extents, uint64_t offset, MutableByteSpan output) {
      return overlay.get_services()
          .reader.open_file(head_.inode.id)
          ->read({}, extents, offset, output, call_.make_context());
    };
    const format::MergedChanges changes = TRY(format::merge_revisions(
        call_.services.trees, base_revision, parts, read_extents, call_.mount.pool, call_.make_context()));
    if (edit_.part_count > 1) {
      TRY(check_no_new_hole(base_revision, changes));
      TRY(check_no_removed_slice(base.inode, changes.size));
    }
    const CallContext limit = call_.contexts.make_pass_context();
    const overlay::PinnedTree tree = TRY(overlay::TreeComposer(overlay.get_options(), overlay.get_services(),
                                                               std::make_shared<overlay::LazyUploadPin>(), limit)
                                             .apply_edits({start}, changes.edits, changes.size));
    request.revision = tree.revision;
    request.upload_pins = tree.pins.list_upload_pins();
    return {};
  }

  // A rank that empties its copy and sets the size again, as numpy.memmap does with "w+", zeroes the slices of the
  // others. A slice that they rewrite with its old bytes is no change, so those zeros would win with no conflict.
  Status check_no_new_hole(const format::Revision& base, const format::MergedChanges& changes) const {
    for (const format::RangeEdit& edit : changes.edits) {
      if (edit.chunk || edit.range.offset >= std::min(changes.size, base.size)) continue;
      const auto extents = TRY(call_.services.trees.find_extents(base, edit.range, call_.make_context()));
      if (extents.empty()) continue;
      return make_error(ErrorCode::kConflict,
                        "a rank has truncated {} or punched a hole at offset {}, which another rank may have written "
                        "with its old bytes: open the working copy without truncation",
                        quote_name(edit_.target.name), edit.range.offset);
    }
    return {};
  }

  // Likewise for a rank that shortens its copy. Only the mtime shows that another has rewritten whole chunks unchanged.
  Status check_no_removed_slice(const Inode& base, uint64_t size) const {
    for (size_t index = 0; size < base.head.revision.size && index < parts_.size(); ++index) {
      const Inode& copy = sources_[index].inode;
      if (copy.head.revision.size <= size || copy.mtime == base.mtime) continue;
      return make_error(ErrorCode::kConflict,
                        "a rank has truncated {} to {} bytes, and {} may have been written beyond that: open the "
                        "working copy without truncation, or give each the same size",
                        quote_name(edit_.target.name), size, parts_[index].name);
    }
    return {};
  }

  Result<metadata::CommitResult> send_commit(const metadata::CommitRequest& request) const {
    auto result = session_.commit(request, call_.make_context());
    if (has_error_code(result, ErrorCode::kStale)) {
      TRY(metadata::check_edit_is_live(call_.etcd, edit_, call_.make_context()));
      return make_moved_error(edit_);
    }
    if (!has_error_code(result, ErrorCode::kUnavailable) && !has_error_code(result, ErrorCode::kCancelled))
      return result;
    const auto applied = session_.cancel_commit(request, {make_deadline(kCancellationTimeout), Priority::kCommit});
    return applied && *applied ? **applied : result;
  }

  const EditCall& call_;
  const metadata::Edit& edit_;
  metadata::Session& session_;
  const std::span<const Part> parts_;
  const EntryName& name_;
  std::vector<PinnedInode> sources_;  // One for each of `parts_`.
  PinnedInode head_;
};

}  // namespace

Result<PathConditions> commit_parts(const EditCall& call, std::span<const Part> parts, const EntryName& name,
                                    InodeId id) {
  return PartCommitter(call, parts, name).commit_parts(id);
}

Status check_clones(const EditCall& call, std::span<const Part> parts) {
  std::vector<PinnedInode> clones(parts.size());
  TRY(call.mount.pool.run_parallel(parts.size(), kEditConcurrency, [&](size_t index) -> Status {
    clones[index].inode = TRY(call.directory_tree.get_inode(parts[index].inode_id, call.make_context()));
    return {};
  }));
  const Inode target = TRY(call.find_inode(call.edit.target)).value_or(Inode());
  if (!S_ISREG(target.mode)) return {};
  const metadata::Origin origin = TRY(find_common_origin(call, parts, clones, target.id));
  if (origin == metadata::Origin{target.id, target.head.sequence}) return {};
  return call.edit.replaces_head ? check_origin_access(call, target.id, origin) : make_moved_error(call.edit);
}

void supersede_replaced_reader(const EditCall& call, InodeId id) {
  const KernelInodePointer node = call.mount.inodes.get_names().find_open_node(call.edit.target);
  const InodeId open_id = node ? call.mount.inodes.get_inode(*node).id : id;
  if (open_id != id && call.mount.committer.list_writable_nodes(open_id).empty()) {
    call.mount.inodes.supersede_read_node(*node);
  }
}

// A writer or a lock holds the host at its base, as it does against another host's commit.
void show_commit(const EditCall& call, Inode inode, const metadata::CommitRequest& request,
                 const metadata::CommitResult& result) {
  inode.head = {.revision = request.revision, .sequence = result.sequence, .is_synced = result.is_synced};
  inode.mtime = request.mtime;
  inode.ctime = std::max(inode.ctime, result.ctime);
  const KernelInodePointer node = call.mount.inodes.record_publication(inode);
  if (!node) return;
  if (call.mount.committer.list_writable_nodes(inode.id).empty()) call.mount.inodes.supersede_read_node(*node);
  call.services.kernel_cache.invalidate_attributes(*node);
}

Result<bool> has_committed_parts(const EditCall& call, InodeId id) {
  const std::string key = metadata::keys::format_history_entry(id, metadata::format_edit_name(call.edit.id));
  return TRY(call.etcd.get(key, call.make_context())).has_value();
}

}  // namespace sparsefs::vfs
