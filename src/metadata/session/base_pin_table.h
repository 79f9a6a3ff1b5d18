#pragma once

#include "metadata/session/pin_writer.h"

namespace sparsefs::metadata {

// The base pins of one session: finds the revision for each new one, and renews them after fencing. Session documents
// the methods that it has too. Thread-safe.
class BasePinTable {
 public:
  BasePinTable(etcd::KeyValueStore& etcd, PinWriter& writer) : etcd_(etcd), writer_(writer) {}

  // `attached_read` may be null.
  Result<PinnedInode> pin_head(InodeId id, std::span<const EntryName> expected_names, AttachedRead* attached_read,
                               const CallContext& context);
  PreparedPin prepare_pin(InodeId new_file_id);
  Result<PinnedInode> pin_history(InodeId id, etcd::Sequence sequence, const CallContext& context);
  Result<std::shared_ptr<BasePin>> pin_image_revision(const std::string& root_key, InodeId id, const Head& head,
                                                      const CallContext& context);
  Result<std::shared_ptr<BasePin>> copy_pin(BasePin& source, const format::Revision& revision,
                                            const CallContext& context);
  Result<std::shared_ptr<BasePin>> pin_uncommitted_revision(const RevisionPinRequest& request,
                                                            const CallContext& context);
  Status renew_pin(BasePin& pin, const CallContext& context);
  // Renews the pins that are not valid under `registration`, since a reader never would.
  Status renew_invalid_pins(const Registration& registration, const CallContext& context) EXCLUDES(mutex_);

  std::vector<std::shared_ptr<BasePin>> list_base_pins() EXCLUDES(mutex_);
  void adopt_base_pins(std::span<const std::shared_ptr<BasePin>> pins) EXCLUDES(mutex_);

 private:
  Result<PinnedInode> try_pin_head(InodeId id, std::span<const EntryName> expected_names, AttachedRead* attached_read,
                                   const CallContext& context);
  Result<std::string> find_history_key(InodeId id, etcd::Sequence sequence, const CallContext& context);
  Result<BasePinState> pin_history_entry(InodeId id, const std::string& history_key, const CallContext& context);
  Result<BasePinState> pin_image_entry(const std::string& root_key, InodeId id, const Head& head,
                                       const CallContext& context);
  // For use within BasePin::run_update.
  Status renew_locked_pin(BasePin& pin, const CallContext& context);
  std::shared_ptr<BasePin> track_pin(BasePinState state) EXCLUDES(mutex_);

  etcd::KeyValueStore& etcd_;
  PinWriter& writer_;
  Mutex mutex_;
  std::vector<std::weak_ptr<BasePin>> base_pins_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::metadata
