#include "metadata/watch/watched_tree.h"

#include <ranges>

#include "base/context_factory.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

constexpr size_t kMaxPathKeyCount = 32;

// With its nodes in the containers of a tree and of a read.
uint64_t estimate_entry_size(std::string_view path) { return 300 + path.size(); }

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
  using Entry = WatchedTree::Entry;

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
    const Entry entry{record.id,
                      record.is_directory,
                      std::max(parent.name_sequence, key.mod_revision),
                      known != nullptr ? known->head_sequence : 0,
                      known != nullptr ? known->head_inode_id : 0,
                      key.create_revision};
    const auto added = entries.insert_or_assign(path, entry).first;
    if (record.is_directory) unread_directories.push_back(&*added);
    if (entries.size() > max_entry_count) {
      return make_error(ErrorCode::kTooLarge, "a watch covers at most {} files and directories",
                        WatchedTree::kMaxEntryCount);
    }
    return reserve_memory(estimated_size += estimate_entry_size(path));
  }

  Status read_directories() {
    for (; !unread_directories.empty(); unread_directories.pop_front()) {
      const auto& [path, directory] = *unread_directories.front();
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
  const MemoryCheck& reserve_memory;
  const size_t max_entry_count;
  uint64_t estimated_size = tree.get_estimated_size();
  WatchedTree::Entries entries;
  std::deque<const WatchedTree::Entries::value_type*> unread_directories;
};

}  // namespace

WatchedTree::WatchedTree(InodeId root_id, std::string target) : target_(std::move(target)) {
  replace_entries({}, {{"", {root_id, true}}});
}

uint64_t WatchedTree::estimate_size(const Entries& entries) {
  return std::ranges::fold_left(entries | std::views::keys | std::views::transform(estimate_entry_size), uint64_t{0},
                                std::plus());
}

const WatchedTree::Entry* WatchedTree::find_entry(std::string_view path) const {
  const auto found = entries_.find(path);
  return found == entries_.end() ? nullptr : &found->second;
}

bool WatchedTree::is_in_target(std::string_view path) const { return is_in_subtree(path, target_); }

std::vector<std::string> WatchedTree::list_path_keys() const {
  std::vector<std::string> path_keys;
  const Entry* entry = find_entry("");
  for (size_t start = 0; start < target_.size() && entry != nullptr && entry->is_directory;) {
    const size_t end = std::min(target_.find('/', start + 1), target_.size());
    path_keys.push_back(keys::format_entry({entry->id, target_.substr(start + 1, end - start - 1)}));
    entry = find_entry(std::string_view(target_).substr(0, start = end));
  }
  if (path_keys.size() >= kMaxPathKeyCount || (entry != nullptr && entry->is_directory)) return {};
  if (const Entry* file = find_entry(target_)) path_keys.push_back(keys::format_change(file->id));
  return path_keys;
}

void WatchedTree::add_changes(std::span<const MetadataChange> changes, Invalidation& invalidation) const {
  for (const MetadataChange& change : changes) {
    for (auto known = paths_.lower_bound({change.inode_id, ""});
         known != paths_.end() && known->first == change.inode_id; ++known) {
      std::string path(known->second);
      if (change.name.empty()) {
        invalidation.files[std::move(path)].push_back(change.sequence);
      } else if (path += "/" + change.name; is_in_target(path) || is_in_subtree(target_, path)) {
        invalidation.subtrees.insert(std::move(path));
      }
    }
  }
}

Result<WatchedTree::Entries> WatchedTree::read_entries(etcd::KeyValueStore& etcd, const Invalidation& invalidation,
                                                       etcd::Sequence sequence, const MemoryCheck& reserve_memory,
                                                       const CallContext& context) const {
  // The root and each component of the target have an entry too.
  size_t max_count = kMaxEntryCount + 1 + std::ranges::count(target_, '/') - entries_.size();
  for (const std::string& path : invalidation.subtrees) {
    if (!has_ancestor(invalidation.subtrees, path)) max_count += count_entries(path);
  }
  SubtreeReader reader{*this, etcd, sequence, ContextFactory(context), reserve_memory, max_count};
  for (const std::string& path : invalidation.subtrees) {
    if (path.empty()) {
      reader.unread_directories.push_back(&*reader.entries.emplace(path, entries_.at(path)).first);
    } else if (!has_ancestor(invalidation.subtrees, path)) {
      const std::string parent_path = path.substr(0, path.rfind('/'));
      TRY(reader.read_entry(parent_path, entries_.at(parent_path), path.substr(parent_path.size() + 1)));
    }
  }
  TRY(reader.read_directories());
  for (const std::string& path : invalidation.files | std::views::keys) {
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
  for (const auto& [path, entry] : entries) {
    const auto [stored, is_new] = entries_.insert_or_assign(path, entry);
    paths_.emplace(entry.id, stored->first);
    if (is_new) estimated_size_ += estimate_entry_size(path);
  }
}

size_t WatchedTree::count_entries(const std::string& subtree) const {
  return entries_.count(subtree) +
         std::distance(entries_.lower_bound(subtree + '/'), entries_.lower_bound(etcd::get_prefix_end(subtree + '/')));
}

void WatchedTree::erase_entries(Entries::iterator first, Entries::iterator last) {
  for (const auto& [path, entry] : std::ranges::subrange(first, last)) {
    paths_.erase({entry.id, path});
    estimated_size_ -= estimate_entry_size(path);
  }
  entries_.erase(first, last);
}

}  // namespace sparsefs::metadata
