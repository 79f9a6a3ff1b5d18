#pragma once

#include <map>
#include <set>

#include "base/mutex.h"
#include "metadata/records.h"

namespace sparsefs::metadata {

class PinHandle;
struct SavedPinHandle;
struct SavedPinRegistry;

// One registration of a host. Fencing deletes its key and all its pins in one transaction, so while the key exists,
// so does every pin that the host has not released.
struct Registration {
  std::string session_id;
  etcd::Sequence create_revision = 0;

  etcd::Compare make_condition() const;
  bool operator==(const Registration&) const = default;
};

// Deletes a registration and its pins if `conditions` hold.
Result<bool> delete_registration(etcd::KeyValueStore& etcd, const std::string& session_id,
                                 std::vector<etcd::Compare> conditions, const CallContext& context);

// The pins that a session holds, and those that it has released but not yet deleted. Thread-safe.
class PinRegistry {
 public:
  // A pin that does not name its revision yet.
  struct UnresolvedPin {
    std::string pin_id;
    etcd::Sequence create_revision = 0;
    BasePinRecord record;
  };

  // Returns a new pin ID, which counts as held. `inode_id` is 0 for an upload pin.
  std::string add_pin(const Registration& registration, InodeId inode_id) EXCLUDES(mutex_);
  void set_unresolved(UnresolvedPin pin) EXCLUDES(mutex_);
  // After a commit, which also resolves the pin.
  void set_inode(const std::string& pin_id, InodeId inode_id) EXCLUDES(mutex_);
  void release_pin(const std::string& pin_id) EXCLUDES(mutex_);
  // For a pin whose key is already deleted.
  void untrack_pin(const std::string& pin_id) EXCLUDES(mutex_);
  bool has_upload_pin() EXCLUDES(mutex_);
  // The key is deleted before every pin that is released later, so no attempt that it guards outlives those.
  void release_waiter(std::string key) EXCLUDES(mutex_);

  Status delete_released_pins(etcd::KeyValueStore& etcd, const CallContext& context) EXCLUDES(mutex_);
  // Stores the revision of each unresolved pin, which the collector can look up only until etcd compacts it. The
  // pins that are added meanwhile wait for the next call.
  Status resolve_pins(etcd::KeyValueStore& etcd, const CallContext& context) EXCLUDES(mutex_);
  // Releases the stored pins that are not held: a delayed duplicate can create a pin again after its deletion.
  Status reconcile_pins(etcd::KeyValueStore& etcd, const Registration& registration, const CallContext& context)
      EXCLUDES(mutex_);

  // For a handover.
  SavedPinRegistry export_state() EXCLUDES(mutex_);
  void import_state(const SavedPinRegistry& saved) EXCLUDES(mutex_);
  SavedPinHandle export_pin(const PinHandle& handle) EXCLUDES(mutex_);
  void import_pin(const SavedPinHandle& saved) EXCLUDES(mutex_);

 private:
  Mutex mutex_;
  uint64_t pin_count_ GUARDED_BY(mutex_) = 0;
  std::map<std::string, InodeId> held_pins_ GUARDED_BY(mutex_);
  std::map<std::string, InodeId> released_pins_ GUARDED_BY(mutex_);
  std::set<std::string> released_waiters_ GUARDED_BY(mutex_);
  std::map<std::string, UnresolvedPin> unresolved_pins_ GUARDED_BY(mutex_);
};

// Holds a pin ID in a registry, and releases it on destruction.
class PinHandle {
 public:
  PinHandle(std::shared_ptr<PinRegistry> registry, Registration registration, InodeId inode_id)
      : registry_(std::move(registry)),
        registration_(std::move(registration)),
        pin_id_(registry_->add_pin(registration_, inode_id)) {}
  // For a pin that `registry` has imported.
  PinHandle(std::string pin_id, std::shared_ptr<PinRegistry> registry, Registration registration)
      : registry_(std::move(registry)), registration_(std::move(registration)), pin_id_(std::move(pin_id)) {}
  ~PinHandle() { registry_->release_pin(pin_id_); }
  PinHandle(const PinHandle&) = delete;
  PinHandle& operator=(const PinHandle&) = delete;

  const Registration& get_registration() const { return registration_; }
  const std::string& get_pin_id() const { return pin_id_; }

 private:
  const std::shared_ptr<PinRegistry> registry_;
  const Registration registration_;
  const std::string pin_id_;
};

}  // namespace sparsefs::metadata
