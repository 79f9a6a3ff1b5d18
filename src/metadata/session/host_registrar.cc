#include "metadata/session/host_registrar.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {

Registration HostRegistrar::get_registration() {
  const MutexLock lock(mutex_);
  return registration_;
}

void HostRegistrar::adopt_registration(Registration registration) {
  const MutexLock lock(mutex_);
  registration_ = std::move(registration);
}

// Concurrent callers derive the same session ID from `fenced`, so they make one registration between them.
Status HostRegistrar::replace_registration(const Registration& fenced, const CallContext& context) {
  const std::string session_id = std::format("{}-{:x}", process_id_, fenced.create_revision);
  const std::string key = keys::format_host(session_id);
  if (get_registration() != fenced) return {};
  etcd::Transaction transaction{{etcd::require_absent(key)},
                                {etcd::Put{key, encode_heartbeat(host_, etcd_.get_format_version())}}};
  const auto stored_host = transaction.add_get({key}, etcd::Branch::kBoth);
  const auto result = TRY(etcd_.execute(transaction, context));
  const MutexLock lock(mutex_);
  if (registration_ != fenced) return {};
  registration_ = {session_id, result.get_keys(stored_host).at(0).create_revision};
  if (fenced.create_revision != 0) {
    get_counter("session_fencings", "Times that this host found its registration and pins removed").Increment();
    spdlog::warn("this host was fenced and has registered again; its earlier pins are invalid");
  }
  return {};
}

Status HostRegistrar::send_heartbeat(const CallContext& context) {
  const Registration registration = get_registration();
  const etcd::Put heartbeat{keys::format_host(registration.session_id),
                            encode_heartbeat(host_, etcd_.get_format_version())};
  const auto result = TRY(etcd_.execute({{registration.make_condition()}, {heartbeat}}, context));
  observed_revision_ = result.revision;
  return result.succeeded ? Status() : replace_registration(registration, context);
}

}  // namespace sparsefs::metadata
