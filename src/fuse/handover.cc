#include "fuse/handover.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <iostream>

#include "base/process.h"
#include "base/struct_codec.h"
#include "fuse/dentry_cache.h"
#include "fuse/local_socket.h"
#include "fuse/mount_state.h"
#include "fuse/raw_request.h"
#include "net/inherited_listeners.h"

namespace sparsefs::fuse {
namespace {

constexpr std::string_view kDescribeRequest = "describe";
constexpr std::string_view kNodeCountRequest = "count nodes";
constexpr std::string_view kTransferRequest = "transfer";
constexpr std::string_view kLoadedMessage = "loaded";
constexpr std::string_view kCommittedMessage = "committed";

constexpr Duration kMessageTimeout{5000};
constexpr Duration kRegistrationCheckTimeout{3000};
constexpr uint64_t kMinLoadedBytesPerMillisecond = 10000;
constexpr uint64_t kMaxNodeCountWithoutShrinking = 10000;
constexpr Duration kDrainPollInterval{1};
// How long requests are held before they are all served and the drain tries again. It grows with the time that the
// drain has taken, because a round succeeds only if it outlasts the running requests.
constexpr Duration kMinRoundTime{500};
constexpr Duration kMaxRoundTime{5000};

// The descriptors that accompany the state. The last two are present only with a backing mount.
enum TransferredFile : size_t { kDevice, kMountState, kRecoveryTable, kBackingDevice, kBackingRoot };

std::filesystem::path get_socket_path(const std::filesystem::path& data_directory) {
  return data_directory / "handover.socket";
}

Result<File> write_memory_file(std::string_view contents) {
  File file = TRY(create_memory_file("sparsefs-handover"));
  TRY(file.write_at(0, as_byte_span(contents)));
  return file;
}

Error describe_refusal(const Error& cause) {
  return {cause.code, std::format("cannot take over the mount, whose process goes on: {}", cause.message)};
}

Result<uint64_t> request_node_count(const MountOptions& options) {
  const File socket = TRY(connect_to_mount_process(options.data_directory));
  TRY(send_local_message(socket, kNodeCountRequest));
  return decode_struct<uint64_t>(TRY(receive_local_message(socket, {make_deadline(kMessageTimeout)})).text);
}

// The freeze takes time in proportion to the inodes that the kernel knows, which a dataset can make millions.
Status reduce_node_count(const MountOptions& options) {
  constexpr Duration kForgetPollInterval{50};
  uint64_t node_count = TRY(request_node_count(options));
  if (node_count <= kMaxNodeCountWithoutShrinking) return {};
  TRY(shrink_dentry_cache(options.mountpoint));
  for (uint64_t previous_count = UINT64_MAX;
       node_count < previous_count && node_count > kMaxNodeCountWithoutShrinking;) {
    sleep_unless_stopped(kForgetPollInterval, {});
    previous_count = std::exchange(node_count, TRY(request_node_count(options)));
  }
  return {};
}

Result<LocalMessage> request_state(const File& socket, const std::stop_token& stop_token) {
  TRY(send_local_message(socket, kTransferRequest));
  // The old process has the timeout.
  LocalMessage reply = TRY(receive_local_message(socket, {.deadline = Deadline::max(), .stop_token = stop_token}));
  if (reply.text == kStateVersion && reply.files.size() > kRecoveryTable) return reply;
  return make_error(ErrorCode::kUnavailable, "{}", reply.text);
}

Result<std::unique_ptr<KernelSession>> load_mount(Server& server, vfs::StateTransfer& transfer,
                                                  const std::vector<File>& files, MountState state,
                                                  const std::filesystem::path& mountpoint) {
  TRY(check_same_identity(state.connection.identity, server.connection.identity));
  std::optional<InheritedBackingMount> backing;
  if (files.size() > kBackingRoot)
    backing.emplace(files[kBackingDevice], files[kBackingRoot], std::move(state.backing));
  auto session = TRY(KernelSession::adopt(server, std::move(state.connection), files[kDevice], std::move(backing),
                                          AdoptionKind::kHandover, mountpoint));
  server.handles.inherit_handles(
      server.connection.process_number,
      TRY(transfer.load_state(state.filesystem, {make_deadline(kRegistrationCheckTimeout)})));
  const RecoveryTable::Contents recovery = TRY(RecoveryTable::read_contents(files[kRecoveryTable]));
  for (const auto& [node_id, directory] : recovery.directories) server.recovery_table.set_directory(node_id, directory);
  for (const auto& [node_id, file] : recovery.files) server.recovery_table.set_file(node_id, file);
  server.workers.add_inherited_requests(std::move(state.unanswered_requests));
  for (const int32_t backing_id : recovery.backing_ids) server.recovery_table.add_backing_id(backing_id);
  if (BackingMount* const mount = session->get_backing_mount()) {
    mount->get_workers().add_inherited_requests(std::move(state.unanswered_backing_requests));
  }
  return session;
}

// A request that waits for no upload costs a slow drain little, and health probes and killed processes depend on it.
bool is_exempt_from_drain(ByteSpan request) {
  const fuse_in_header header = decode_header(request);
  switch (header.opcode) {
    case FUSE_IOCTL:
    case FUSE_RELEASEDIR:
      return true;
    case FUSE_FLUSH: {
      const vfs::Handle* handle = HandleTable::find_handle(decode_argument<fuse_flush_in>(request).fh);
      const auto* file = dynamic_cast<const vfs::FileHandle*>(handle);
      return file == nullptr || !vfs::is_open_for_writing(file->get_open_flags()) || is_thread_killed(header.pid);
    }
    default:
      return get_request_class(request) == RequestClass::kLookup || is_thread_killed(header.pid);
  }
}

Status commit_and_exit(const File& client, SteadyClock::duration drain_time) {
  TRY(send_local_message(client, kCommittedMessage));
  spdlog::info("handed the mount over, after draining it for {} ms",
               std::chrono::duration_cast<Duration>(drain_time).count());
  // The new process closes the socket once it has told the service manager.
  std::ignore = receive_local_message(client, {make_deadline(kMessageTimeout)});
  _exit(0);  // Destructors would unmount, and release the pins and locks.
}

// Leaves the answer in the socket, where the helper finds it if this process dies.
Status wait_for_commit(const File& socket) {
  const LocalMessage reply = TRY(receive_local_message(socket, {Deadline::max()}, MSG_PEEK));
  return reply.text == kCommittedMessage ? Status() : make_error(ErrorCode::kUnavailable, "{}", reply.text);
}

// Once it has asked, this process must wait for the answer, whatever else happens.
Status request_commit(KernelSession& session, const File& socket, const std::stop_token& stop_token) {
  TRY(session.share_connection(&socket));
  if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the new process was told to stop");
  TRY(send_local_message(socket, kLoadedMessage));
  return wait_for_commit(socket);
}

// See StateTransfer::load_state().
[[noreturn]] void exit_after_failed_load(const File& socket, const Error& error) {
  std::ignore = send_local_message(socket, error.message);
  std::cerr << kErrorPrefix << describe_refusal(error).message << '\n';
  _exit(1);
}

}  // namespace

HandoverServer::HandoverServer(Server& server, KernelSession& session, vfs::StateTransfer& transfer,
                               const MountOptions& options, const File& directory_lock)
    : server_(server),
      session_(session),
      transfer_(transfer),
      drain_timeout_(options.handover_timeout),
      directory_lock_(directory_lock) {
  if (auto listener = open_local_listener(get_socket_path(options.data_directory))) {
    listener_ = *std::move(listener);
  } else {
    spdlog::warn("this mount cannot be handed over: {}", listener.error().message);
  }
}

void HandoverServer::serve_clients(const std::stop_token& stop_token) {
  constexpr Duration kAcceptRetryInterval{1000};
  const std::stop_callback on_stop(stop_token, [this] { shutdown(listener_.descriptor(), SHUT_RDWR); });
  while (!stop_token.stop_requested()) {
    const Result<File> client = accept_local_connection(listener_);
    if (!client) {
      sleep_unless_stopped(kAcceptRetryInterval, stop_token);
    } else if (const Status status = serve_client(*client, stop_token); !status) {
      spdlog::warn("the handover failed, and this process goes on: {}", status.error().message);
      std::ignore = send_local_message(*client, status.error().message);
    }
  }
}

Status HandoverServer::serve_client(const File& client, const std::stop_token& stop_token) {
  const CallContext context{.deadline = make_deadline(kMessageTimeout), .stop_token = stop_token};
  const Result<LocalMessage> request = receive_local_message(client, context);
  if (!request) return {};  // From accepts_handover().
  if (request->text == kDescribeRequest) {
    std::vector<int> descriptors = net::list_listener_descriptors();
    descriptors.push_back(directory_lock_.descriptor());
    return send_local_message(client, kStateVersion, descriptors);
  }
  if (request->text == kNodeCountRequest) {
    return send_local_message(client, TRY(encode_struct(server_.filesystem.get_inodes().count_nodes())));
  }
  if (request->text != kTransferRequest) return make_error(ErrorCode::kUnsupported, "the request is unknown");
  transfer_.prepare_save(context.with_timeout(kRegistrationCheckTimeout));
  Status status = hand_over(client, stop_token);
  transfer_.resume();
  server_.gate.resume();
  return status;
}

Status HandoverServer::hand_over(const File& client, const std::stop_token& stop_token) {
  const auto start_time = SteadyClock::now();
  TRY(drain_mount(client, stop_token));
  const auto freeze_time = SteadyClock::now();
  server_.gate.freeze();
  MountState mount_state{.connection = server_.connection, .freeze_time = freeze_time};
  mount_state.unanswered_requests = TRY(server_.gate.list_unanswered_requests(server_.workers));
  mount_state.filesystem =
      TRY(transfer_.save_state(server_.handles.list_handles(), {make_deadline(kRegistrationCheckTimeout)}));
  BackingMount* const backing = session_.get_backing_mount();
  if (backing != nullptr) {
    mount_state.backing = server_.notifier.get_backing_files()->get_state();
    mount_state.unanswered_backing_requests = TRY(server_.gate.list_unanswered_requests(backing->get_workers()));
  }
  const std::string state = TRY(encode_mount_state(std::move(mount_state)));
  const File state_file = TRY(write_memory_file(state));
  std::vector<int> descriptors{session_.get_descriptor(), state_file.descriptor(),
                               server_.recovery_table.get_file().descriptor()};
  if (backing != nullptr) {
    descriptors.push_back(backing->get_channel().get_descriptor());
    descriptors.push_back(server_.notifier.get_backing_files()->get_root().descriptor());
  }
  TRY(send_local_message(client, kStateVersion, descriptors));

  const Duration load_timeout = kMessageTimeout + Duration(state.size() / kMinLoadedBytesPerMillisecond);
  const LocalMessage reply =
      TRY(receive_local_message(client, {.deadline = make_deadline(load_timeout), .stop_token = stop_token}));
  if (reply.text != kLoadedMessage) return make_error(ErrorCode::kUnsupported, "{}", reply.text);
  if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the mount is shutting down");
  return server_.barrier.run_without_helper([&] { return commit_and_exit(client, freeze_time - start_time); });
}

Status HandoverServer::drain_mount(const File& client, const std::stop_token& stop_token) {
  const auto start_time = SteadyClock::now();
  Deadline round_end = start_time + kMinRoundTime;
  while (const auto activity = find_activity()) {
    if (!sleep_unless_stopped(kDrainPollInterval, stop_token)) {
      return make_error(ErrorCode::kCancelled, "the mount is shutting down");
    }
    if (has_peer_closed(client.descriptor())) return make_error(ErrorCode::kCancelled, "the new process has exited");
    const auto elapsed_time = std::chrono::duration_cast<Duration>(SteadyClock::now() - start_time);
    if (elapsed_time >= drain_timeout_) {
      return make_error(ErrorCode::kUnavailable, "{} did not end within mount.handover_timeout = {}", *activity,
                        format_duration(drain_timeout_));
    }
    if (elapsed_time >= kMinRoundTime) server_.gate.admit_exempt_requests(is_exempt_from_drain);
    if (SteadyClock::now() < round_end) continue;
    server_.gate.admit_held_requests();
    round_end = make_deadline(std::clamp(elapsed_time / 4, kMinRoundTime, kMaxRoundTime));
  }
  return {};
}

// A request can start a task, and either can start an upload, so they are checked in that order.
std::optional<std::string_view> HandoverServer::find_activity() {
  const bool has_tasks = transfer_.has_running_tasks() || !server_.barrier.is_helper_ready();
  if (!server_.gate.try_drain(has_tasks) || !transfer_.is_idle()) return "the running calls and commits";
  if (!transfer_.drain_staging()) return "the upload of unsynced writes";
  return std::nullopt;
}

bool is_abandoned_handover_committed(const File& socket) {
  shutdown(socket.descriptor(), SHUT_RDWR);  // From now on, the old process cannot commit.
  return wait_for_commit(socket).has_value();
}

Result<File> connect_to_mount_process(const std::filesystem::path& data_directory) {
  return connect_local_socket(get_socket_path(data_directory));
}

bool accepts_handover(const std::filesystem::path& data_directory) {
  return connect_to_mount_process(data_directory).has_value();
}

Result<std::optional<File>> contact_running_mount(const MountOptions& options, const std::stop_token& stop_token) {
  const Result<File> socket = connect_to_mount_process(options.data_directory);
  if (has_error_code(socket, ErrorCode::kPermissionDenied)) return std::unexpected(describe_refusal(socket.error()));
  if (!socket || !send_local_message(*socket, kDescribeRequest)) return std::nullopt;
  const Deadline deadline = make_deadline(options.handover_timeout + kMessageTimeout);
  auto reply = receive_local_message(*socket, {.deadline = deadline, .stop_token = stop_token});
  if (has_error_code(reply, ErrorCode::kIo)) return std::nullopt;  // It was exiting.
  if (reply && (reply->text != kStateVersion || reply->files.empty())) {
    reply = make_error(ErrorCode::kUnsupported, "it has '{}' and this release reads '{}', which needs a cold restart",
                       reply->text, kStateVersion);
  }
  if (!reply) return std::unexpected(describe_refusal(reply.error()));
  File directory_lock = std::move(reply->files.back());
  reply->files.pop_back();
  net::set_inherited_listeners(std::move(reply->files));
  return directory_lock;
}

Result<std::unique_ptr<KernelSession>> take_over_mount(Server& server, vfs::StateTransfer& transfer,
                                                       const MountOptions& options,
                                                       const std::function<void()>& on_commit,
                                                       const std::stop_token& stop_token) {
  net::set_inherited_listeners({});  // Every server has started.
  if (const Status status = reduce_node_count(options); !status) {
    spdlog::warn("the handover includes every cached inode, and may pause calls for longer: {}",
                 status.error().message);
  }
  const File socket = TRY(connect_to_mount_process(options.data_directory));
  const LocalMessage reply = TRY(request_state(socket, stop_token).transform_error(describe_refusal));
  MountState state =
      TRY(decode_mount_state(TRY(read_memory_file(reply.files[kMountState]))).transform_error(describe_refusal));
  const auto freeze_time = state.freeze_time;
  auto session = load_mount(server, transfer, reply.files, std::move(state), options.mountpoint);
  if (!session) exit_after_failed_load(socket, session.error());
  if (const Status status = request_commit(**session, socket, stop_token); !status) {
    exit_after_failed_load(socket, status.error());
  }
  on_commit();
  transfer.resume();
  spdlog::info("took over the mount, which was frozen for {} ms",
               std::chrono::duration_cast<Duration>(SteadyClock::now() - freeze_time).count());
  return session;
}

}  // namespace sparsefs::fuse
