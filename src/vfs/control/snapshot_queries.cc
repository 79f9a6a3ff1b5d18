#include "vfs/control/snapshot_queries.h"

#include <sys/stat.h>

#include "etcd/etcd_gateway.h"
#include "format/byte_codec.h"
#include "maintenance/backup/snapshot_manager.h"
#include "metadata/edit/edit_names.h"
#include "vfs/flush/first_save.h"
#include "vfs/flush/subtree_filter.h"

namespace sparsefs::vfs {
namespace {

using nlohmann::json;

constexpr size_t kExtentPageSize = 16384;

struct Query {
  std::string action;
  std::string path;
  std::string name;
};

Result<Query> decode_query(std::string_view text) {
  return etcd::decode_json(text, "the snapshot query", [](const json& query) {
    return Query{query.at("action"), etcd::decode_base64(query.value("path", "")),
                 etcd::decode_base64(query.value("name", ""))};
  });
}

json describe_snapshot(const metadata::LocatedSnapshot& snapshot) {
  const metadata::SnapshotOrigin& origin = snapshot.root.origin.value();
  return {{"id", snapshot.root.sequence},
          {"name", etcd::encode_base64(metadata::get_snapshot_name(snapshot.root))},
          {"qualified_name", etcd::encode_base64(maintenance::format_qualified_name(snapshot.root))},
          {"path", etcd::encode_base64(snapshot.path)},
          {"time", std::format("{:%FT%TZ}", std::chrono::floor<Duration>(snapshot.root.time))},
          {"uid", origin.owner_uid},
          {"entries", origin.entry_count},
          {"size", origin.byte_count},
          {"is_detached", snapshot.removed_directory_count > 0}};
}

// Merges extents that continue one another, because a clone splits them at the bounds of its calls.
Result<Hash> hash_extents(format::ExtentTrees& trees, const format::Revision& revision, const CallContext& context) {
  Hash hash = compute_hash({as_byte_span(std::to_string(revision.size))});
  format::Extent merged{};
  const auto add_merged_extent = [&] {
    format::ByteEncoder numbers;
    const auto& [plain_length, small_slot_units, large_slot_units, large_slot_bitmap] = merged.chunk.encoding;
    for (const uint64_t number : std::to_array<uint64_t>({merged.range.offset, merged.range.length, merged.chunk_offset,
                                                          merged.chunk.key.upload_id, plain_length, small_slot_units,
                                                          large_slot_units, large_slot_bitmap})) {
      numbers.write_varint(number);
    }
    hash = compute_hash({hash.bytes, merged.chunk.key.id.bytes, numbers.get_bytes()});
  };
  while (merged.range.end() < revision.size) {
    const ByteRange remainder{merged.range.end(), revision.size - merged.range.end()};
    const auto extents = TRY(trees.find_extents(revision, remainder, context, kExtentPageSize));
    if (extents.empty()) break;
    for (format::Extent extent : extents) {
      extent.origin = {};  // A clone drops it.
      if (format::is_continuation(merged, extent)) {
        merged.range.length += extent.range.length;
      } else {
        add_merged_extent();
        merged = extent;
      }
    }
  }
  add_merged_extent();
  return hash;
}

}  // namespace

Result<json> SnapshotQueries::identify_inode(KernelInodeKind kind, const Inode& inode, const Caller& caller) {
  const auto contexts = view_.make_contexts(caller.stop_token);
  Inode stored = inode;
  etcd::Sequence snapshot_id = 0;
  if (kind == KernelInodeKind::kInode) {
    stored = TRY(services_.directory_tree.get_inode(inode.id, contexts.make_context()));
  } else if (kind == KernelInodeKind::kSnapshotEntry) {
    snapshot_id = inode.head.sequence;
    const auto tree = TRY(view_.get_manager().load_tree_by_id(snapshot_id, contexts));
    stored = TRY(tree->get_inode(inode.id));
  }
  return json{{"inode", inode.id},
              {"snapshot", snapshot_id},
              {"sequence", stored.head.sequence},
              {"policy", metadata::format_policy_values(stored.policy)},
              {"own_policy", metadata::format_policy_values(metadata::get_published_policy(stored))}};
}

Result<json> SnapshotQueries::hash_file(KernelInodeKind kind, const Inode& inode, const CallContext& context) {
  metadata::PinnedInode file{nullptr, inode};
  if (kind == KernelInodeKind::kInode) file = TRY(services_.session.pin_head(inode.id, {}, context));
  return json(encode_hex(TRY(hash_extents(services_.trees, file.inode.head.revision, context)).bytes));
}

Result<json> SnapshotQueries::run_query(KernelInodeKind kind, const Inode& inode, std::string_view text,
                                        const Caller& caller) {
  const auto [action, path, name] = TRY(decode_query(text));
  maintenance::SnapshotManager& manager = view_.get_manager();
  const ContextFactory contexts = view_.make_contexts(caller.stop_token);
  const CallContext context = contexts.make_context();
  if (action == "identify") return identify_inode(kind, inode, caller);
  if (action == "hash_extents") return hash_file(kind, inode, context);
  if (kind != KernelInodeKind::kInode || !S_ISDIR(inode.mode)) {
    return make_error(ErrorCode::kInvalidArgument, "only a directory outside .sparsefs has snapshots");
  }
  if (action == "find") return describe_snapshot(TRY(manager.find_snapshot(inode, path, name, caller.uid, context)));
  if (action == "list") {
    json snapshots = json::array();
    for (const metadata::LocatedSnapshot& snapshot : TRY(manager.list_snapshots(inode, "", caller.uid, context))) {
      const bool is_below_path = path.empty() || (snapshot.path + '/').starts_with(path + '/');
      if (snapshot.root.image && is_below_path) snapshots.push_back(describe_snapshot(snapshot));
    }
    return snapshots;
  }
  if (options_.is_read_only) return make_error(ErrorCode::kReadOnly, "the mount is read-only");
  if (action == "create") {
    SubtreeFilter filter(services_.directory_tree, inode.id);
    TRY(wait_for_publications([&] { return filter.list_unsynced_writes(contexts.make_context()); }, context));
    return describe_snapshot({TRY(manager.create_snapshot(inode.id, name, caller.uid, contexts))});
  }
  if (action != "delete") return make_error(ErrorCode::kInvalidArgument, "unknown action");
  TRY(manager.delete_snapshot(inode, path, name, caller.uid, context));
  return json::object();
}

}  // namespace sparsefs::vfs
