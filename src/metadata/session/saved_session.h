#pragma once

// The registration and the pins of a mount in a handover. Their keys stay in etcd, and the new process takes the old
// one's identity.

#include "base/object_table.h"
#include "metadata/session/transferable_session.h"

namespace sparsefs::metadata {

// After an export, the old process skips this many key numbers, so that it shares none with a new one that failed.
inline constexpr uint64_t kSkippedKeyCount = uint64_t{1} << 32;

// Reconciliation releases a held pin that has no SavedPinHandle.
struct SavedPinRegistry {
  uint64_t pin_count = 0;
  std::map<std::string, InodeId> released_pins;
  std::set<std::string> released_waiters;
};

struct SavedPinHandle {
  std::string pin_id;
  std::optional<InodeId> held_inode_id;
  std::optional<PinRegistry::UnresolvedPin> unresolved_pin;
  Registration registration;
};

struct SavedUploadPin {
  format::UploadId upload_id;
  ObjectIndex handle = 0;
};

struct SavedBasePin {
  BasePinState state;
  ObjectIndex handle = 0;
};

struct SavedSession {
  Registration registration;
  etcd::Sequence observed_revision = 0;
  SavedPinRegistry registry;
  std::vector<SavedPinHandle> pin_handles;
  std::vector<SavedUploadPin> upload_pins;
  std::vector<SavedBasePin> base_pins;
  std::vector<ObjectIndex> renewed_base_pins;  // SessionState::base_pins.
};

struct PinTables {
  ObjectTable<UploadPin> upload_pins;
  ObjectTable<BasePin> base_pins;
};

// Also saves each pin in `tables`, so it follows the export of their users.
SavedSession export_session(const SessionState& session, PinTables& tables);
// Fills `tables`.
SessionState import_session(const SavedSession& saved, PinTables& tables);

}  // namespace sparsefs::metadata
