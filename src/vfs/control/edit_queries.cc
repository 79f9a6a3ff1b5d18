#include "vfs/control/edit_queries.h"

#include "etcd/etcd_gateway.h"
#include "metadata/format_version.h"
#include "metadata/namespace/namespace_transaction.h"
#include "metadata/records.h"
#include "vfs/control/control_names.h"
#include "vfs/edit/clone_origins.h"
#include "vfs/edit/edit_publisher.h"
#include "vfs/edit/pending_commits.h"
#include "vfs/edit/target_path.h"
#include "vfs/edit/working_copies.h"
#include "vfs/edit/write_settler.h"

namespace sparsefs::vfs {
namespace {

using nlohmann::json;

// The end of an edit only hastens its collection.
constexpr Duration kEndTimeout{2000};

struct Query {
  std::string action;
  InodeId edit_id = 0;
  std::vector<std::string> names;
  bool replaces_head = false;
  uint64_t part_count = 0;
  uint64_t part_index = 0;
  metadata::Origin origin;
  InodeId clone_id = 0;
  InodeId parent_id = 0;
};

Result<Query> decode_query(std::string_view text) {
  const auto decode = [](const json& object) {
    Query query{.action = object.at("action"),
                .edit_id = object.value("edit", InodeId{0}),
                .replaces_head = object.value("replace", false),
                .part_count = object.value("part_count", uint64_t{1}),
                .part_index = object.value("part", uint64_t{0}),
                .origin = {object.value("inode", InodeId{0}), object.value("sequence", etcd::Sequence{0})},
                .clone_id = object.value("clone", InodeId{0}),
                .parent_id = object.value("parent", InodeId{0})};
    for (const std::string& name : object.value("names", std::vector<std::string>())) {
      query.names.push_back(etcd::decode_base64(name));
    }
    return query;
  };
  const Result<Query> query = etcd::decode_json(text, "the query", decode);
  return query ? query : make_error(ErrorCode::kInvalidArgument, "{}", query.error().message);
}

Result<json> create_edit(EditCall& call, const Inode& inode, const Query& query) {
  if (call.etcd.get_format_version() < metadata::kMinEditFormatVersion) {
    TRY(metadata::read_format_version(call.etcd, call.make_context()));  // Refreshes the cached version.
  }
  if (const uint64_t version = call.etcd.get_format_version(); version < metadata::kMinEditFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "an edit needs format version {}, and the cluster has {}; `sparsefs status` names the processes "
                      "to upgrade",
                      metadata::kMinEditFormatVersion, version);
  }
  const bool is_sent_on_target = query.parent_id != 0;
  if ((!is_sent_on_target && !S_ISDIR(inode.mode)) || query.names.size() != 1 ||
      query.names.front() == kControlDirectoryName) {
    return make_error(ErrorCode::kInvalidArgument, "an edit needs a directory, and one name other than {}",
                      kControlDirectoryName);
  }
  TRY(metadata::validate_name(query.names.front()));
  call.edit = {.target = {is_sent_on_target ? query.parent_id : inode.id, query.names.front()},
               .uid = call.caller.uid,
               .replaces_head = query.replaces_head};
  const std::optional<Inode> target = TRY(call.find_inode(call.edit.target));
  if (is_sent_on_target && target.value_or(Inode()).id != inode.id) {
    return make_error(ErrorCode::kConflict, "the queried file does not have the name {} in directory {}",
                      metadata::quote_name(call.edit.target.name), query.parent_id);
  }
  const Inode parent = TRY(call.check_target(target));
  const InodeId id = TRY(metadata::create_edit(call.etcd, call.edit, parent.policy, call.make_context())).id;
  return json{{"edit", id}, {"path", std::format("{}/{}", kControlDirectoryName, metadata::format_edit_name(id))}};
}

Status run_lease_action(EditCall& call, const Query& query) {
  if (query.action == "start") {
    const auto tree = TRY(start_edit(call, query.part_count));
    return query.part_count == 0 ? Status() : create_working_copies(call, tree, tree);
  }
  if (query.action == "end") {
    TRY(metadata::end_edit(call.etcd, call.edit, {}, call.make_context()));
    return {};
  }
  if (call.edit.start_sequence == 0) return make_error(ErrorCode::kInvalidArgument, "the edit has not been started");
  if (query.action == "sync") return sync_part(call, query.part_index);
  if (query.action == "publish") return publish_edit(call);
  return make_error(ErrorCode::kUnsupported, "unknown action");
}

}  // namespace

bool EditQueries::needs_write_token(const json& action) {
  return action == "create" || action == "set_origin" || action == "publish";
}

Status EditQueries::wait_for_commits(InodeId inode_id, const Caller& caller) {
  const EditCall call{services_, caller, snapshots_.make_contexts(caller.stop_token)};
  TRY(PendingCommits(call).wait_for_local_commits({inode_id}));
  return {};
}

Result<json> EditQueries::run_query(KernelInodeKind kind, const Inode& inode, std::string_view text,
                                    const Caller& caller) {
  const Query query = TRY(decode_query(text));
  const ContextFactory contexts = snapshots_.make_contexts(caller.stop_token);
  EditCall call{services_, caller,
                query.action == "end" ? ContextFactory(contexts.make_context().with_timeout(kEndTimeout)) : contexts};
  if (query.action == "get_origin") {
    return json{{"inode", kind == KernelInodeKind::kSnapshotEntry ? 0 : inode.id},
                {"sequence", inode.head.sequence},
                {"can_share", TRY(can_share_origin(call, kind, inode))}};
  }
  if (services_.environment.options.is_read_only) return make_error(ErrorCode::kReadOnly, "the mount is read-only");
  const bool reads_handle = query.action == "start_from" || query.action == "share_origin";
  if (kind != KernelInodeKind::kInode && !reads_handle) return make_error(ErrorCode::kReadOnly, "history is read-only");
  // A handle for writing alone does not show that the caller may read.
  if (reads_handle && inode.uid != caller.uid) TRY(call.check_access(inode, S_IROTH, "the source"));
  if (query.action == "locate") {
    if (!S_ISDIR(inode.mode)) return make_error(ErrorCode::kInvalidArgument, "the action needs a directory");
    TRY(locate_directory(call, inode.id));
    return json::object();
  }
  if (query.action == "create") return create_edit(call, inode, query);
  const auto make_empty_reply = [] { return json::object(); };
  if (query.action == "set_origin") return set_origin(call, inode.id, query.origin).transform(make_empty_reply);
  call.author = *AuthorResolver::finish_lookup(authors_.start_lookup(caller));
  if (query.action == "share_origin")
    return share_origin(call, kind, inode, query.clone_id).transform(make_empty_reply);

  call.edit = TRY(metadata::read_edit(call.etcd, query.edit_id, call.make_context()));
  if (caller.uid != call.edit.uid) {
    return make_error(ErrorCode::kPermissionDenied, "the edit belongs to uid {}, not to uid {}", call.edit.uid,
                      caller.uid);
  }
  if (query.action == "start_from") {
    const metadata::TreeState source = TRY(read_source(call, kind, inode, snapshots_));
    TRY(create_working_copies(call, source, TRY(start_edit(call, 1))));
  } else if (query.action == "add_clones") {
    TRY(add_clones(call, inode, query.names));
  } else if (inode.id == call.edit.get_lease_id()) {
    // A crash of the mount invalidates the handle, and so ends the edit.
    TRY(run_lease_action(call, query));
  } else {
    return make_error(ErrorCode::kInvalidArgument, "the action needs a handle of the edit's lease");
  }
  return json{{"part_count", call.edit.part_count}, {"is_new", call.edit.base.inode_id == 0}};
}

}  // namespace sparsefs::vfs
