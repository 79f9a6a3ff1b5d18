#include "support/memory_session.h"

namespace sparsefs {

Result<metadata::PinnedInode> MemorySession::pin_head(metadata::InodeId id, std::span<const metadata::EntryName>,
                                                      const CallContext& context) {
  TRY(check_request(context));
  const MutexLock lock(mutex_);
  if (removed_inode_ids_.contains(id)) return make_error(ErrorCode::kStale, "inode {} was removed", id);
  const StoredFile& file = files_[id];
  return metadata::PinnedInode{add_pin(id, file.heads.back()),
                               {.id = id, .mtime = file.mtime, .head = file.heads.back()}};
}

Result<metadata::PinnedInode> MemorySession::pin_history(metadata::InodeId id, etcd::Sequence sequence,
                                                         const CallContext& context) {
  TRY(check_request(context));
  const MutexLock lock(mutex_);
  const auto head = find_retained(id, sequence);
  if (!head) return make_error(ErrorCode::kNotFound, "commit {} is not in the history of inode {}", sequence, id);
  return metadata::PinnedInode{add_pin(id, *head), {.id = id, .head = *head}};
}

Result<std::shared_ptr<metadata::BasePin>> MemorySession::copy_pin(metadata::BasePin& source,
                                                                   const format::Revision& revision,
                                                                   const CallContext& context) {
  TRY(check_request(context));
  const MutexLock lock(mutex_);
  const auto& pin = static_cast<RevisionPin&>(source);
  if (pin.registration != registration_ || pin.head.revision != revision) {
    return make_error(ErrorCode::kConflict, "the source pin no longer pins that revision");
  }
  return add_pin(pin.inode_id, pin.head);
}

Result<std::shared_ptr<metadata::BasePin>> MemorySession::pin_uncommitted_revision(
    const metadata::RevisionPinRequest& request, const CallContext& context) {
  TRY(check_request(context));
  const MutexLock lock(mutex_);
  const auto& base_pin = static_cast<RevisionPin&>(*request.base_pin);
  if (base_pin.head.revision != request.base) return make_error(ErrorCode::kConflict, "the base pin has moved");
  TRY(check_pins(request));
  auto pin = add_pin(base_pin.inode_id, {request.revision});
  pin->is_committed = false;
  return pin;
}

Status MemorySession::renew_pin(metadata::BasePin& base_pin, const CallContext& context) {
  TRY(check_request(context));
  const MutexLock lock(mutex_);
  auto& pin = static_cast<RevisionPin&>(base_pin);
  if (pin.registration == registration_) return {};
  const auto head = find_retained(pin.inode_id, pin.head.sequence);
  if (!pin.is_committed || (pin.head.revision.root && (!head || head->revision != pin.head.revision))) {
    return make_error(ErrorCode::kFenced, "the pinned revision is not retained");
  }
  pin.registration = registration_;
  return {};
}

Result<std::shared_ptr<metadata::UploadPin>> MemorySession::create_upload_pin(const CallContext& context) {
  TRY(check_request(context));
  std::shared_ptr<metadata::UploadPin> pin;
  {
    const MutexLock lock(mutex_);
    pin = std::make_shared<metadata::UploadPin>(++sequence_);
    upload_pins_[sequence_] = pin;
  }
  if (after_request) after_request();
  return pin;
}

Result<metadata::CommitResult> MemorySession::commit(const metadata::CommitRequest& request,
                                                     const CallContext& context) {
  TRY(check_request(context));
  if (const auto code = commit_error.load()) return make_error(*code, "injected commit error");
  const bool drops_reply = drops_commit_replies;
  const metadata::CommitResult result = TRY(apply_commit(request));
  if (after_request) after_request();
  if (drops_reply) return make_error(ErrorCode::kUnavailable, "injected loss of a commit reply");
  const MutexLock lock(mutex_);
  static_cast<RevisionPin&>(*request.base_pin).unconfirmed_commit_id.clear();
  return result;
}

Result<metadata::CommitResult> MemorySession::apply_commit(const metadata::CommitRequest& request) {
  const MutexLock lock(mutex_);
  if (const auto outcome = outcomes_.find(request.commit_id); outcome != outcomes_.end()) {
    CHECK(outcome->second.has_value());  // A cancelled commit must not be sent again.
    return *outcome->second;
  }
  auto& pin = static_cast<RevisionPin&>(*request.base_pin);
  if (!pin.unconfirmed_commit_id.empty()) return make_error(ErrorCode::kConflict, "an earlier commit has applied");
  TRY(check_pins(request));
  const metadata::InodeId id = pin.inode_id;
  if (removed_inode_ids_.contains(id)) return make_error(ErrorCode::kStale, "inode {} was removed", id);
  if (on_commit) on_commit(id, request);
  const metadata::Head head{request.revision, ++sequence_};
  StoredFile& file = files_[id];
  if (request.is_draft) {
    file.drafts.push_back(head);
  } else {
    file.heads.push_back(head);
    if (file.heads.size() > kept_head_count) file.heads.erase(file.heads.begin());
    file.mtime = request.mtime;
    pin.head = head;
    pin.set_state({.head = head});
    pin.unconfirmed_commit_id = request.commit_id;
    for (const auto& upload_pin : request.upload_pins) upload_pins_.erase(upload_pin->get_upload_id());
  }
  return *(outcomes_[request.commit_id] = {.inode_id = id, .sequence = head.sequence});
}

Result<std::optional<metadata::CommitResult>> MemorySession::cancel_commit(const metadata::CommitRequest& request,
                                                                           const CallContext& context) {
  TRY(check_request(context));
  const MutexLock lock(mutex_);
  auto& pin = static_cast<RevisionPin&>(*request.base_pin);
  if (pin.unconfirmed_commit_id == request.commit_id) pin.unconfirmed_commit_id.clear();
  return outcomes_[request.commit_id];
}

MemorySession::Roots MemorySession::list_roots() {
  const MutexLock lock(mutex_);
  Roots roots{.max_upload_id = sequence_};
  for (const auto& [id, file] : files_) {
    for (const metadata::Head& head : file.heads) roots.revisions.push_back(head.revision);
    for (const metadata::Head& draft : file.drafts) roots.revisions.push_back(draft.revision);
  }
  std::erase_if(revision_pins_, [](const auto& pin) { return pin.expired(); });
  for (const auto& weak_pin : revision_pins_) {
    const auto pin = weak_pin.lock();
    if (pin && pin->registration == registration_) roots.revisions.push_back(pin->head.revision);
  }
  std::erase_if(upload_pins_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [id, pin] : upload_pins_) roots.pinned_upload_ids.push_back(id);
  return roots;
}

metadata::Head MemorySession::get_head(metadata::InodeId id) {
  const MutexLock lock(mutex_);
  return files_[id].heads.back();
}

void MemorySession::fence() {
  const MutexLock lock(mutex_);
  ++registration_;
  upload_pins_.clear();
}

void MemorySession::remove_inode(metadata::InodeId id) {
  const MutexLock lock(mutex_);
  files_.erase(id);
  removed_inode_ids_.insert(id);
}

void MemorySession::replace_head_revision(metadata::InodeId id, const format::Revision& revision) {
  const MutexLock lock(mutex_);
  files_.at(id).heads.back().revision = revision;
}

Status MemorySession::check_request(const CallContext& context) const {
  if (context.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the request was cancelled");
  return before_request ? before_request() : Status();
}

std::shared_ptr<MemorySession::RevisionPin> MemorySession::add_pin(metadata::InodeId id, const metadata::Head& head) {
  auto pin = std::make_shared<RevisionPin>();
  pin->inode_id = id;
  pin->head = head;
  pin->set_state({.head = head});
  pin->registration = registration_;
  revision_pins_.push_back(pin);
  return pin;
}

std::optional<metadata::Head> MemorySession::find_retained(metadata::InodeId id, etcd::Sequence sequence) {
  const auto file = files_.find(id);
  // The head of a new file is not in the history.
  if (file == files_.end() || sequence == 0) return std::nullopt;
  for (const auto* heads : {&file->second.heads, &file->second.drafts}) {
    const auto head = std::ranges::find(*heads, sequence, &metadata::Head::sequence);
    if (head != heads->end()) return *head;
  }
  return std::nullopt;
}

template <typename Request>
Status MemorySession::check_pins(const Request& request) const {
  bool is_valid = static_cast<RevisionPin&>(*request.base_pin).registration == registration_;
  for (const auto& pin : request.source_pins) is_valid &= static_cast<RevisionPin&>(*pin).registration == registration_;
  for (const auto& pin : request.upload_pins) is_valid &= upload_pins_.contains(pin->get_upload_id());
  if (!is_valid) return make_error(ErrorCode::kFenced, "a pin of the request is no longer valid");
  return {};
}

}  // namespace sparsefs
