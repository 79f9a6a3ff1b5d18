#include "metadata/edit/edit_record.h"

#include <sys/stat.h>

#include <bit>
#include <ranges>

#include "etcd/etcd_gateway.h"
#include "metadata/edit/tree_cloner.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace sparsefs::metadata {
namespace {

// The inodes of an edit have consecutive IDs.
constexpr InodeId kEditIdAlignment = std::bit_ceil(kMaxPartCount + 3);

std::string format_record_key(InodeId id) { return keys::format_prefix(kEditKeys, id) + "record"; }

std::string format_set_prefix(const Edit& edit, EditSet set) {
  return edit.get_key_prefix() + (set == EditSet::kClones ? "clone/" : "synced/");
}

std::unexpected<Error> make_ended_error(InodeId id) {
  return make_error(ErrorCode::kNotFound, "{} has ended, or was collected after its host was fenced",
                    format_edit_name(id));
}

etcd::Put make_edit_put(const Edit& edit) {
  return {format_record_key(edit.id), etcd::Json{{"parent", edit.target.parent},
                                                 {"name", etcd::encode_base64(edit.target.name)},
                                                 {"uid", edit.uid},
                                                 {"replaces_head", edit.replaces_head},
                                                 {"time", edit.time.time_since_epoch().count()},
                                                 {"start_sequence", edit.start_sequence},
                                                 {"part_count", edit.part_count},
                                                 {"base_inode", edit.base.inode_id},
                                                 {"base_sequence", edit.base.sequence},
                                                 {"tree_hash", edit.tree_hash},
                                                 {"result_inode", edit.result_id}}
                                          .dump()};
}

// `update` returns false to leave the record as it is.
Result<Edit> update_edit(etcd::KeyValueStore& etcd, InodeId id,
                         const std::function<bool(Edit&, etcd::Sequence)>& update, const CallContext& context) {
  Edit edit;
  const auto update_record = [&](const std::optional<etcd::KeyValue>& key) -> Result<std::optional<std::string>> {
    if (!key) return make_ended_error(id);
    edit = TRY(decode_edit(*key));
    return update(edit, key->create_revision) ? std::optional(make_edit_put(edit).value) : std::nullopt;
  };
  TRY(etcd.update_key(format_record_key(id), update_record, context));
  return edit;
}

}  // namespace

EntryName Edit::get_entry_name() const {
  return resolve_edit_name({.id = target.parent}, format_edit_name(id), uid).value();
}

std::string Edit::get_key_prefix() const { return keys::format_prefix(kEditKeys, id); }

std::string Edit::get_lease_key() const { return keys::format_attributes(get_lease_id()); }

Result<Edit> decode_edit(const etcd::KeyValue& key) {
  const InodeId id = TRY(keys::parse_number(key.key, kEditKeys));
  return etcd::decode_json(key.value, key.key, [&](const etcd::Json& json) {
    return Edit{.id = id,
                .target = {json.at("parent"), etcd::decode_base64(json.at("name").get<std::string>())},
                .uid = json.at("uid"),
                .replaces_head = json.at("replaces_head"),
                .time = Timestamp(std::chrono::nanoseconds(json.at("time").get<int64_t>())),
                .start_sequence = json.at("start_sequence"),
                .part_count = json.at("part_count"),
                .base = {json.at("base_inode"), json.at("base_sequence")},
                .tree_hash = json.at("tree_hash"),
                .result_id = json.at("result_inode")};
  });
}

// A delayed duplicate can create a collected edit again, which is then collected as a pending one.
Result<Edit> create_edit(etcd::KeyValueStore& etcd, Edit edit, const Policy& policy, const CallContext& context) {
  edit.id = generate_inode_id() / kEditIdAlignment * kEditIdAlignment;
  const Timestamp now = edit.time = get_wall_time();
  const auto make_inode = [&](InodeId id, uint32_t mode, uint32_t uid, InodeId parent) {
    return Inode{.id = id,
                 .mode = mode,
                 .uid = uid,
                 .link_count = 1,
                 .atime = now,
                 .mtime = now,
                 .ctime = now,
                 .parent = parent};
  };
  // The user must not replace the lease or the base, so root owns the directory.
  Inode directory = make_inode(edit.id, S_IFDIR | 0711, 0, kEditRootId);
  directory.policy = policy;
  const Inode root = make_inode(kEditRootId, S_IFDIR, 0, kRootInodeId);
  etcd::Transaction transaction{{etcd::require_absent(format_record_key(edit.id))},
                                {make_edit_put(edit), make_attributes_put(root), make_mtime_put(root.id, {}, {})}};
  add_creation_writes(edit.get_entry_name(), directory, transaction.on_success);
  add_creation_writes({edit.id, kLeaseName}, make_inode(edit.get_lease_id(), S_IFREG | 0400, edit.uid, 0),
                      transaction.on_success);
  TRY(etcd.execute(transaction, context));
  return edit;
}

Result<Edit> read_edit(etcd::KeyValueStore& etcd, InodeId id, const CallContext& context) {
  const auto key = TRY(etcd.get(format_record_key(id), context));
  if (!key) return make_ended_error(id);
  return decode_edit(*key);
}

Result<Edit> start_edit(etcd::KeyValueStore& etcd, const Edit& edit, const CallContext& context) {
  const auto update = [&](Edit& stored, etcd::Sequence creation_sequence) {
    if (stored.start_sequence != 0) return false;
    stored = edit;
    stored.start_sequence = creation_sequence;
    return true;
  };
  return update_edit(etcd, edit.id, update, context);
}

Result<Edit> set_edit_result(etcd::KeyValueStore& etcd, InodeId id, InodeId result_id, const CallContext& context) {
  const auto update = [&](Edit& stored, etcd::Sequence /*creation_sequence*/) {
    if (stored.result_id != 0) return false;
    stored.result_id = result_id;
    return true;
  };
  return update_edit(etcd, id, update, context);
}

Result<etcd::Compare> require_edit_result(etcd::KeyValueStore& etcd, const Edit& edit, const CallContext& context) {
  const auto key = TRY(etcd.get(format_record_key(edit.id), context));
  if (!key) return make_ended_error(edit.id);
  if (TRY(decode_edit(*key)).result_id != edit.result_id) {
    return make_error(ErrorCode::kStale, "{} has another result than {}", format_edit_name(edit.id), edit.result_id);
  }
  return etcd::require_mod_revision(key->key, key->mod_revision);
}

Result<Edit> clear_edit_result(etcd::KeyValueStore& etcd, Edit edit, const CallContext& context) {
  const etcd::Compare has_result = TRY(require_edit_result(etcd, edit, context));
  const auto entry = TRY(etcd.get(keys::format_entry(make_result_name(edit.id, edit.result_id)), context));
  if (!entry || TRY(decode_entry(*entry)).id != edit.result_id) return edit;
  edit.result_id = 0;
  TRY(etcd.execute({{has_result, etcd::require_mod_revision(entry->key, entry->mod_revision)}, {make_edit_put(edit)}},
                   context));
  return read_edit(etcd, edit.id, context);
}

Result<bool> end_edit(etcd::KeyValueStore& etcd, const Edit& edit, std::vector<etcd::Compare> conditions,
                      const CallContext& context) {
  const etcd::Transaction transaction{
      std::move(conditions),
      {etcd::make_prefix_delete(keys::format_prefix(keys::kInodes, edit.get_lease_id())),
       etcd::Delete{keys::format_entry({edit.id, kLeaseName})}}};
  return TRY(etcd.execute(transaction, context)).succeeded;
}

Status check_edit_is_live(etcd::KeyValueStore& etcd, const Edit& edit, const CallContext& context) {
  if (!TRY(etcd.get(edit.get_lease_key(), context))) return make_ended_error(edit.id);
  Status status = edit.start_sequence == 0 ? Status() : etcd.check_sequence(edit.start_sequence, context);
  if (!has_error_code(status, ErrorCode::kConflict)) return status;
  return make_error(ErrorCode::kIo, "the metadata was restored during {}, which may have undone its writes",
                    format_edit_name(edit.id));
}

Status add_edit_members(etcd::KeyValueStore& etcd, const Edit& edit, EditSet set, std::span<const std::string> members,
                        const CallContext& context) {
  for (const auto batch : members | std::views::chunk(etcd::kMaxOperationCount)) {
    etcd::Transaction transaction{{etcd::require_present(edit.get_lease_key())}};
    for (const std::string& member : std::set(batch.begin(), batch.end())) {
      transaction.on_success.emplace_back(etcd::Put{format_set_prefix(edit, set) + member});
    }
    if (!TRY(etcd.execute(transaction, context)).succeeded) return make_ended_error(edit.id);
  }
  return {};
}

Result<std::set<std::string>> list_edit_members(etcd::KeyValueStore& etcd, const Edit& edit, EditSet set,
                                                const CallContext& context) {
  const std::string prefix = format_set_prefix(edit, set);
  std::set<std::string> members;
  const auto add_member = [&](const etcd::KeyValue& key) {
    members.insert(key.key.substr(prefix.size()));
    return Status();
  };
  TRY(etcd.scan(prefix, 0, add_member, context));
  return members;
}

}  // namespace sparsefs::metadata
