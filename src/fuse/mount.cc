#include "fuse/mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/buffer_reserve.h"
#include "base/thread_start.h"
#include "cache/host_cache.h"
#include "fuse/crash_recovery.h"
#include "fuse/handover.h"
#include "fuse/inode_pruner.h"
#include "fuse/kernel_defects.h"
#include "fuse/kernel_session.h"
#include "fuse/start_checks.h"
#include "metadata/filesystem_record.h"
#include "metadata/session/etcd_session.h"
#include "metadata/session/live_peers.h"
#include "net/retry.h"
#include "vfs/process/procfs_inspector.h"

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

overlay::OverlayOptions make_overlay_options(const MountOptions& options) {
  return {.io_timeout = options.io_timeout,
          .staging_size = options.staging_size,
          .chunk_size = options.chunk_size,
          .upload_concurrency = options.upload_concurrency,
          .write_memory_size = options.write_memory_size,
          .staging_memory_size = options.staging_memory_size,
          .compression = options.compression,
          .slow_flush_threshold = options.slow_flush_threshold};
}

bool can_allow_mappings(const MountOptions& options) {
  const std::string release = read_upstream_kernel_release();
  if (options.force_shared_mappings || !loses_direct_mapping_stores(release)) return true;
  spdlog::warn(
      "Linux {} loses the stores to a shared mapping of an O_RDWR descriptor without O_DSYNC, so a cold start disables "
      "those mappings; update the kernel, or set mount.force_shared_mappings if it has commit 9511176bbaee",
      release);
  return false;
}

Result<std::unique_ptr<KernelSession>> resume_or_mount(Server& server, const std::filesystem::path& mountpoint) {
  if (has_stale_mount(mountpoint)) {
    auto session = resume_crashed_mount(server, mountpoint);
    if (session) {
      spdlog::info("resumed the connection of a process that crashed");
      return session;
    }
    spdlog::warn("mounting anew, so bind mounts of the crashed mount stay broken: {}", session.error().message);
  }
  server.filesystem.get_committer().get_discards().resolve_crashed_mappings(/*clean_node_ids=*/{});
  return KernelSession::mount(server, mountpoint);
}

Status serve_requests(Server& server, KernelSession& session, metadata::TransferableSession& metadata_session,
                      vfs::StateTransfer& transfer, const MountOptions& options, const File& directory_lock,
                      bool is_takeover, const std::function<void()>& on_ready, const std::stop_token& stop_token) {
  std::stop_source wake_source;
  const auto wake = [&] { wake_source.request_stop(); };
  const std::stop_callback on_stop(stop_token, wake);
  const std::stop_callback on_disconnect(server.disconnect_source.get_token(), wake);
  vfs::DiscardTable& discards = server.filesystem.get_committer().get_discards();
  discards.set_log_failure_callback([&] { server.recovery_table.mark_discard_log_incomplete(); });
  Status started = is_takeover ? Status() : session.share_connection();
  if (!is_takeover) server.filesystem.get_committer().report_crashed_writes();
  server.barrier.enable_requests();
  session.start_serving();
  if (started) {
    HandoverServer handover(server, session, transfer, options, directory_lock);
    spdlog::info("mounted {}", options.mountpoint.string());
    on_ready();
    server.pruner.start_task(std::bind_front(run_inode_pruner, std::ref(server.filesystem.get_inodes()),
                                             session.get_descriptor(), options.mountpoint));
    handover.serve_clients(wake_source.get_token());
    server.pruner.stop_task();
  }
  // The stop of the filesystem refuses writeback without a record of the loss.
  server.recovery_table.mark_discard_log_incomplete();
  discards.set_log_failure_callback({});  // `discards` outlives `server`.
  const auto keep_pins = [&] {
    spdlog::warn("this host's pins stay until it is fenced: it cannot record the lost writes of an edit");
    metadata_session.suspend();
  };
  TRY(server.filesystem.shut_down(!server.disconnect_source.stop_requested(), keep_pins));
  return started;
}

MountIdentity make_identity(const MountOptions& options, metadata::InodeId root_id) {
  return {get_device(options.mountpoint).value_or(0), root_id, options.read_only, options.allow_other,
          read_namespaces()};
}

metadata::HostInfo make_host_info(const MountOptions& options, cache::HostCache& host_cache, store::ChunkStore& store) {
  return {.name = options.host_name,
          .peer_address = host_cache.get_peer_address(),
          .parity_count = store.get_parity_count(),
          .verify_store_location = std::bind_front(&store::ChunkStore::verify_location, &store),
          .has_pending_store_move = store.has_pending_move()};
}

}  // namespace

Status run_mount(MountOptions options, const MountServices& services, std::optional<Takeover> takeover,
                 const std::function<void()>& on_ready, const std::stop_token& stop_token) {
  if (options.mountpoint.empty() || options.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "mount.mountpoint and mount.data_directory must be set");
  }
  const File directory_lock =
      takeover ? std::move(takeover->directory_lock) : TRY(lock_data_directory(options.data_directory));
  options.mountpoint = TRY(resolve_mountpoint(options.mountpoint));
  if (!takeover) TRY(check_no_running_mount(options));

  const CallContext context{make_deadline(kStartTimeout), Priority::kCommit, stop_token};
  // A takeover checks the registration of the running mount instead.
  if (!takeover) TRY(metadata::check_filesystem_record(services.etcd, options.data_directory, context));
  const auto directory_tree = TRY(metadata::Namespace::open(services.etcd, context));
  const etcd::RestoreGeneration generation = TRY(etcd::read_restore_generation(services.etcd, context));
  const metadata::Inode root = TRY(find_root(*directory_tree, options.subdirectory, context));
  cache::CacheOptions cache_options = services.cache;
  cache_options.max_written_size = std::min(options.staging_memory_size, options.staging_size);
  cache_options.peers.timeouts.limit_to_fraction_of(options.io_timeout);
  const auto list_peers = [&services](const CallContext& list_context) {
    return metadata::list_live_peers(services.etcd, cache::kMaxTrackerCount, list_context);
  };
  const auto host_cache = TRY(cache::HostCache::create(cache_options, options.data_directory, services.tls,
                                                       services.store, services.http, list_peers));
  const auto session = metadata::create_session(services.etcd, make_host_info(options, *host_cache, services.store));
  if (!takeover) TRY(session->start(context));
  if (!options.read_only) {
    reserve_buffer_memory(
        std::min({options.reserved_memory_size, options.staging_memory_size, options.staging_size / 2}));
  }
  const auto overlay = TRY(overlay::Overlay::create(make_overlay_options(options),
                                                    {services.store, host_cache->get_trees(), *host_cache, *session},
                                                    options.data_directory));

  metadata::ClusterLocks cluster_locks(services.etcd, get_system_clock(), options.host_name);
  KernelNotifier notifier;
  Barrier barrier(options.mountpoint);
  vfs::ProcfsInspector processes(notifier, options.path_prefetch);
  if (const auto limit = vfs::describe_inspection_limit()) spdlog::warn("{}", *limit);
  const vfs::Services filesystem_services{.directory_tree = *directory_tree,
                                          .session = *session,
                                          .cluster_locks = cluster_locks,
                                          .store = services.store,
                                          .trees = host_cache->get_trees(),
                                          .overlay = *overlay,
                                          .kernel_cache = notifier,
                                          .barrier = barrier,
                                          .processes = processes,
                                          .clock = get_system_clock(),
                                          .host_name = options.host_name,
                                          .discard_log_path = options.data_directory / "discards.jsonl"};
  vfs::Filesystem filesystem({.io_timeout = options.io_timeout,
                              .shutdown_timeout = options.shutdown_timeout,
                              .is_read_only = options.read_only,
                              .allow_hidden_writers = options.allow_hidden_writers,
                              .prefill = {.thread_count = options.prefill_thread_count}},
                             filesystem_services, root);
  const MountIdentity identity = make_identity(options, root.id);
  const auto request_headers = TRY(RequestHeaderTable::create());
  Server server{filesystem,
                barrier,
                notifier,
                options.passthrough && !options.read_only,
                can_allow_mappings(options),
                {identity},
                *request_headers,
                options.io_timeout,
                RootAccess(processes, options.read_only)};
  // From here on, the mount can do without every further thread.
  TRY(check_threads_started());
  TRY(barrier.start());
  vfs::StateTransfer transfer(filesystem, *overlay, *session);
  const auto kernel_session = TRY(takeover ? take_over_mount(server, transfer, options, takeover->on_commit, stop_token)
                                           : resume_or_mount(server, options.mountpoint));
  // An error would now end the mount under its jobs.
  if (const Status status = metadata::write_filesystem_record(generation, options.data_directory); !status) {
    spdlog::warn("cannot record the filesystem's identity: {}", status.error().message);
  }
  cluster_locks.start();
  return serve_requests(server, *kernel_session, *session, transfer, options, directory_lock, takeover.has_value(),
                        on_ready, stop_token);
}

}  // namespace sparsefs::fuse
