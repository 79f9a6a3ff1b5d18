#include "metadata/session/pin_writer.h"

#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// An older spare could be from before a fencing that this host has not noticed yet.
constexpr Duration kSpareUploadPinLifetime{1000};

}  // namespace

Result<std::optional<CreatedPin>> PinWriter::create_pin(const PinRequest& request, const CallContext& context) {
  for (;;) {
    const Registration registration = registrar_.get_registration();
    const auto handle =
        std::make_shared<const PinHandle>(registry_, registration, request.base ? request.base->inode_id : 0);
    const std::string& pin_id = handle->get_pin_id();
    const std::string key = request.base ? keys::format_base_pin(pin_id) : keys::format_upload_pin(pin_id);
    etcd::Transaction transaction{request.conditions};
    if (request.attached_read != nullptr) transaction.on_success = request.attached_read->transaction.on_success;
    const auto stored_pin = transaction.add_get({key}, etcd::Branch::kFailure);
    const auto stored_host = transaction.add_get({keys::format_host(registration.session_id)}, etcd::Branch::kFailure);
    std::optional<etcd::ResultHandle> inode_keys;
    if (request.reads_inode) inode_keys = transaction.add_get(make_inode_get(request.base->inode_id));
    transaction.conditions.push_back(registration.make_condition());
    transaction.conditions.push_back(etcd::require_absent(key));
    if (request.base) {
      add_base_pin_writes(*handle, *request.base, transaction.on_success);
    } else {
      transaction.on_success.emplace_back(etcd::Put{key});
    }
    const SpareUploadPin spare =
        request.adds_spare_upload_pin ? add_spare_write(registration, transaction.on_success) : SpareUploadPin();

    const auto result = TRY(etcd_.execute(transaction, context));
    registrar_.set_observed_revision(result.revision);
    if (result.succeeded) keep_spare_upload_pin(spare, result.revision);
    if (result.succeeded && request.attached_read != nullptr) request.attached_read->result = result;
    if (result.succeeded && inode_keys) return CreatedPin{handle, result.revision, result.get_keys(*inode_keys)};
    if (result.succeeded) return CreatedPin{handle, result.revision};
    if (const etcd::KeyValue* pin = result.find_key(stored_pin)) return CreatedPin{handle, pin->create_revision};
    const etcd::KeyValue* host = result.find_key(stored_host);
    if (host != nullptr && host->create_revision == registration.create_revision) return std::nullopt;
    TRY(registrar_.replace_registration(registration, context));
  }
}

Result<std::shared_ptr<UploadPin>> PinWriter::create_upload_pin(const CallContext& context) {
  if (auto spare = take_spare_upload_pin()) return spare;
  const CreatedPin created = TRY(create_pin({}, context)).value();
  return std::make_shared<UploadPin>(created.create_revision, created.handle);
}

PreparedPin PinWriter::prepare_pin(InodeId new_file_id, Activation activate) {
  const Registration registration = registrar_.get_registration();
  const auto handle = std::make_shared<const PinHandle>(registry_, registration, new_file_id);
  PreparedPin prepared{{registration.make_condition()}};
  add_base_pin_writes(*handle, {new_file_id, Head()}, prepared.writes);
  const SpareUploadPin spare = add_spare_write(registration, prepared.writes);
  prepared.activate = [this, handle, spare, activate = std::move(activate)](const Head& head) {
    keep_spare_upload_pin(spare, head.sequence);
    return activate({handle, head.sequence}, head);
  };
  return prepared;
}

std::function<void(etcd::Sequence)> PinWriter::prepare_spare_upload_pin(const Registration& registration,
                                                                        std::vector<etcd::Operation>& writes) {
  return std::bind_front(&PinWriter::keep_spare_upload_pin, this, add_spare_write(registration, writes));
}

void PinWriter::release_expired_spare() {
  const MutexLock lock(mutex_);
  expire_spare_upload_pin();
}

void PinWriter::add_base_pin_writes(const PinHandle& handle, const BasePinRecord& pin,
                                    std::vector<etcd::Operation>& writes) const {
  writes.emplace_back(etcd::Put{keys::format_base_pin(handle.get_pin_id()), encode_base_pin(pin)});
  writes.emplace_back(
      etcd::Put{keys::format_reader(pin.inode_id, handle.get_pin_id()), encode_host(registrar_.get_host())});
}

PinWriter::SpareUploadPin PinWriter::add_spare_write(const Registration& registration,
                                                     std::vector<etcd::Operation>& writes) {
  const MutexLock lock(mutex_);
  expire_spare_upload_pin();
  if (spare_upload_pin_) return {};
  const auto handle = std::make_shared<const PinHandle>(registry_, registration, 0);
  writes.emplace_back(etcd::Put{keys::format_upload_pin(handle->get_pin_id())});
  return {handle, make_deadline(kSpareUploadPinLifetime)};
}

void PinWriter::keep_spare_upload_pin(const SpareUploadPin& spare, etcd::Sequence revision) {
  if (!spare.handle) return;
  const MutexLock lock(mutex_);
  spare_upload_pin_ = std::make_shared<UploadPin>(revision, spare.handle);
  spare_expiry_ = spare.expiry;
}

std::shared_ptr<UploadPin> PinWriter::take_spare_upload_pin() {
  const MutexLock lock(mutex_);
  expire_spare_upload_pin();
  return std::move(spare_upload_pin_);
}

void PinWriter::expire_spare_upload_pin() {
  if (!spare_upload_pin_) return;
  const bool is_fenced = spare_upload_pin_->get_handle().get_registration() != registrar_.get_registration();
  if (is_fenced || SteadyClock::now() >= spare_expiry_) spare_upload_pin_.reset();
}

}  // namespace sparsefs::metadata
