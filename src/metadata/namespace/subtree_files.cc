#include "metadata/namespace/subtree_files.h"

#include <deque>

#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// Together they keep a reply below the client's size limit.
constexpr size_t kGetsPerTransaction = 32;
constexpr uint64_t kEntriesPerGet = 256;

etcd::Get make_entries_get(InodeId directory_id) {
  etcd::Get get = etcd::make_prefix_get(keys::format_prefix(keys::kEntries, directory_id));
  get.limit = kEntriesPerGet;
  return get;
}

}  // namespace

Result<SubtreeFiles> list_subtree_files(etcd::KeyValueStore& etcd, InodeId directory_id, size_t max_entry_count,
                                        const CallContext& context) {
  SubtreeFiles files{.directory_ids = {directory_id}};
  std::deque<etcd::Get> gets{make_entries_get(directory_id)};
  for (size_t entry_count = 0; !gets.empty() && entry_count < max_entry_count;) {
    etcd::Transaction transaction;
    std::vector<std::pair<etcd::Get, etcd::ResultHandle>> reads;
    for (; !gets.empty() && reads.size() < kGetsPerTransaction; gets.pop_front()) {
      reads.emplace_back(gets.front(), transaction.add_get(gets.front()));
    }
    const auto result = TRY(etcd.execute(transaction, context));
    for (auto& [get, handle] : reads) {
      const std::vector<etcd::KeyValue>& stored = result.get_keys(handle);
      entry_count += stored.size();
      for (const etcd::KeyValue& key : stored) {
        const EntryRecord entry = TRY(decode_entry(key));
        (entry.is_directory ? files.directory_ids : files.ids).insert(entry.id);
        if (entry.is_directory) gets.push_back(make_entries_get(entry.id));
      }
      if (stored.size() < kEntriesPerGet) continue;
      get.key = stored.back().key + '\0';
      gets.push_back(std::move(get));
    }
  }
  files.is_complete = gets.empty();
  return files;
}

}  // namespace sparsefs::metadata
