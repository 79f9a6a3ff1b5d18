#include "metadata/session/saved_session.h"

namespace sparsefs::metadata {

// held_pins_ and unresolved_pins_ are in the results of export_pin().
SavedPinRegistry PinRegistry::export_state() {
  const MutexLock lock(mutex_);
  return {std::exchange(pin_count_, pin_count_ + kSkippedKeyCount), released_pins_, released_waiters_};
}

void PinRegistry::import_state(const SavedPinRegistry& saved) {
  const MutexLock lock(mutex_);
  pin_count_ = saved.pin_count;
  released_pins_ = saved.released_pins;
  released_waiters_ = saved.released_waiters;
}

SavedPinHandle PinRegistry::export_pin(const PinHandle& handle) {
  SavedPinHandle saved{.pin_id = handle.get_pin_id(), .registration = handle.get_registration()};
  const MutexLock lock(mutex_);
  if (held_pins_.contains(saved.pin_id)) saved.held_inode_id = held_pins_.at(saved.pin_id);
  if (unresolved_pins_.contains(saved.pin_id)) saved.unresolved_pin = unresolved_pins_.at(saved.pin_id);
  return saved;
}

void PinRegistry::import_pin(const SavedPinHandle& saved) {
  const MutexLock lock(mutex_);
  if (saved.held_inode_id) held_pins_[saved.pin_id] = *saved.held_inode_id;
  if (saved.unresolved_pin) unresolved_pins_[saved.pin_id] = *saved.unresolved_pin;
}

SavedSession export_session(const SessionState& session, PinTables& tables) {
  SavedSession saved{.registration = session.registration,
                     .observed_revision = session.observed_revision,
                     .registry = session.registry->export_state(),
                     .renewed_base_pins = tables.base_pins.add_objects(session.base_pins)};
  ObjectTable<const PinHandle> handles;
  for (const auto& pin : tables.upload_pins.list_objects())
    saved.upload_pins.push_back({pin->get_upload_id(), handles.add_object(pin->get_shared_handle())});
  for (const auto& pin : tables.base_pins.list_objects()) {
    SavedBasePin& saved_pin = saved.base_pins.emplace_back(pin->get_state());
    saved_pin.handle = handles.add_object(std::exchange(saved_pin.state.handle, nullptr));
  }
  for (const auto& handle : handles.list_objects()) saved.pin_handles.push_back(session.registry->export_pin(*handle));
  return saved;
}

SessionState import_session(const SavedSession& saved, PinTables& tables) {
  const auto registry = std::make_shared<PinRegistry>();
  registry->import_state(saved.registry);
  ObjectTable<const PinHandle> handles;
  for (const SavedPinHandle& handle : saved.pin_handles) {
    registry->import_pin(handle);
    handles.add_object(std::make_shared<PinHandle>(handle.pin_id, registry, handle.registration));
  }
  for (const SavedUploadPin& pin : saved.upload_pins)
    tables.upload_pins.add_object(std::make_shared<UploadPin>(pin.upload_id, handles.get_object(pin.handle)));
  for (const SavedBasePin& pin : saved.base_pins) {
    BasePinState state = pin.state;
    state.handle = handles.get_object(pin.handle);
    tables.base_pins.add_object(std::make_shared<BasePin>(std::move(state)));
  }
  return {saved.registration, registry, tables.base_pins.get_objects(saved.renewed_base_pins), saved.observed_revision};
}

}  // namespace sparsefs::metadata
