#include "fuse/mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "fuse/kernel_session.h"
#include "metadata/etcd_session.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kStartTimeout{30000};
constexpr size_t kShutdownThreadCount = 32;

// Also keeps a second daemon from starting on the same directory.
Result<File> lock_data_directory(const std::filesystem::path& directory) {
  TRY(create_private_directory(directory));
  File file = TRY(File::open(directory, O_RDONLY | O_DIRECTORY));
  // After an unmount, the previous daemon needs a moment to exit.
  const CallContext context{make_deadline(std::chrono::seconds(5))};
  for (net::Backoff backoff; flock(file.descriptor(), LOCK_EX | LOCK_NB) != 0;) {
    if (backoff.wait(context)) continue;
    return make_error(ErrorCode::kExists, "mount.data_directory {} is in use by another mount", directory.string());
  }
  return file;
}

Result<metadata::Inode> find_root(metadata::Namespace& directory_tree, const std::filesystem::path& subdirectory,
                                  const CallContext& context) {
  Result<metadata::Inode> inode = directory_tree.get_inode(metadata::kRootInodeId, context);
  for (const auto& component : subdirectory.lexically_normal().relative_path()) {
    if (inode && !component.empty() && component != ".") inode = directory_tree.lookup({inode->id, component}, context);
    if (has_error_code(inode, ErrorCode::kNotFound) || (inode && !S_ISDIR(inode->mode))) {
      return make_error(ErrorCode::kNotFound, "mount.subdirectory {} is not a directory", subdirectory.string());
    }
  }
  return inode;
}

Status flush_at_shutdown(Filesystem& filesystem, const KernelInodePointer& node, bool is_connected) {
  std::shared_ptr<overlay::OpenFile> file;
  bool has_writers = false;
  {
    MutexLock lock(filesystem.nodes.mutex);
    file = node->file;
    has_writers = node->open.writer_count > 0;
    if (!is_connected) node->open.is_late_retry = node->open.has_failed_flush;
  }
  if (!file) return {};
  // Makes the kernel write back what applications have stored to mappings.
  if (is_connected && node->page_cache.may_have_cached_pages()) {
    fuse_lowlevel_notify_inval_inode(filesystem.kernel_session, node->id, 0, 0);
  }
  if (!has_writers) return file->flush(file->take_cut(true));  // Joins the last close, and keeps its condition.
  if (!is_connected) {
    // An abort may have cut a write() short, unless every handle had been closed; an unmount drops their RELEASE.
    auto cut = node->active_handle_count == 0 ? file->take_cut() : file->try_take_cut(overlay::kUnknownWriter);
    if (!cut) return make_error(ErrorCode::kIo, "the FUSE connection was aborted while the file was being written");
    return file->flush(std::move(*cut));
  }
  auto cut = filesystem.barrier.take_cut(node->id, file, true, filesystem.make_context());
  // The barrier fails if the file was closed meanwhile.
  if (!cut && !file->get_state().is_dirty) return {};
  return filesystem.committer.flush_file(*node, *file, std::move(cut));
}

// Commits every open file within shutdown_timeout. On return, all I/O has been told to stop.
Status shut_down(Filesystem& filesystem, std::stop_source& io_stop_source, bool is_connected) {
  filesystem.is_shutting_down = true;
  const auto list_open_nodes = [&] {
    MutexLock lock(filesystem.nodes.mutex);
    return filesystem.nodes.list_open_nodes();
  };
  const std::vector<KernelInodePointer> open_nodes = list_open_nodes();
  const std::jthread timer([&](const std::stop_token& token) {
    sleep_unless_stopped(filesystem.options.shutdown_timeout, token);
    io_stop_source.request_stop();
    for (const KernelInodePointer& node : list_open_nodes()) {
      MutexLock lock(filesystem.nodes.mutex);
      if (node->file) node->file->abandon();
    }
  });
  std::atomic<size_t> lost_file_count = 0;
  TRY(ThreadPool("shutdown", kShutdownThreadCount)
          .run_parallel(open_nodes.size(), kShutdownThreadCount, [&](size_t index) {
            if (!flush_at_shutdown(filesystem, open_nodes[index], is_connected)) ++lost_file_count;
            return Status{};
          }));
  if (lost_file_count == 0) return {};
  return make_error(ErrorCode::kIo,
                    "the unsynced writes to {} file(s) were lost at shutdown; each keeps its last revision",
                    lost_file_count.load());
}

Status serve(Filesystem& filesystem, const std::filesystem::path& mountpoint, std::stop_source& io_stop_source,
             const std::function<void()>& on_ready, const std::stop_token& stop_token) {
  std::stop_source wake_source;
  const auto wake = [&] { wake_source.request_stop(); };
  const std::stop_callback on_stop(stop_token, wake);
  const std::stop_callback on_disconnect(filesystem.disconnect_source.get_token(), wake);
  const auto session = TRY(KernelSession::start(filesystem, mountpoint));
  const Status started = filesystem.barrier.start(make_deadline(kStartTimeout));
  if (started) {
    spdlog::info("mounted {}", mountpoint.string());
    on_ready();
    while (sleep_unless_stopped(std::chrono::hours(1), wake_source.get_token())) {
    }
  }
  TRY(shut_down(filesystem, io_stop_source, !filesystem.disconnect_source.stop_requested()));
  return started;
}

}  // namespace

Status run_mount(const MountOptions& options, const MountServices& services, const std::function<void()>& on_ready,
                 const std::stop_token& stop_token) {
  if (options.mountpoint.empty() || options.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "mount.mountpoint and mount.data_directory must be set");
  }
  const File directory_lock = TRY(lock_data_directory(options.data_directory));
  const std::filesystem::path mountpoint = TRY(prepare_mountpoint(options.mountpoint));

  const CallContext context{make_deadline(kStartTimeout), Priority::kCommit, stop_token};
  const auto directory_tree = TRY(metadata::Namespace::open(services.etcd, context));
  const metadata::Inode root = TRY(find_root(*directory_tree, options.subdirectory, context));
  cache::CacheOptions cache_options = services.cache;
  cache_options.peers.timeouts.limit_to_fraction_of(options.io_timeout);
  const auto read_path = TRY(cache::ReadPath::create(cache_options, options.data_directory, services.tls,
                                                     services.store, services.http, services.etcd));
  const auto session =
      TRY(metadata::start_session(services.etcd, {options.host_name, read_path->get_peer_address()}, context));
  const overlay::OverlayOptions overlay_options{options.io_timeout, options.staging_size, options.chunk_size,
                                                options.upload_concurrency};
  const auto overlay = TRY(overlay::Overlay::create(
      overlay_options, {services.store, read_path->get_trees(), *read_path, *session}, options.data_directory));

  std::stop_source io_stop_source;
  InodeTable nodes(root);
  FileCommitter committer(nodes, *session, options.io_timeout, io_stop_source.get_token());
  FileOpener opener(nodes, committer, *directory_tree, *session, *overlay, options.io_timeout,
                    io_stop_source.get_token());
  Barrier barrier(mountpoint);
  Filesystem filesystem{options, *directory_tree, *session,  services.store, read_path->get_trees(),
                        nodes,   opener,          committer, barrier,        io_stop_source.get_token()};
  return serve(filesystem, mountpoint, io_stop_source, on_ready, stop_token);
}

}  // namespace sparsefs::fuse
