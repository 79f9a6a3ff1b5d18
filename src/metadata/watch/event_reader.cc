#include "metadata/watch/event_reader.h"

#include <sys/stat.h>

#include <ranges>

#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// An inode's extended attributes can have 64 KiB, and a reply 4 MiB.
constexpr size_t kInodesPerTransaction = 32;
// With more changes than this, a file's history is the smaller read.
constexpr size_t kMaxReadHeadCount = 32;
// Leaves room for the Gets of one more path, and for those of KeyValueStore::read_confirmed().
constexpr size_t kFullGetCount = etcd::kMaxOperationCount - kMaxReadHeadCount - 5;
// Beyond this many events in one read, each further file has only its head, like a reader behind the retention.
constexpr size_t kMaxCompleteEventCount = 100'000;

// The part of a history that leads from the reader's revision to the head.
using RecentHistory = std::optional<std::vector<HistorySegment>>;

StoredHistoryEntry make_history_entry(InodeId id, const CommitRecord& record) {
  StoredHistoryEntry stored{record.entry, keys::format_history_entry(id, record.commit_id)};
  stored.entry.inode_id = id;
  return stored;
}

class EventReader {
 public:
  EventReader(etcd::KeyValueStore& etcd, const EventQuery& query, const CallContext& context)
      : etcd_(etcd), query_(query), tree_(query.tree), contexts_(context) {}

  Result<std::vector<WatchEvent>> read_events() {
    std::set<std::string_view> paths;  // Each after its parent.
    for (std::string_view path : query_.entries | std::views::keys) {
      while (paths.insert(path).second && !path.empty()) path = path.substr(0, path.rfind('/'));
    }
    etcd::Transaction read;
    std::vector<PathRead> batch;
    for (const std::string_view path : paths) {
      batch.push_back(add_gets(path, read));
      const bool is_last = path == *paths.rbegin();
      if (!is_last && batch.size() < kInodesPerTransaction && read.on_success.size() < kFullGetCount) continue;
      const CallContext context = contexts_.make_context();
      const auto result = TRY(is_last ? query_.run_last_read(read, context) : etcd_.execute(read, context));
      for (const PathRead& path_read : batch) TRY(visit_path(path_read, result));
      read = {};
      batch.clear();
    }
    std::ranges::stable_sort(events_, {}, &WatchEvent::position);
    return std::move(events_);
  }

 private:
  struct PathRead {
    std::string_view path;
    etcd::ResultHandle inode;
    std::optional<etcd::ResultHandle> name;
    std::vector<etcd::ResultHandle> heads;  // Before the first change of the file, and after each.
  };

  const WatchedTree::Entry& get_entry(std::string_view path) const {
    const auto found = query_.entries.find(path);
    return found != query_.entries.end() ? found->second : *tree_.find_entry(path);
  }

  const WatchedTree::Entry& get_directory(std::string_view path) const {
    return get_entry(path.substr(0, path.rfind('/')));
  }

  EntryName get_name(std::string_view path) const {
    return {get_directory(path).id, std::string(path.substr(path.rfind('/') + 1))};
  }

  etcd::Get make_name_get(std::string_view path, etcd::Sequence sequence) const {
    return {.key = keys::format_entry(get_name(path)), .revision = sequence};
  }

  PathRead add_gets(std::string_view path, etcd::Transaction& read) const {
    const WatchedTree::Entry& entry = get_entry(path);
    PathRead path_read{path, read.add_get(make_inode_get(entry.id, query_.sequence))};
    if (query_.verifies_names && !path.empty()) path_read.name = read.add_get(make_name_get(path, query_.sequence));
    const auto changes = query_.invalidation.files.find(path);
    if (changes == query_.invalidation.files.end() || changes->second.size() > kMaxReadHeadCount ||
        entry.head_inode_id != entry.id || entry.name_sequence > query_.cursor) {
      return path_read;
    }
    const auto add_head_get = [&](etcd::Sequence sequence) {
      path_read.heads.push_back(read.add_get({.key = keys::format_head(entry.id), .revision = sequence}));
    };
    add_head_get(changes->second.front() - 1);
    std::ranges::for_each(changes->second, add_head_get);
    return path_read;
  }

  Status visit_path(const PathRead& read, const etcd::TransactionResult& result) {
    const etcd::KeyValue* name = read.name ? result.find_key(*read.name) : nullptr;
    if (read.name && (name == nullptr || name->mod_revision > query_.cursor)) {
      return make_error(ErrorCode::kConflict, "a name of the watched path has changed");
    }
    const StoredInode stored = TRY(decode_inode(get_entry(read.path).id, result.get_keys(read.inode), 0));
    const Inode& inode = stored.inode;
    if (!TRY(check_access(read.path, inode)) || !S_ISREG(inode.mode) || !tree_.is_in_target(read.path)) return {};

    WatchedTree::Entry& entry = query_.entries.find(read.path)->second;
    const ReaderPosition reader{query_.cursor.value_or(0), std::exchange(entry.head_sequence, inode.head.sequence),
                                std::exchange(entry.head_inode_id, inode.id)};
    if (!query_.cursor || (reader.head_sequence == inode.head.sequence && reader.head_inode_id == inode.id)) return {};
    if (reader.head_sequence == 0 && std::max(entry.name_sequence, inode.head.sequence) <= reader.cursor) return {};
    RecentHistory segments = TRY(reader.head_inode_id == inode.id ? decode_recent_commits(read, result, inode, reader)
                                                                  : read_single_replacement(read.path, stored, reader));
    if (!segments) segments = TRY(read_history_segments(etcd_, inode.id, query_.sequence, contexts_.make_context()));
    const PathName path_name{hash_name(get_name(read.path)), entry.creation_sequence,
                             get_directory(read.path).name_sequence};
    const etcd::Sequence first_sequence = remove_foreign_segments(*segments, path_name, reader);
    return add_events(read.path, *segments,
                      list_new_revisions(inode, entry.name_sequence, *segments, reader, first_sequence));
  }

  Result<bool> check_access(std::string_view path, const Inode& inode) {
    const uint32_t access_bits = (tree_.is_in_target(path) ? S_IROTH : 0) | (S_ISDIR(inode.mode) ? S_IXOTH : 0);
    if (!refused_paths_.contains(path.substr(0, path.rfind('/'))) &&
        query_.can_access(inode.get_permissions(), access_bits)) {
      return true;
    }
    if (path.size() <= tree_.get_target().size()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the mode of the watched path, or of a directory above, refuses access");
    }
    refused_paths_.insert(path);
    return false;
  }

  // A change that is no commit, such as a draft, leaves the sequence of the head as it was.
  static Result<RecentHistory> decode_recent_commits(const PathRead& read, const etcd::TransactionResult& result,
                                                     const Inode& file, const ReaderPosition& reader) {
    HistorySegment segment{{.segment_id = file.id}};
    for (const etcd::ResultHandle handle : read.heads | std::views::reverse) {
      const etcd::KeyValue* head = result.find_key(handle);
      if (head == nullptr) return std::nullopt;
      const CommitRecord record = TRY(decode_commit(*head));
      if (record.commit_id.empty()) return std::nullopt;
      segment.entries.push_back(make_history_entry(file.id, record));
    }
    if (segment.entries.empty() || segment.entries.back().entry.head.sequence != reader.head_sequence ||
        segment.entries.front().entry.head.sequence != file.head.sequence) {
      return std::nullopt;
    }
    return std::vector{std::move(segment)};
  }

  // Succeeds if the only change of the path since the cursor is one rename over the reader's revision.
  Result<RecentHistory> read_single_replacement(std::string_view path, const StoredInode& file,
                                                const ReaderPosition& reader) {
    const etcd::Sequence rename_sequence = get_entry(path).name_sequence;
    if (reader.head_inode_id == 0 || rename_sequence <= reader.cursor || file.inode.head.sequence > rename_sequence ||
        file.head_commit_id.empty() || get_directory(path).name_sequence > reader.cursor) {
      return std::nullopt;
    }
    etcd::Transaction read;
    const auto name = read.add_get(make_name_get(path, rename_sequence - 1));
    const auto inode = read.add_get(make_inode_get(reader.head_inode_id, rename_sequence - 1));
    const auto result = etcd_.execute(read, contexts_.make_context());
    if (has_error_code(result, ErrorCode::kConflict)) return std::nullopt;
    if (!result) return std::unexpected(result.error());
    const etcd::KeyValue* previous_name = result->find_key(name);
    if (previous_name == nullptr || previous_name->mod_revision > reader.cursor ||
        TRY(decode_entry(*previous_name)).id != reader.head_inode_id) {
      return std::nullopt;
    }
    const StoredInode replaced = TRY(decode_inode(reader.head_inode_id, result->get_keys(inode), 0));
    if (replaced.inode.head.sequence != reader.head_sequence || replaced.head_commit_id.empty()) return std::nullopt;
    const HistoryEntry previous{.head = replaced.inode.head,
                                .inode_id = replaced.inode.id,
                                .permissions = replaced.inode.get_permissions(),
                                .end_sequence = rename_sequence};
    return std::vector<HistorySegment>{
        {{.segment_id = file.inode.id}, {{{.head = file.inode.head, .inode_id = file.inode.id}}}},
        {{file.inode.id, replaced.inode.id, rename_sequence - 1}, {{previous}}}};
  }

  Status add_events(std::string_view path, std::span<const HistorySegment> segments,
                    std::vector<PathRevision> revisions) {
    const auto is_readable = [&](const HistoryEntry& stored) {
      return !stored.permissions || query_.can_access(*stored.permissions, S_IROTH);
    };
    if (revisions.size() > 1) TRY(remove_trimmed_revisions(segments, revisions));
    if (revisions.size() > 1 && events_.size() + revisions.size() > kMaxCompleteEventCount) {
      revisions = {{revisions.back().entry, revisions.back().position}};
    }
    const std::string_view suffix = path.substr(tree_.get_target().size());
    TRY(query_.reserve_memory(event_bytes_ += revisions.size() * estimate_event_size(suffix)));
    for (const PathRevision& revision : revisions) {
      if (!is_readable(revision.entry)) continue;
      events_.push_back({std::string(suffix), revision.entry.head, revision.position, revision.entry.inode_id});
      if (revision.previous && is_readable(*revision.previous)) events_.back().previous = revision.previous->head;
    }
    return {};
  }

  // The sequence of the query is old if the reader has been slow, and it could not open what has been trimmed since.
  Status remove_trimmed_revisions(std::span<const HistorySegment> segments, std::vector<PathRevision>& revisions) {
    std::map<etcd::Sequence, std::string> keys;
    for (const HistorySegment& segment : segments) {
      for (const StoredHistoryEntry& stored : segment.entries) keys.emplace(stored.entry.head.sequence, stored.key);
    }
    std::vector<etcd::Operation> gets;
    for (const PathRevision& revision : revisions | std::views::take(revisions.size() - 1)) {
      gets.emplace_back(etcd::Get{.key = keys.at(revision.entry.head.sequence), .count_only = true});
    }
    const std::vector<uint64_t> counts = TRY(etcd_.execute_in_batches(gets, contexts_.make_context())).counts;
    const auto trimmed_count = counts.rend() - std::ranges::find(counts.rbegin(), counts.rend(), 0);
    revisions.erase(revisions.begin(), revisions.begin() + trimmed_count);
    if (trimmed_count > 0) revisions.front().previous.reset();
    return {};
  }

  etcd::KeyValueStore& etcd_;
  const EventQuery& query_;
  const WatchedTree& tree_;
  const ContextFactory contexts_;
  std::set<std::string_view> refused_paths_;
  std::vector<WatchEvent> events_;
  uint64_t event_bytes_ = 0;
};

}  // namespace

Result<std::vector<WatchEvent>> read_watch_events(etcd::KeyValueStore& etcd, const EventQuery& query,
                                                  const CallContext& context) {
  return EventReader(etcd, query, context).read_events();
}

}  // namespace sparsefs::metadata
