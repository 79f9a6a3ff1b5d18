#include "metadata/namespace/inode_paths.h"

#include "etcd/compaction_hold.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {

Result<std::map<InodeId, std::string>> find_inode_paths(etcd::KeyValueStore& etcd, const std::set<InodeId>& ids,
                                                        const CallContext& context) {
  std::map<InodeId, EntryName> names;
  const auto add_entry = [&](const etcd::KeyValue& key) -> Status {
    const EntryRecord entry = TRY(decode_entry(key));
    if (entry.is_directory || ids.contains(entry.id)) {
      names[entry.id] = {TRY(keys::parse_number(key.key, keys::kEntries)),
                         key.key.substr(keys::kEntries.size() + keys::kNumberLength + 1)};
    }
    return {};
  };
  TRY(etcd::retry_with_compaction_hold(etcd, context, [&](const CallContext& attempt) {
    names.clear();
    return etcd.scan(std::string(keys::kEntries), 0, add_entry, attempt);
  }));
  std::map<InodeId, std::string> paths;
  for (const InodeId id : ids) {
    for (auto name = names.find(id); name != names.end(); name = names.find(name->second.parent)) {
      paths[id].insert(0, "/" + name->second.name);
    }
  }
  return paths;
}

}  // namespace sparsefs::metadata
