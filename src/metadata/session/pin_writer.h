#pragma once

#include "metadata/session/host_registrar.h"

namespace sparsefs::metadata {

struct PinRequest {
  std::optional<BasePinRecord> base;  // Absent for an upload pin.
  std::vector<etcd::Compare> conditions;
  bool reads_inode = false;
  bool adds_spare_upload_pin = false;  // Unless there is one.
  AttachedRead* attached_read = nullptr;
};

struct CreatedPin {
  std::shared_ptr<const PinHandle> handle;
  etcd::Sequence create_revision = 0;
  std::vector<etcd::KeyValue> inode_keys;  // If `reads_inode`, and the first copy of the transaction succeeded.
};

// Writes the keys of new pins. A write often follows an open at once, so a base pin's transaction can also create a
// spare upload pin, which saves the write a round trip. A spare that nobody takes holds back nothing, and is released
// when it expires. Thread-safe.
class PinWriter {
 public:
  using Activation = std::function<std::shared_ptr<BasePin>(const CreatedPin&, const Head&)>;

  PinWriter(etcd::KeyValueStore& etcd, HostRegistrar& registrar) : etcd_(etcd), registrar_(registrar) {}

  const std::shared_ptr<PinRegistry>& get_registry() const { return registry_; }
  // No other call may run beside it.
  void adopt_registry(std::shared_ptr<PinRegistry> registry) { registry_ = std::move(registry); }

  // Returns nothing if one of the request's conditions failed. Registers again if this host was fenced.
  Result<std::optional<CreatedPin>> create_pin(const PinRequest& request, const CallContext& context) EXCLUDES(mutex_);
  Result<std::shared_ptr<UploadPin>> create_upload_pin(const CallContext& context) EXCLUDES(mutex_);
  // PreparedPin::activate returns the result of `activate`.
  PreparedPin prepare_pin(InodeId new_file_id, Activation activate) EXCLUDES(mutex_);
  // Adds the creation of a spare to `writes`, whose transaction must require `registration`. If that succeeds, call the
  // result with its revision.
  std::function<void(etcd::Sequence)> prepare_spare_upload_pin(const Registration& registration,
                                                               std::vector<etcd::Operation>& writes) EXCLUDES(mutex_);
  std::shared_ptr<UploadPin> take_spare_upload_pin() EXCLUDES(mutex_);
  void release_expired_spare() EXCLUDES(mutex_);

 private:
  struct SpareUploadPin {
    std::shared_ptr<const PinHandle> handle;  // Null if there is none.
    Deadline expiry;
  };

  void add_base_pin_writes(const PinHandle& handle, const BasePinRecord& pin,
                           std::vector<etcd::Operation>& writes) const;
  // Does nothing if there is a spare.
  SpareUploadPin add_spare_write(const Registration& registration, std::vector<etcd::Operation>& writes)
      EXCLUDES(mutex_);
  // `revision` is that of the transaction that wrote `spare`.
  void keep_spare_upload_pin(const SpareUploadPin& spare, etcd::Sequence revision) EXCLUDES(mutex_);
  void expire_spare_upload_pin() REQUIRES(mutex_);

  etcd::KeyValueStore& etcd_;
  HostRegistrar& registrar_;
  std::shared_ptr<PinRegistry> registry_ = std::make_shared<PinRegistry>();
  Mutex mutex_;  // Ordered before those of HostRegistrar and PinRegistry.
  std::shared_ptr<UploadPin> spare_upload_pin_ GUARDED_BY(mutex_);
  Deadline spare_expiry_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::metadata
