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

class PartCommitter {
 public:
  PartCommitter(const EditCall& call, std::span<const Part> parts, const EntryName& name)
      : call_(call), edit_(call.edit), session_(call.services.session), parts_(parts), name_(name) {}

  Result<PathConditions> commit_parts(InodeId id) {
    const bool is_target = name_ == edit_.target;
    TRY(pin_parts());
    const metadata::Origin origin = edit_.part_count == 0 ? TRY(find_common_origin(id)) : edit_.base;
    const TargetLocks locks(call_, id);
    if (is_target) TRY(locks.wait_for_other_holders());
    // The head is pinned last, because compaction may replace it until then at no cost.
    Result<PinnedInode> head = session_.pin_head(id, {&name_, 1}, call_.make_context());
    if (has_error_code(head, ErrorCode::kStale)) return make_moved_error();
    head_ = TRY(std::move(head));
    if (is_target) TRY(call_.check_target(head_.inode));
    const bool is_base = origin == metadata::Origin{id, head_.inode.head.sequence};
    if (is_target && !is_base && !edit_.replaces_head) return make_moved_error();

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
    const PathConditions path = is_target ? TRY(check_target_path(call_)) : PathConditions();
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
    locks.update_locked_file();
    return path;
  }

 private:
  std::unexpected<Error> make_moved_error() const {
    return make_error(ErrorCode::kConflict, "the head of {} has moved since {}", quote_name(edit_.target.name),
                      edit_.part_count == 0 ? "it was cloned" : "the edit began");
  }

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
      return inode.uid == call_.caller.uid ? Status() : call_.check_access(inode, S_IROTH, parts_[index].name);
    });
  }

  Result<metadata::Origin> find_common_origin(InodeId id) const {
    const auto first_origin = metadata::find_origin(sources_.front().inode);
    for (size_t index = 0; index < parts_.size(); ++index) {
      const auto origin = metadata::find_origin(sources_[index].inode);
      // With another inode, the origin may be in the history of a file that the target has replaced.
      if (!origin || (origin->inode_id != id && !edit_.replaces_head)) {
        return make_error(origin ? ErrorCode::kConflict : ErrorCode::kInvalidArgument,
                          "{} was not made by `sparsefs clone` from the file that is now {}", parts_[index].name,
                          quote_name(edit_.target.name));
      }
      if (origin != first_origin) {
        return make_error(ErrorCode::kConflict, "{} and {} are clones of different revisions, {} and {}",
                          parts_.front().name, parts_[index].name, first_origin->sequence, origin->sequence);
      }
    }
    return *first_origin;
  }

  // Returns a revision with the bytes that the parts began with.
  Result<PinnedInode> pin_base(const metadata::Origin& origin) const {
    if (edit_.part_count > 0) {
      const auto base = session_.pin_head(edit_.get_base_copy_id(), {}, call_.make_context());
      // The parts of a new file, and a copy of another source, have no such file.
      return has_error_code(base, ErrorCode::kStale) && (origin.inode_id == 0 || parts_.size() == 1) ? PinnedInode()
                                                                                                     : base;
    }
    auto base = session_.pin_history(head_.inode.id, origin.sequence, call_.make_context());
    if (!has_error_code(base, ErrorCode::kNotFound)) return base;
    return make_error(ErrorCode::kNotFound, "the origin of the clones, revision {}, is not in the history of {}",
                      origin.sequence, quote_name(edit_.target.name));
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
    if (edit_.part_count > 1) TRY(check_no_new_hole(base_revision, changes));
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

  Result<metadata::CommitResult> send_commit(const metadata::CommitRequest& request) const {
    auto result = session_.commit(request, call_.make_context());
    if (has_error_code(result, ErrorCode::kStale)) {
      TRY(metadata::check_edit_is_live(call_.etcd, edit_, call_.make_context()));
      return make_moved_error();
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

Result<PathConditions> commit_parts(const EditCall& call, std::span<const Part> parts, const EntryName& name, InodeId id) {
  return PartCommitter(call, parts, name).commit_parts(id);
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
