#include "metadata/session/file_holders.h"

#include "metadata/keys.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {

Result<std::map<std::string, FileHolder>> list_file_holders(etcd::KeyValueStore& etcd, InodeId id,
                                                            const CallContext& context) {
  std::map<std::string, FileHolder> holders;
  const auto add_reader = [&](const etcd::KeyValue& key) -> Status {
    const HostInfo host = TRY(decode_host(key));
    holders[host.name].is_open = true;
    return {};
  };
  TRY(etcd.scan(keys::format_prefix(keys::kReaders, id), 0, add_reader, context));

  const std::string lock_prefix = keys::format_file_locks(id);
  const auto add_lock = [&](const etcd::KeyValue& key) -> Status {
    const std::string suffix = key.key.substr(lock_prefix.size());  // "<kind>/<random ID>-<host name>/<number>".
    const size_t dash_index = suffix.find('-', suffix.find('/'));
    const size_t end_index = suffix.rfind('/');
    if (dash_index >= end_index) return make_error(ErrorCode::kCorrupt, "lock key {} names no host", key.key);
    const std::string host_name = suffix.substr(dash_index + 1, end_index - dash_index - 1);
    holders[host_name].lock_kinds.insert(suffix.substr(0, suffix.find('/')));
    return {};
  };
  TRY(etcd.scan(lock_prefix, 0, add_lock, context));
  return holders;
}

}  // namespace sparsefs::metadata
