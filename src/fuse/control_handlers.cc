// The queries of the command-line tools, and the read-only view of each file's history.

#include "base/metrics.h"
#include "fuse/control_client.h"
#include "fuse/control_protocol.h"
#include "fuse/filesystem.h"

namespace sparsefs::fuse {
namespace {

using nlohmann::json;

json describe_metrics() {
  json metrics = json::object();
  for (const auto& [name, value] : collect_metric_totals()) {
    metrics[name] = value == std::trunc(value) ? json(static_cast<int64_t>(value)) : json(value);
  }
  return metrics;
}

Result<json> describe_history(Filesystem& filesystem, metadata::InodeId inode_id) {
  json history = json::array();
  for (const metadata::HistoryEntry& entry :
       TRY(filesystem.directory_tree.list_history(inode_id, filesystem.make_context()))) {
    history.push_back({{"revision", encode_hex(format::compute_revision_id(entry.head.revision).bytes)},
                       {"sequence", entry.head.sequence},
                       {"size", entry.head.revision.size},
                       {"extent_count", entry.head.revision.extent_count},
                       {"host", entry.host},
                       {"time", std::format("{:%FT%TZ}", std::chrono::floor<Duration>(entry.time))},
                       {"base_sequence", entry.base_sequence},
                       {"replaced_sequence", entry.replaced_sequence},
                       {"was_head", entry.was_head}});
  }
  return history;
}

Result<json> describe_differences(Filesystem& filesystem, metadata::InodeId inode_id, const json& from,
                                  const json& to) {
  if (!from.is_number_unsigned() || !to.is_number_unsigned()) {
    return make_error(ErrorCode::kInvalidArgument, "'from' and 'to' must be sequence numbers");
  }
  const CallContext context = filesystem.make_context();
  const metadata::PinnedInode left = TRY(filesystem.session.pin_history(inode_id, from, context));
  const metadata::PinnedInode right = TRY(filesystem.session.pin_history(inode_id, to, context));
  const format::Revision& left_revision = left.inode.head.revision;
  const format::Revision& right_revision = right.inode.head.revision;
  RangeSet changed;
  for (const ByteRange range : TRY(filesystem.trees.find_differences(left_revision, right_revision, context))) {
    changed.assign(range, {});
  }
  const auto [smaller_size, larger_size] = std::minmax(left_revision.size, right_revision.size);
  changed.assign({smaller_size, larger_size - smaller_size}, {});
  json ranges = json::array();
  changed.visit({0, larger_size}, [&](ByteRange range, Covered) {
    ranges.push_back({{"offset", range.offset}, {"length", range.length}});
  });
  return ranges;
}

Result<json> restore_revision(Filesystem& filesystem, const Handle& handle, metadata::InodeId inode_id,
                              const json& sequence) {
  const auto* file_handle = dynamic_cast<const FileHandle*>(&handle);
  if (file_handle == nullptr || !file_handle->is_writable || !sequence.is_number_unsigned()) {
    return make_error(ErrorCode::kInvalidArgument, "restore needs a writable handle and a sequence number");
  }
  const CallContext context = filesystem.make_context();
  const metadata::PinnedInode source = TRY(filesystem.session.pin_history(inode_id, sequence, context));
  const metadata::CommitRequest request{.commit_id = generate_random_id(),
                                        .base_pin = TRY(filesystem.session.pin_head(inode_id, {}, context)).pin,
                                        .revision = source.inode.head.revision,
                                        .mtime = get_wall_time(),
                                        .source_pins = {source.pin}};
  return TRY(filesystem.session.commit(request, context)).sequence;
}

Result<json> run_query(Filesystem& filesystem, const Handle& handle, std::string_view text) {
  json query = json::parse(text, nullptr, false);
  if (!query.is_object()) return make_error(ErrorCode::kInvalidArgument, "the query is not a JSON object");
  if (query["command"] == "stats") return describe_metrics();
  const metadata::Inode inode = filesystem.get_cached_inode(*handle.node);
  if (!S_ISREG(inode.mode)) return make_error(ErrorCode::kInvalidArgument, "only a regular file has revisions");
  if (query["command"] == "log") return describe_history(filesystem, inode.id);
  if (query["command"] == "diff") return describe_differences(filesystem, inode.id, query["from"], query["to"]);
  if (query["command"] == "restore") return restore_revision(filesystem, handle, inode.id, query["sequence"]);
  return make_error(ErrorCode::kInvalidArgument, "unknown command");
}

Status handle_ioctl(Filesystem& filesystem, fuse_req_t request, fuse_ino_t, unsigned command, void*,
                    fuse_file_info* info, unsigned, const void* input, size_t input_size, size_t) {
  ControlMessage message{};
  if ((command != kQueryIoctl && command != kReadReplyIoctl) || input_size != sizeof message) {
    fuse_reply_err(request, ENOTTY);
    return {};
  }
  std::memcpy(&message, input, sizeof message);
  auto& handle = get_handle<Handle>(info);
  if (command == kQueryIoctl) {
    const auto result = run_query(filesystem, handle, {message.text, std::min(message.length, sizeof message.text)});
    const json reply = result ? json{{"result", *result}} : json{{"error", result.error().message}};
    MutexLock lock(handle.mutex);
    handle.control_reply = reply.dump(-1, ' ', false, json::error_handler_t::replace);
  } else {
    MutexLock lock(handle.mutex);
    const std::string& reply = handle.control_reply;
    message.length = reply.copy(message.text, sizeof message.text, std::min(message.offset, reply.size()));
  }
  fuse_reply_ioctl(request, 0, &message, command == kQueryIoctl ? 0 : sizeof message);
  return {};
}

// Returns the kind of the virtual entry `name`, and the inode that it describes.
Result<std::pair<KernelInodeKind, metadata::Inode>> find_virtual_entry(Filesystem& filesystem,
                                                                       const KernelInode& parent,
                                                                       std::string_view name) {
  metadata::Inode inode = filesystem.get_cached_inode(parent);
  const CallContext context = filesystem.make_context();
  if (parent.kind == KernelInodeKind::kInode) return std::pair(KernelInodeKind::kControlDirectory, inode);
  if (parent.kind == KernelInodeKind::kControlDirectory && name == kRevisionsDirectoryName) {
    return std::pair(KernelInodeKind::kRevisionsDirectory, inode);
  }
  if (parent.kind == KernelInodeKind::kRevisionsDirectory) {
    inode = TRY(filesystem.directory_tree.lookup({inode.id, std::string(name)}, context));
    if (S_ISREG(inode.mode)) return std::pair(KernelInodeKind::kHistoryDirectory, inode);
  }
  if (parent.kind == KernelInodeKind::kHistoryDirectory) {
    for (const metadata::HistoryEntry& entry : TRY(filesystem.directory_tree.list_history(inode.id, context))) {
      if (std::to_string(entry.head.sequence) != name) continue;
      inode.head = entry.head;
      inode.mtime = inode.ctime = entry.time;
      return std::pair(KernelInodeKind::kRevisionFile, inode);
    }
  }
  return make_error(ErrorCode::kNotFound, "no such entry");
}

}  // namespace

Result<fuse_entry_param> lookup_virtual_node(Filesystem& filesystem, const KernelInode& parent, std::string_view name) {
  const auto [kind, inode] = TRY(find_virtual_entry(filesystem, parent, name));
  MutexLock lock(filesystem.nodes.mutex);
  return make_entry(filesystem.nodes, *filesystem.nodes.bind_virtual_node(kind, inode));
}

void register_control_handlers(fuse_lowlevel_ops& operations) { operations.ioctl = dispatch<handle_ioctl>; }

}  // namespace sparsefs::fuse
