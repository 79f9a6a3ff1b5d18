#include "metadata/session/file_holders.h"

#include "metadata/keys.h"
#include "metadata/locks/lock_table.h"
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

  const LockTable locks = TRY(LockTable::read(etcd, id, context));
  for (const LockTable::Entry& entry : locks.list_entries()) {
    const std::string host_name = entry.holder_id.substr(entry.holder_id.find('-') + 1);  // After the random ID.
    holders[host_name].lock_kinds.emplace(get_kind_name(entry.kind));
  }
  return holders;
}

}  // namespace sparsefs::metadata
