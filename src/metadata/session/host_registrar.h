#pragma once

#include <atomic>

#include "metadata/session/live_peers.h"
#include "metadata/session/pin_registry.h"

namespace sparsefs::metadata {

// The registration of this host, which it replaces after fencing. Thread-safe.
class HostRegistrar {
 public:
  HostRegistrar(etcd::KeyValueStore& etcd, HostInfo host) : etcd_(etcd), host_(std::move(host)) {}

  const HostInfo& get_host() const { return host_; }
  Registration get_registration() EXCLUDES(mutex_);
  void adopt_registration(Registration registration) EXCLUDES(mutex_);
  // Registers again, unless `fenced` has been replaced already. The first registration replaces an empty one.
  Status replace_registration(const Registration& fenced, const CallContext& context) EXCLUDES(mutex_);
  // Registers again if this host was fenced.
  Status send_heartbeat(const CallContext& context) EXCLUDES(mutex_);

  // For CommitEnvironment::observed_revision.
  etcd::Sequence get_observed_revision() const { return observed_revision_; }
  void set_observed_revision(etcd::Sequence revision) { observed_revision_ = revision; }

 private:
  etcd::KeyValueStore& etcd_;
  const HostInfo host_;
  const std::string process_id_ = generate_process_id();
  std::atomic<etcd::Sequence> observed_revision_ = 0;
  Mutex mutex_;
  Registration registration_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::metadata
