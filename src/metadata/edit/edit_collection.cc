#include "metadata/edit/edit_collection.h"

#include <ranges>

#include "base/context_factory.h"
#include "base/metrics.h"
#include "etcd/compaction_retry.h"
#include "metadata/edit/edit_record.h"
#include "metadata/edit/replacement_marks.h"
#include "metadata/keys.h"
#include "metadata/namespace/namespace.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kConcurrency = 16;
// How long a client has to open the lease of a new edit. A wrong clock can only fail that open.
constexpr Duration kPendingTimeout = std::chrono::minutes(10);
constexpr const char* kCollectionAttribute = "system.sparsefs.collection";

// Collects one edit. A metadata restore can bring its trees back to life, and creates its record anew. So every update
// is conditional on that record, and fails with kNotFound after a restore.
class EditCollector {
 public:
  EditCollector(Namespace& directory_tree, ThreadPool& pool, const etcd::KeyValue& record,
                const ContextFactory& contexts)
      : directory_tree_(directory_tree),
        etcd_(directory_tree.get_etcd()),
        pool_(pool),
        has_same_record_(etcd::require_create_revision(record.key, record.create_revision)),
        contexts_(contexts) {}

  Status collect_edit(Edit edit, Timestamp now) {
    static auto& collected_count = get_counter("collected_edits", "Ended or abandoned edits that were removed");
    if (TRY(etcd_.get(edit.get_lease_key(), contexts_.make_context()))) {
      if (edit.start_sequence == 0 && now < edit.time + kPendingTimeout) return {};
      const auto has_no_pin = etcd::require_no_keys(keys::format_prefix(keys::kReaders, edit.get_lease_id()));
      if (!TRY(end_edit(etcd_, edit, {has_no_pin, has_same_record_}, contexts_.make_context()))) return {};
    }
    edit = TRY(read_edit(etcd_, edit.id, contexts_.make_context()));  // It may have been published since the scan.
    if (TRY(retains_previous_state(edit))) return remove_entries(edit.id, make_result_name(edit.id, edit.result_id));
    TRY(mark_previous_state(edit));
    TRY(remove_entries(edit.id, {}));
    if (const Status status = remove_directory(edit.get_entry_name()); !has_error_code(status, ErrorCode::kNotFound)) {
      TRY(status);
    }
    const etcd::Transaction deletion{{etcd::require_absent(keys::format_attributes(edit.id)), has_same_record_},
                                     {etcd::make_prefix_delete(edit.get_key_prefix())}};
    if (TRY(etcd_.execute(deletion, contexts_.make_context())).succeeded) collected_count.Increment();
    return {};
  }

 private:
  Status check_record() {
    if (TRY(etcd_.execute({{has_same_record_}}, contexts_.make_context())).succeeded) return {};
    return make_error(ErrorCode::kNotFound, "the edit was collected, or the metadata was restored");
  }

  CallerLocks make_fence() {
    return {.make_fence = [this, is_first_attempt = true](
                              std::span<const Inode> /*inodes*/) mutable -> Result<std::vector<etcd::Compare>> {
      if (!std::exchange(is_first_attempt, false)) TRY(check_record());
      return std::vector{has_same_record_};
    }};
  }

  Status remove_directory(const EntryName& name) {
    return directory_tree_.remove_directory(name, contexts_.make_context(), nullptr, make_fence());
  }

  // A result is in the directory of an edit until it is published, and again once a later edit has replaced it.
  Result<bool> retains_previous_state(const Edit& edit) {
    if (edit.result_id == 0) return false;
    const Result<Inode> result = directory_tree_.get_inode(edit.result_id, contexts_.make_context());
    if (has_error_code(result, ErrorCode::kNotFound)) return false;
    if (!TRY(result).extended_attributes.contains(kPreviousAttribute)) return false;
    return TRY(directory_tree_.get_inode(result->parent, contexts_.make_context())).parent != kEditRootId;
  }

  // Readers may still hold its directories.
  Status mark_previous_state(const Edit& edit) {
    const auto top =
        TRY(etcd_.get(keys::format_entry(make_result_name(edit.id, edit.result_id)), contexts_.make_context()));
    if (!top || TRY(decode_entry(*top)).id == edit.result_id) return {};
    for (std::vector<InodeId> ids{TRY(decode_entry(*top)).id}; !ids.empty();) {
      std::vector<std::vector<InodeId>> subdirectory_ids(ids.size());
      TRY(pool_.run_parallel(ids.size(), kConcurrency, [&](size_t index) -> Status {
        subdirectory_ids[index] = TRY(mark_directory(ids[index]));
        return {};
      }));
      ids = subdirectory_ids | std::views::join | std::ranges::to<std::vector>();
    }
    if (sleep_unless_stopped(kCollectionMarkDelay, contexts_.get_stop_token())) return {};
    return make_error(ErrorCode::kCancelled, "the collection of {} was stopped", format_edit_name(edit.id));
  }

  // Returns the subdirectories.
  Result<std::vector<InodeId>> mark_directory(InodeId id) {
    const CallContext context = contexts_.make_context();
    while (true) {
      StoredInode stored = TRY(read_inode(etcd_, id, 0, context));
      if (!stored.inode.extended_attributes.emplace(kCollectionAttribute, "").second) break;
      const etcd::Put put = make_attributes_put(stored.inode);
      const etcd::Transaction update{
          {etcd::require_mod_revision(put.key, stored.attributes_revision), has_same_record_}, {put}};
      if (TRY(etcd_.execute(update, context)).succeeded) break;
      TRY(check_record());
    }
    return etcd::retry_while_compacted(context, [&]() -> Result<std::vector<InodeId>> {
      std::vector<InodeId> ids;
      const std::string prefix = keys::format_prefix(keys::kSubdirectories, id);
      const auto add_id = [&](const etcd::KeyValue& key) -> Status {
        ids.push_back(TRY(keys::parse_number(key.key, prefix)));
        return {};
      };
      TRY(etcd_.scan(prefix, 0, add_id, context));
      return ids;
    });
  }

  struct Directory {
    EntryName name;
    InodeId id = 0;
    bool has_no_files = false;
  };

  // Removes all below directory `id`, except the tree at `kept_name`. A tree can have any depth, so this has its own
  // stack. It takes a batch of directories at a time, each once for its files and once for itself.
  Status remove_entries(InodeId id, const EntryName& kept_name) {
    std::vector<Directory> stack = TRY(remove_files(id, kept_name));
    while (!stack.empty()) {
      const bool has_no_files = stack.back().has_no_files;
      // The directories of a batch have one parent, so none is in another.
      const auto is_in_batch = [&](const Directory& directory) {
        return directory.has_no_files == has_no_files && directory.name.parent == stack.back().name.parent;
      };
      const size_t count = std::ranges::distance(stack | std::views::reverse | std::views::take(kConcurrency) |
                                                 std::views::take_while(is_in_batch));
      const std::span<Directory> batch = std::span(stack).last(count);
      std::vector<std::vector<Directory>> subdirectories(count);
      TRY(pool_.run_parallel(count, kConcurrency, [&](size_t index) -> Status {
        if (has_no_files) return remove_directory(batch[index].name);
        subdirectories[index] = TRY(remove_files(batch[index].id, kept_name));
        batch[index].has_no_files = true;
        return {};
      }));
      if (has_no_files) stack.resize(stack.size() - count);
      std::ranges::move(subdirectories | std::views::join, std::back_inserter(stack));
    }
    return {};
  }

  // Returns the subdirectories, which are all that remains.
  Result<std::vector<Directory>> remove_files(InodeId id, const EntryName& kept_name) {
    // The marks of a replaced directory refuse the removal of its entries.
    TRY(etcd_.execute({{has_same_record_}, {etcd::make_prefix_delete(format_replacement_marks(id))}},
                      contexts_.make_context()));
    std::vector<Directory> subdirectories;
    etcd::Get page = etcd::make_prefix_get(keys::format_entry({id}));
    page.limit = kDirectoryPageSize;
    for (const size_t prefix_length = page.key.size();;) {
      const auto entries = TRY(etcd_.execute({.on_success = {page}}, contexts_.make_context())).results.at(0);
      std::vector<EntryName> names;
      for (const etcd::KeyValue& key : entries) {
        const EntryName name{id, key.key.substr(prefix_length)};
        const EntryRecord entry = TRY(decode_entry(key));
        if (!entry.is_directory) names.push_back(name);
        if (entry.is_directory && name != kept_name) subdirectories.push_back({name, entry.id});
      }
      TRY(pool_.run_parallel(names.size(), kConcurrency, [&](size_t index) -> Status {
        TRY(directory_tree_.unlink(names[index], contexts_.make_context(), nullptr, make_fence()));
        return {};
      }));
      if (entries.size() < page.limit) return subdirectories;
      page.key = entries.back().key + '\0';
    }
  }

  Namespace& directory_tree_;
  etcd::KeyValueStore& etcd_;
  ThreadPool& pool_;
  const etcd::Compare has_same_record_;
  const ContextFactory& contexts_;
};

}  // namespace

Status collect_edits(etcd::KeyValueStore& etcd, Timestamp min_result_time, const CallContext& context) {
  const ContextFactory contexts(context);
  std::vector<std::pair<Edit, etcd::KeyValue>> edits;  // Each with its record.
  const auto add_edit = [&](const etcd::KeyValue& key) -> Status {
    if (!key.key.ends_with("/record")) return {};
    const Edit edit = TRY(decode_edit(key));
    if (edit.result_id == 0 || edit.time >= min_result_time) edits.emplace_back(edit, key);
    return {};
  };
  TRY(etcd::retry_while_compacted(context, [&] {
    edits.clear();
    return etcd.scan(kEditKeys, 0, add_edit, context);
  }));
  if (edits.empty()) return {};
  const auto directory_tree = TRY(Namespace::open(etcd, contexts.make_context()));
  ThreadPool pool("collect-edits", kConcurrency);
  return pool.run_parallel(edits.size(), kConcurrency, [&, now = get_wall_time()](size_t index) {
    const auto& [edit, record] = edits[index];
    const Status status = EditCollector(*directory_tree, pool, record, contexts).collect_edit(edit, now);
    // Another collector was first, or an orphaned process still creates files. The next pass sees what is left.
    return has_error_code(status, ErrorCode::kNotFound) || has_error_code(status, ErrorCode::kNotEmpty) ? Status()
                                                                                                        : status;
  });
}

bool is_being_collected(const Inode& directory) { return directory.extended_attributes.contains(kCollectionAttribute); }

Result<bool> is_in_previous_state(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  // An entry of an edit's directory is a part or a previous state.
  for (Inode child; id != kRootInodeId;) {
    TRY(check_context(context, "reading the ancestors of a directory"));
    Inode directory = TRY(read_inode(etcd, id, 0, context)).inode;
    if (directory.parent == kEditRootId) return !is_working_copy(child);
    id = directory.parent;
    child = std::move(directory);
  }
  return false;
}

}  // namespace sparsefs::metadata
