#include "metadata/watch/watched_tree.h"

#include "base/context_factory.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

bool is_in_subtree(std::string_view path, std::string_view subtree) {
  return path.starts_with(subtree) && (path.size() == subtree.size() || path[subtree.size()] == '/');
}

bool has_ancestor(const std::set<std::string>& subtrees, std::string path) {
  while (!path.empty()) {
    path.resize(path.rfind('/'));
    if (subtrees.contains(path)) return true;
  }
  return false;
}

// Reads subtrees at one sequence.
struct SubtreeReader {
  Status read_entry(const std::string& parent_path, const WatchedTree::Entry& parent, const std::string& name) {
    const auto result = TRY(
        etcd.execute({.on_success = {etcd::Get{.key = keys::format_entry({parent.id, name}), .revision = sequence}}},
                     contexts.make_context()));
    for (const etcd::KeyValue& key : result.results.at(0)) TRY(add_entry(parent_path, parent, key));
    return {};
  }

  Status add_entry(const std::string& parent_path, const WatchedTree::Entry& parent, const etcd::KeyValue& key) {
    const EntryRecord record = TRY(decode_entry(key));
    const std::string path = parent_path + "/" + key.key.substr(keys::format_entry({parent.id, ""}).size());
    const WatchedTree::Entry* const known = tree.find_entry(path);
    entries[path] = {record.id, record.is_directory, std::max(parent.name_sequence, key.mod_revision),
                     known != nullptr ? known->head_sequence : 0, known != nullptr ? known->head_inode_id : 0};
    if (record.is_directory) unread_directories.push_back(path);
    if (known != nullptr || tree.get_entry_count() + ++new_entry_count <= WatchedTree::kMaxEntryCount) return {};
    return make_error(ErrorCode::kTooLarge, "a watch covers at most {} files and directories",
                      WatchedTree::kMaxEntryCount);
  }

  Status read_directories() {
    for (; !unread_directories.empty(); unread_directories.pop_front()) {
      const std::string& path = unread_directories.front();
      const WatchedTree::Entry& directory = entries.at(path);
      if (tree.is_in_target(path)) {
        const auto add_child = [&](const etcd::KeyValue& key) { return add_entry(path, directory, key); };
        TRY(etcd.scan(keys::format_prefix(keys::kEntries, directory.id), sequence, add_child, contexts.make_context()));
      } else {
        const std::string rest = tree.get_target().substr(path.size() + 1);
        TRY(read_entry(path, directory, rest.substr(0, rest.find('/'))));
      }
    }
    return {};
  }

  const WatchedTree& tree;
  etcd::KeyValueStore& etcd;
  const etcd::Sequence sequence;
  const ContextFactory contexts;
  WatchedTree::Entries entries;
  std::deque<std::string> unread_directories;
  size_t new_entry_count = 0;
};

}  // namespace

WatchedTree::WatchedTree(InodeId root_id, std::string target) : target_(std::move(target)) {
  replace_entries({}, {{"", {root_id, true}}});
}

const WatchedTree::Entry* WatchedTree::find_entry(const std::string& path) const {
  const auto found = entries_.find(path);
  return found == entries_.end() ? nullptr : &found->second;
}

bool WatchedTree::is_in_target(std::string_view path) const { return is_in_subtree(path, target_); }

void WatchedTree::add_changes(std::span<const MetadataChange> changes, Invalidation& invalidation) const {
  for (const MetadataChange& change : changes) {
    for (auto known = paths_.lower_bound({change.inode_id, ""});
         known != paths_.end() && known->first == change.inode_id; ++known) {
      std::string path(known->second);
      if (change.name.empty()) {
        invalidation.files.insert(std::move(path));
      } else if (path += "/" + change.name; is_in_target(path) || is_in_subtree(target_, path)) {
        invalidation.subtrees.insert(std::move(path));
      }
    }
  }
}

Result<WatchedTree::Entries> WatchedTree::read_entries(etcd::KeyValueStore& etcd, const Invalidation& invalidation,
                                                       etcd::Sequence sequence, const CallContext& context) const {
  SubtreeReader reader{*this, etcd, sequence, ContextFactory(context)};
  for (const std::string& path : invalidation.subtrees) {
    if (path.empty()) {
      reader.entries[path] = entries_.at(path);
      reader.unread_directories.push_back(path);
    } else if (!has_ancestor(invalidation.subtrees, path)) {
      const std::string parent_path = path.substr(0, path.rfind('/'));
      TRY(reader.read_entry(parent_path, entries_.at(parent_path), path.substr(parent_path.size() + 1)));
    }
  }
  TRY(reader.read_directories());
  for (const std::string& path : invalidation.files) {
    if (invalidation.subtrees.contains(path) || has_ancestor(invalidation.subtrees, path)) continue;
    reader.entries[path] = entries_.at(path);
  }
  return std::move(reader.entries);
}

void WatchedTree::replace_entries(const Invalidation& invalidation, const Entries& entries) {
  for (const std::string& path : invalidation.subtrees) {
    erase_entries(entries_.lower_bound(path), entries_.upper_bound(path));
    erase_entries(entries_.lower_bound(path + '/'), entries_.lower_bound(etcd::get_prefix_end(path + '/')));
  }
  for (const auto& [path, entry] : entries)
    paths_.emplace(entry.id, entries_.insert_or_assign(path, entry).first->first);
}

void WatchedTree::erase_entries(Entries::iterator first, Entries::iterator last) {
  for (const auto& [path, entry] : std::ranges::subrange(first, last)) paths_.erase({entry.id, path});
  entries_.erase(first, last);
}

}  // namespace sparsefs::metadata
