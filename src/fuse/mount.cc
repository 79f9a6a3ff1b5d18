#include "fuse/mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/buffer_reserve.h"
#include "fuse/kernel_session.h"
#include "metadata/etcd_session.h"
#include "net/retry.h"
#include "vfs/procfs_inspector.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kStartTimeout{30000};

// Also keeps a second daemon from starting on the same directory.
Result<File> lock_data_directory(const std::filesystem::path& directory) {
  TRY(create_private_directory(directory));
  File file = TRY(File::open(directory, O_RDONLY | O_DIRECTORY));
  // After an unmount, the previous daemon needs a moment to exit.
  if (!file.lock(make_deadline(std::chrono::seconds(5)))) {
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

Status serve_requests(Server& server, const MountOptions& options, const std::filesystem::path& mountpoint,
                      const std::function<void()>& on_ready, const std::stop_token& stop_token) {
  std::stop_source wake_source;
  const auto wake = [&] { wake_source.request_stop(); };
  const std::stop_callback on_stop(stop_token, wake);
  const std::stop_callback on_disconnect(server.disconnect_source.get_token(), wake);
  const auto session = TRY(KernelSession::start(server, options, mountpoint));
  Status started = server.barrier.start(make_deadline(kStartTimeout));
  if (started) {
    spdlog::info("mounted {}", mountpoint.string());
    on_ready();
    while (sleep_unless_stopped(std::chrono::hours(1), wake_source.get_token())) {
    }
  }
  TRY(server.filesystem.shut_down(!server.disconnect_source.stop_requested()));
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
  if (!options.read_only) {
    reserve_buffer_memory(
        std::min({options.reserved_memory_size, options.staging_memory_size, options.staging_size / 2}));
  }
  const overlay::OverlayOptions overlay_options{.io_timeout = options.io_timeout,
                                                .staging_size = options.staging_size,
                                                .chunk_size = options.chunk_size,
                                                .upload_concurrency = options.upload_concurrency,
                                                .write_memory_size = options.write_memory_size,
                                                .staging_memory_size = options.staging_memory_size,
                                                .compression = options.compression,
                                                .slow_flush_threshold = options.slow_flush_threshold};
  const auto overlay = TRY(overlay::Overlay::create(
      overlay_options, {services.store, read_path->get_trees(), *read_path, *session}, options.data_directory));

  metadata::ClusterLocks cluster_locks(services.etcd, get_system_clock(), options.host_name);
  cluster_locks.start();
  KernelNotifier notifier;
  Barrier barrier(mountpoint);
  vfs::ProcfsInspector processes(notifier);
  if (const auto limit = vfs::describe_inspection_limit()) spdlog::warn("{}", *limit);
  const vfs::Services filesystem_services{.directory_tree = *directory_tree,
                                          .session = *session,
                                          .cluster_locks = cluster_locks,
                                          .store = services.store,
                                          .trees = read_path->get_trees(),
                                          .overlay = *overlay,
                                          .kernel_cache = notifier,
                                          .barrier = barrier,
                                          .processes = processes,
                                          .clock = get_system_clock()};
  vfs::Filesystem filesystem({.io_timeout = options.io_timeout,
                              .shutdown_timeout = options.shutdown_timeout,
                              .is_read_only = options.read_only,
                              .direct_read_min_size = options.direct_read_min_size,
                              .direct_read_all_files = options.direct_read_all_files,
                              .prefill = {.thread_count = options.prefill_thread_count}},
                             filesystem_services, root);
  Server server{filesystem, barrier, notifier, options.parallel_writes};
  return serve_requests(server, options, mountpoint, on_ready, stop_token);
}

}  // namespace sparsefs::fuse
