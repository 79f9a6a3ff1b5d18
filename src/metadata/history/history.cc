#include "metadata/history/history.h"

#include <ranges>
#include <set>

#include "base/context_factory.h"
#include "base/hash.h"
#include "etcd/etcd_gateway.h"
#include "metadata/keys.h"

namespace sparsefs::metadata {
namespace {

// Together they keep a reply below the client's size limit. A longer segment is read again, by a scan.
constexpr size_t kSegmentsPerTransaction = 32;
constexpr uint64_t kKeysPerGet = 100;

Result<etcd::Sequence> decode_sequence(const etcd::KeyValue& key) {
  return etcd::decode_json(key.value, key.key,
                           [](const etcd::Json& json) { return json.at("sequence").get<etcd::Sequence>(); });
}

std::string encode_sequence(etcd::Sequence sequence) { return etcd::Json{{"sequence", sequence}}.dump(); }

// `segment.entries` is sorted by sequence. A segment of copies has the commits of several inodes, with gaps.
void set_replaced_sequences(HistorySegment& segment) {
  std::map<InodeId, etcd::Sequence> previous_heads;
  for (StoredHistoryEntry& stored : segment.entries) {
    HistoryEntry& entry = stored.entry;
    etcd::Sequence& previous_head = previous_heads[entry.inode_id];
    if (entry.inode_id != segment.link.segment_id) {
      previous_head = std::max(previous_head, entry.base_sequence);
    } else if (segment.trimmed_head < entry.head.sequence) {
      previous_head = std::max(previous_head, segment.trimmed_head.value_or(0));
    }
    if (entry.replaced_sequence == 0)
      entry.replaced_sequence = previous_head != 0 ? previous_head : entry.base_sequence;
    if (entry.was_head) previous_head = entry.head.sequence;
  }
}

// Reads the segments that can be reached from one inode, all at one revision.
class SegmentReader {
 public:
  SegmentReader(etcd::KeyValueStore& etcd, etcd::Sequence revision, const CallContext& context)
      : etcd_(etcd), revision_(revision), contexts_(context) {}

  Result<std::vector<HistorySegment>> read_segments(InodeId id) {
    std::vector<HistorySegment> segments;
    unread_links_ = {{.segment_id = id}};
    while (!unread_links_.empty()) {
      for (const auto links : std::exchange(unread_links_, {}) | std::views::chunk(kSegmentsPerTransaction)) {
        TRY(read_batch(links, segments));
      }
    }
    std::ranges::stable_sort(segments | std::views::drop(1), std::greater(),
                             [](const HistorySegment& segment) { return segment.link.sequence; });
    return segments;
  }

 private:
  struct PrefixRead {
    std::string prefix;
    etcd::ResultHandle handle;
  };

  PrefixRead add_prefix_get(etcd::Transaction& transaction, std::string_view table, InodeId id) const {
    etcd::Get get = etcd::make_prefix_get(keys::format_prefix(table, id), revision_);
    get.limit = kKeysPerGet;
    return {get.key, transaction.add_get(get)};
  }

  Status visit_keys(const etcd::TransactionResult& result, const PrefixRead& read,
                    const std::function<Status(const etcd::KeyValue&)>& visitor) {
    const std::vector<etcd::KeyValue>& stored = result.get_keys(read.handle);
    if (stored.size() == kKeysPerGet) return etcd_.scan(read.prefix, revision_, visitor, contexts_.make_context());
    for (const etcd::KeyValue& key : stored) TRY(visitor(key));
    return {};
  }

  Status read_batch(std::span<const HistoryLink> links, std::vector<HistorySegment>& segments) {
    etcd::Transaction transaction;
    std::vector<std::pair<PrefixRead, PrefixRead>> reads;
    for (const HistoryLink& link : links) {
      PrefixRead entries = add_prefix_get(transaction, keys::kHistories, link.segment_id);
      reads.emplace_back(std::move(entries), add_prefix_get(transaction, keys::kHistoryLinks, link.segment_id));
    }
    const auto reply = etcd_.execute(transaction, contexts_.make_context());
    if (has_error_code(reply, ErrorCode::kTooLarge) && links.size() > 1) {
      TRY(read_batch(links.first(links.size() / 2), segments));
      return read_batch(links.subspan(links.size() / 2), segments);
    }
    if (!reply) return std::unexpected(reply.error());
    const etcd::TransactionResult& result = *reply;
    if (revision_ == 0) revision_ = result.revision;
    for (const auto& [link, read] : std::views::zip(links, reads)) {
      const auto add_link = [&](const etcd::KeyValue& key) -> Status {
        HistoryLink next_link = TRY(decode_link(key));
        next_link.permissions = inherit_permissions(next_link.permissions, link.permissions);
        if (linked_ids_.insert(next_link.segment_id).second) unread_links_.push_back(next_link);
        return {};
      };
      segments.push_back(TRY(read_segment(link, result, read.first)));
      TRY(visit_keys(result, read.second, add_link));
    }
    return {};
  }

  Result<HistorySegment> read_segment(const HistoryLink& link, const etcd::TransactionResult& result,
                                      const PrefixRead& read) {
    HistorySegment segment{link};
    TRY(visit_keys(result, read, [&](const etcd::KeyValue& key) -> Status {
      if (keys::is_trimmed_head(key.key)) {
        segment.trimmed_head_revision = key.mod_revision;
        segment.trimmed_head = TRY(decode_sequence(key));
        return {};
      }
      CommitRecord record = TRY(decode_commit(key));
      record.entry.inode_id = record.inode_id;
      record.entry.permissions = inherit_permissions(record.entry.permissions, link.permissions);
      segment.entries.push_back({std::move(record.entry), key.key, key.mod_revision});
      return {};
    }));
    std::ranges::sort(segment.entries, {}, [](const StoredHistoryEntry& stored) { return stored.entry.head.sequence; });
    set_replaced_sequences(segment);
    std::ranges::reverse(segment.entries);
    // A rename follows the sequence at which it was planned.
    etcd::Sequence end_sequence = link.sequence == 0 ? 0 : link.sequence + 1;
    for (StoredHistoryEntry& stored : segment.entries) {
      if (!stored.entry.was_head) continue;
      if (stored.entry.end_sequence == 0) stored.entry.end_sequence = end_sequence;
      end_sequence = stored.entry.head.sequence;
    }
    return segment;
  }

  etcd::KeyValueStore& etcd_;
  etcd::Sequence revision_;
  const ContextFactory contexts_;
  std::vector<HistoryLink> unread_links_;
  std::set<InodeId> linked_ids_;
};

}  // namespace

std::optional<Permissions> inherit_permissions(const std::optional<Permissions>& permissions,
                                               const std::optional<Permissions>& limit) {
  if (!limit) return permissions;
  return permissions ? restrict_readers(*permissions, *limit) : limit;
}

uint64_t hash_name(const EntryName& name) {
  return std::hash<Hash>()(compute_hash({as_byte_span(std::to_string(name.parent) + "/" + name.name)}));
}

etcd::Put make_link_put(const HistoryLink& link) {
  etcd::Json json{{"sequence", link.sequence}};
  if (link.permissions) json["permissions"] = encode_permissions(*link.permissions);
  if (link.name_hash != 0) json["name_hash"] = link.name_hash;
  return {keys::format_history_link(link.owner_id, link.segment_id), json.dump()};
}

Result<HistoryLink> decode_link(const etcd::KeyValue& key) {
  const InodeId owner_id = TRY(keys::parse_number(key.key, keys::kHistoryLinks));
  const InodeId segment_id = TRY(keys::parse_number(key.key, keys::format_prefix(keys::kHistoryLinks, owner_id)));
  return etcd::decode_json(key.value, key.key, [&](const etcd::Json& json) {
    return HistoryLink{owner_id, segment_id, json.at("sequence").get<etcd::Sequence>(), decode_permissions(json),
                       json.value("name_hash", uint64_t{0})};
  });
}

std::string encode_trimmed_head(etcd::Sequence sequence) { return encode_sequence(sequence); }

Result<std::vector<HistorySegment>> read_history_segments(etcd::KeyValueStore& etcd, InodeId id,
                                                          etcd::Sequence revision, const CallContext& context) {
  return SegmentReader(etcd, revision, context).read_segments(id);
}

Result<std::vector<StoredHistoryEntry>> read_history(etcd::KeyValueStore& etcd, InodeId id, etcd::Sequence revision,
                                                     const CallContext& context) {
  std::vector<StoredHistoryEntry> entries;
  std::set<etcd::Sequence> sequences;
  for (HistorySegment& segment : TRY(read_history_segments(etcd, id, revision, context))) {
    for (StoredHistoryEntry& stored : segment.entries) {
      if (sequences.insert(stored.entry.head.sequence).second) entries.push_back(std::move(stored));
    }
  }
  return entries;
}

Result<std::map<InodeId, InodeId>> read_segment_owners(etcd::KeyValueStore& etcd, const CallContext& context) {
  std::multimap<InodeId, InodeId> segments_by_owner;
  std::set<InodeId> linked_ids;
  const auto add_link = [&](const etcd::KeyValue& key) -> Status {
    const HistoryLink link = TRY(decode_link(key));
    if (linked_ids.insert(link.segment_id).second) segments_by_owner.emplace(link.owner_id, link.segment_id);
    return {};
  };
  TRY(etcd.scan(std::string(keys::kHistoryLinks), 0, add_link, context));
  std::map<InodeId, InodeId> owners;
  for (const auto& [file_id, segment_id] : segments_by_owner) {
    if (linked_ids.contains(file_id)) continue;
    for (std::vector<InodeId> pending{segment_id}; !pending.empty();) {
      const auto [begin, end] = segments_by_owner.equal_range(pending.back());
      owners[pending.back()] = file_id;
      pending.pop_back();
      std::ranges::copy(std::ranges::subrange(begin, end) | std::views::values, std::back_inserter(pending));
    }
  }
  return owners;
}

}  // namespace sparsefs::metadata
