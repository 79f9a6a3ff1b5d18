#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>

#include "base/mutex.h"
#include "etcd/restore_generation.h"
#include "metadata/session/session.h"

namespace sparsefs {

// The pin and commit rules of a Session in memory, with injected faults. It has no names: an inode is an empty file
// until its first commit. Thread-safe, except where noted.
class MemorySession : public metadata::Session {
 public:
  // What a collector would see at one instant.
  struct Roots {
    std::vector<format::Revision> revisions;
    std::vector<format::UploadId> pinned_upload_ids;
    format::UploadId max_upload_id = 0;
  };

  Result<metadata::PinnedInode> pin_head(metadata::InodeId id, std::span<const metadata::EntryName> expected_names,
                                         const CallContext& context) override;
  Result<metadata::PinnedInode> pin_history(metadata::InodeId id, etcd::Sequence sequence,
                                            const CallContext& context) override;
  Result<std::shared_ptr<metadata::BasePin>> copy_pin(metadata::BasePin& source, const format::Revision& revision,
                                                      const CallContext& context) override;
  Result<std::shared_ptr<metadata::BasePin>> pin_uncommitted_revision(const metadata::RevisionPinRequest& request,
                                                                      const CallContext& context) override;
  Status renew_pin(metadata::BasePin& pin, const CallContext& context) override;
  Result<std::shared_ptr<metadata::UploadPin>> create_upload_pin(const CallContext& context) override;
  Result<metadata::CommitResult> commit(const metadata::CommitRequest& request, const CallContext& context) override;
  Result<std::optional<metadata::CommitResult>> cancel_commit(const metadata::CommitRequest& request,
                                                              const CallContext& context) override;
  std::optional<metadata::PreparedPin> prepare_pin(metadata::InodeId) override { return std::nullopt; }
  Result<std::shared_ptr<metadata::BasePin>> pin_image_revision(const std::string&, metadata::InodeId,
                                                                const metadata::Head&, const CallContext&) override {
    return make_error(ErrorCode::kNotFound, "there are no image roots");
  }
  Status mark_synced(metadata::BasePin&, etcd::Sequence, const CallContext&) override { return {}; }
  bool is_compaction_pending(metadata::InodeId) override { return false; }
  uint64_t get_format_version() override { return format_version; }

  Roots list_roots() EXCLUDES(mutex_);
  metadata::Head get_head(metadata::InodeId id) EXCLUDES(mutex_);
  // Makes every existing pin invalid.
  void fence() EXCLUDES(mutex_);
  // Later pins of the inode, and commits to it, fail with kStale.
  void remove_inode(metadata::InodeId id) EXCLUDES(mutex_);
  // Replaces the head's revision and keeps its sequence, as compaction does.
  void replace_head_revision(metadata::InodeId id, const format::Revision& revision) EXCLUDES(mutex_);

  std::atomic<uint64_t> format_version = etcd::kSupportedFormatVersion;
  std::atomic<std::optional<ErrorCode>> commit_error;  // While set, commits fail with it and do not apply.
  std::atomic<bool> drops_commit_replies = false;      // Commits apply, and fail with kUnavailable.

  // Change these only while no request runs.
  size_t kept_head_count = 1;              // Of each inode. Drafts are all kept.
  std::function<Status()> before_request;  // Runs in each request; its error fails the request.
  // Runs when a commit applies, in commit order, and must not call the session.
  std::function<void(metadata::InodeId, const metadata::CommitRequest&)> on_commit;
  std::function<void()> after_request;  // Runs after each commit and each new upload pin, with no mutex held.

 private:
  struct RevisionPin : metadata::BasePin {
    metadata::InodeId inode_id = 0;
    metadata::Head head;
    std::string unconfirmed_commit_id;  // It has moved this pin, but its reply was lost.
    uint64_t registration = 0;
    bool is_committed = true;
  };

  struct StoredFile {
    std::vector<metadata::Head> heads{{}};  // Oldest first.
    std::vector<metadata::Head> drafts;
    Timestamp mtime;
  };

  Status check_request(const CallContext& context) const EXCLUDES(mutex_);
  Result<metadata::CommitResult> apply_commit(const metadata::CommitRequest& request) EXCLUDES(mutex_);
  std::shared_ptr<RevisionPin> add_pin(metadata::InodeId id, const metadata::Head& head) REQUIRES(mutex_);
  std::optional<metadata::Head> find_retained(metadata::InodeId id, etcd::Sequence sequence) REQUIRES(mutex_);
  // Fails with kFenced unless the pins of `request` are all valid.
  template <typename Request>
  Status check_pins(const Request& request) const REQUIRES(mutex_);

  Mutex mutex_;  // Also guards the fields of every RevisionPin.
  std::map<metadata::InodeId, StoredFile> files_ GUARDED_BY(mutex_);
  std::set<metadata::InodeId> removed_inode_ids_ GUARDED_BY(mutex_);
  std::vector<std::weak_ptr<RevisionPin>> revision_pins_ GUARDED_BY(mutex_);
  std::map<format::UploadId, std::weak_ptr<metadata::UploadPin>> upload_pins_ GUARDED_BY(mutex_);
  // By commit ID. Nothing means that the commit was cancelled.
  std::map<std::string, std::optional<metadata::CommitResult>> outcomes_ GUARDED_BY(mutex_);
  etcd::Sequence sequence_ GUARDED_BY(mutex_) = 0;
  uint64_t registration_ GUARDED_BY(mutex_) = 0;
};

}  // namespace sparsefs
