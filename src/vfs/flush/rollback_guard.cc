#include "vfs/flush/rollback_guard.h"

#include "metadata/history/rollback_marks.h"
#include "vfs/io_error.h"

namespace sparsefs::vfs {

Status check_rollback_mark(const Environment& environment, const Inode& inode, FileHandle& handle,
                           const Caller& caller) {
  etcd::KeyValueStore& etcd = environment.services.directory_tree.get_etcd();
  const etcd::Sequence offset = etcd.get_sequence_offset();
  if (environment.options.is_read_only || offset == 0 || inode.head.sequence > offset) return {};
  const auto file = handle.get_file();
  const overlay::FileState state = file->get_state();
  if (state.is_dirty && (state.size == 0 || file->has_overwritten({0, state.size}))) return {};
  const CallContext context = environment.contexts.make_caller_context(caller.stop_token, Priority::kCommit);
  const auto report_mark = [&](const CallContext& attempt) {
    return metadata::report_rollback_mark(etcd, inode, environment.services.host_name, attempt);
  };
  Status status = report_mark(context.with_timeout(environment.options.resolution_timeout));
  // A file without changes stays syncable during an outage of etcd, as long as the chunk store rules out a rollback.
  if (has_error_code(status, ErrorCode::kUnavailable)) {
    if (etcd.check_no_rollback(inode.head.sequence, context)) return {};
    status = report_mark(context);
  }
  return convert_io_result(std::move(status));
}

}  // namespace sparsefs::vfs
