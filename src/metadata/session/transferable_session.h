#pragma once

#include "metadata/session/etcd_session.h"
#include "metadata/session/pin_registry.h"

namespace sparsefs::metadata {

struct SessionState {
  Registration registration;
  std::shared_ptr<PinRegistry> registry;
  std::vector<std::shared_ptr<BasePin>> base_pins;
  etcd::Sequence observed_revision = 0;
};

// A session whose registration and pins can move to another process.
class TransferableSession : public Session {
 public:
  // Sends a heartbeat now, which registers again after fencing or a metadata restore.
  virtual Status refresh_registration(const CallContext& context) = 0;

  // No other call may run beside the following.
  // Registers a new session, and resumes it.
  virtual Status start(const CallContext& context) = 0;
  // Fails if there are uncommitted uploads, unless the cluster still uses the S3 prefix that has them. Only this
  // process can tell.
  virtual Status check_upload_location(const CallContext& context) = 0;
  // Until resume(), it sends no heartbeat and deletes no pin, not even at its destruction.
  virtual SessionState suspend() = 0;
  // For a new session, in place of start(). Fails if this cluster does not have the registration.
  virtual Status adopt_state(const SessionState& state, const CallContext& context) = 0;
  // After every pin has been loaded. Fails if there are uncommitted uploads and this process has postponed a move to
  // its S3 prefix, which the old one's check_upload_location() cannot have seen.
  virtual Status check_adopted_uploads() = 0;
  // Does nothing unless the session is suspended.
  virtual void resume() = 0;
};

// The result is suspended, and has no registration.
std::unique_ptr<TransferableSession> create_session(etcd::KeyValueStore& etcd, HostInfo host);

}  // namespace sparsefs::metadata
