#pragma once

// The handover of a mount's pins and locks. Their keys stay in etcd, and the new process takes the old one's identity.

#include "base/state_archive.h"
#include "metadata/locks/cluster_locks.h"
#include "metadata/session/pin_registry.h"
#include "metadata/session/pins.h"

namespace sparsefs {

// After a save, the old process skips this many key numbers, so that it shares none with a new one that failed.
inline constexpr uint64_t kSkippedKeyCount = uint64_t{1} << 32;

// Carried by each PinHandle: held_pins_, unresolved_pins_. Reconciliation releases a pin that no saved object holds.
template <>
struct StateCodec<metadata::PinRegistry> {
  static void transfer(StateArchive& archive, metadata::PinRegistry& self) {
    const MutexLock lock(self.mutex_);
    TRANSFER_MEMBER(pin_count_);
    TRANSFER_MEMBER(released_pins_);
    TRANSFER_MEMBER(released_waiters_);
    if (!archive.is_loading()) self.pin_count_ += kSkippedKeyCount;
  }

  static void transfer_pin(StateArchive& archive, metadata::PinRegistry& self, const std::string& pin_id) {
    const auto transfer_entry = [&]<typename Value>(std::string_view name, std::map<std::string, Value>& entries) {
      std::optional<Value> entry;
      if (entries.contains(pin_id)) entry = entries[pin_id];
      archive.transfer_field(name, entry);
      if (entry) entries[pin_id] = *entry;
    };
    const MutexLock lock(self.mutex_);
    transfer_entry("held_inode_id", self.held_pins_);
    transfer_entry("unresolved_pin", self.unresolved_pins_);
  }
};

template <>
struct StateCodec<metadata::PinHandle> {
  using PinHandle = metadata::PinHandle;

  static std::unique_ptr<PinHandle> create(StateArchive& archive, const PinHandle* saved) {
    const auto registry = archive.transfer_argument("registry", saved, &PinHandle::registry_);
    const auto registration = archive.transfer_argument("registration", saved, &PinHandle::registration_);
    const auto pin_id = archive.transfer_argument("pin_id", saved, &PinHandle::pin_id_);
    return std::unique_ptr<PinHandle>(archive.should_create() ? new PinHandle(pin_id, registry, registration)
                                                              : nullptr);
  }

  static void transfer(StateArchive& archive, PinHandle& self) {
    StateCodec<metadata::PinRegistry>::transfer_pin(archive, *self.registry_, self.pin_id_);
  }
};

template <>
struct StateCodec<metadata::UploadPin> {
  using UploadPin = metadata::UploadPin;

  static std::unique_ptr<UploadPin> create(StateArchive& archive, const UploadPin* saved) {
    const auto upload_id = archive.transfer_argument("upload_id", saved, &UploadPin::upload_id_);
    const auto handle = archive.transfer_argument("handle", saved, &UploadPin::handle_);
    return archive.should_create() ? std::make_unique<UploadPin>(upload_id, handle) : nullptr;
  }

  static void transfer(StateArchive&, UploadPin&) {}
};

template <>
struct StateCodec<metadata::BasePin> {
  static void transfer(StateArchive& archive, metadata::BasePin& self) {
    const MutexLock lock(self.mutex_);
    TRANSFER_MEMBER(state_);
  }
};

template <>
struct StateCodec<metadata::LockKey> {
  static std::unique_ptr<metadata::LockKey> create(StateArchive& archive, const metadata::LockKey* saved) {
    metadata::LockKeyState state = saved != nullptr ? saved->get_state() : metadata::LockKeyState();
    archive.transfer_value(state);
    if (!archive.should_create()) return nullptr;
    return std::make_unique<metadata::LockKey>(archive.get_context<metadata::ClusterLocks>(), std::move(state));
  }

  static void transfer(StateArchive&, metadata::LockKey&) {}
};

// Both processes may send heartbeats meanwhile, and delete the same dropped keys.
template <>
struct StateCodec<metadata::ClusterLocks> {
  static void transfer(StateArchive& archive, metadata::ClusterLocks& self) {
    archive.set_context(self);
    self.visit_state([&](metadata::ClusterLockState& state) {
      archive.transfer_value(state);
      if (!archive.is_loading()) state.key_count += kSkippedKeyCount;
    });
  }
};

}  // namespace sparsefs
