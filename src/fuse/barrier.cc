#include "fuse/barrier.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <charconv>
#include <csignal>

#include "base/metrics.h"
#include "base/spawn.h"
#include "fuse/local_socket.h"
#include "fuse/mount.h"
#include "fuse/writeback_tracker.h"
#include "net/retry.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kStopPollPeriod{100};
constexpr int kMaxSearchAttemptCount = 1000;

bool send_request(const File& socket, const std::string& token, const std::string& path, const BarrierCommand& command,
                  int flags = 0) {
  BarrierRequest request{.command = command};
  token.copy(request.token, sizeof request.token - 1);
  path.copy(request.path, sizeof request.path - 1);
  return TEMP_FAILURE_RETRY(send(socket.descriptor(), &request, sizeof request, MSG_NOSIGNAL | flags)) ==
         sizeof request;
}

prometheus::Histogram& get_barrier_histogram() {
  static auto& barrier_time = get_latency_histogram("barrier_seconds", "Time that a close waits for running writes");
  return barrier_time;
}

Result<pid_t> spawn_helper(const File& socket) {
  return spawn_process({"sparsefs", std::string(kBarrierHelperCommand)},
                       {.program = "/proc/self/exe", .redirections = {{socket.descriptor(), STDIN_FILENO}}});
}

Status wait_for_helper(const File& socket) {
  constexpr Duration kTimeout{30000};
  const Result<LocalMessage> reply = receive_local_message(socket, {make_deadline(kTimeout)});
  if (reply && reply->text == kHelperStartedMessage) return {};
  return make_error(ErrorCode::kIo, "the barrier helper did not start: {}",
                    reply ? reply->text : reply.error().message);
}

Status send_connection_files(const File& socket, const Barrier::Connection& connection, const File* handover_socket) {
  std::vector<int> descriptors{connection.device, connection.request_headers, connection.recovery_table};
  const Barrier::Connection::Backing& backing = connection.backing;
  if (backing.device_number != 0)
    descriptors.insert(descriptors.end(), {backing.device, backing.request_headers, backing.root});
  if (handover_socket != nullptr) descriptors.push_back(handover_socket->descriptor());
  TRY(send_local_message(socket, std::format("{} {}", connection.device_number, backing.device_number), descriptors));
  return wait_for_helper(socket);
}

}  // namespace

Barrier::Barrier(std::filesystem::path mountpoint)
    : mountpoint_(std::move(mountpoint)), alias_prefix_(".sparsefs-barrier-" + generate_random_id() + "-") {}

Barrier::~Barrier() { stop(); }

Status Barrier::start() {
  supervisor_ = std::jthread([this](const std::stop_token& stop_token) { supervise_helper(stop_token); });
  MutexLock lock(mutex_);
  while (!start_status_) helper_changed_.wait(mutex_);
  return *start_status_;
}

Status Barrier::send_connection(const Connection& connection, const File* handover_socket) {
  MutexLock lock(mutex_);
  connection_ = connection;
  is_takeover_ = handover_socket != nullptr;
  return send_connection_files(*socket_, connection, handover_socket);
}

void Barrier::enable_requests() {
  MutexLock lock(mutex_);
  // After a failure, the supervisor finds that the helper has exited.
  if (is_takeover_) std::ignore = send_local_message(*socket_, kHelperOwnerMessage);
  is_helper_ready_ = true;
  helper_changed_.notify_all();
}

bool Barrier::is_helper_ready() {
  MutexLock lock(mutex_);
  return is_helper_ready_;
}

Status Barrier::run_without_helper(const std::function<Status()>& function) {
  MutexLock lock(mutex_);
  if (!is_helper_ready_) return make_error(ErrorCode::kUnavailable, "the barrier helper is restarting");
  kill(helper_pid_, SIGKILL);
  return function();
}

void Barrier::stop() {
  supervisor_.request_stop();
  MutexLock lock(mutex_);
  is_stopped_ = true;
  if (socket_) shutdown(socket_->descriptor(), SHUT_WR);
  helper_changed_.notify_all();
}

// The helper is told when the thread that started it exits, so this thread lives as long as the mount.
void Barrier::supervise_helper(const std::stop_token& stop_token) {
  Result<std::shared_ptr<File>> socket = start_helper();
  {
    MutexLock lock(mutex_);
    socket_ = socket.value_or(nullptr);
    start_status_ = socket.transform([](const auto&) {});
    helper_changed_.notify_all();
    while (!is_helper_ready_ && !is_stopped_) helper_changed_.wait(mutex_);
  }
  for (net::Backoff backoff; true; socket = restart_helper()) {
    if (socket) receive_replies(**socket);
    if (const pid_t pid = helper_pid_.exchange(0); pid != 0) TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
    if (!backoff.wait({Deadline::max(), Priority::kCommit, stop_token})) return;
    spdlog::warn("restarting the barrier helper: {}", socket ? "it exited" : socket.error().message);
  }
}

Result<std::shared_ptr<File>> Barrier::start_helper() {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error("socketpair");
  }
  auto socket = std::make_shared<File>(descriptors[0]);
  helper_pid_ = TRY(spawn_helper(File(descriptors[1])));
  TRY(wait_for_helper(*socket));
  return socket;
}

Result<std::shared_ptr<File>> Barrier::restart_helper() {
  std::shared_ptr<File> socket = TRY(start_helper());
  MutexLock lock(mutex_);
  if (is_stopped_) return make_error(ErrorCode::kCancelled, "the mount is shutting down");
  if (const Status status = send_connection_files(*socket, connection_, nullptr); !status) {
    kill(helper_pid_, SIGKILL);  // It would take the closed socket for the death of this process.
    return std::unexpected(status.error());
  }
  socket_ = socket;
  is_helper_ready_ = true;
  helper_changed_.notify_all();
  return socket;
}

void Barrier::receive_replies(const File& socket) {
  BarrierReply reply{};
  while (TEMP_FAILURE_RETRY(recv(socket.descriptor(), &reply, sizeof reply, 0)) == sizeof reply) {
    MutexLock lock(mutex_);
    if (const auto request = requests_.find(reply.token); request != requests_.end()) {
      request->second->error_number = reply.error_number;
      if (reply.error_number == 0 && !request->second->result) request->second->result.emplace();
      fail_request(*request->second, std::generic_category().message(reply.error_number));
    }
  }
  MutexLock lock(mutex_);
  is_helper_ready_ = false;
  socket_.reset();
  for (const auto& [token, request] : requests_) fail_request(*request, "the helper process exited");
}

void Barrier::fail_request(Request& request, const std::string& reason) {
  if (!request.result) request.result.emplace(make_error(ErrorCode::kIo, "the write barrier failed: {}", reason));
  request.completed.notify_one();
}

Status Barrier::run_between_writes(vfs::KernelInodeId node_id, const std::function<void()>& action,
                                   const CallContext& context) {
  const ScopedTimer timer(get_barrier_histogram());
  return run_request(node_id, {BarrierOperation::kSetAttribute}, action, context);
}

Status Barrier::write_back_pages(vfs::KernelInodeId node_id, const CallContext& context) {
  const ScopedTimer timer(get_barrier_histogram());
  // write_back_faulting_pages() has waited for the writeback of a backing file.
  const bool has_backing_mount = connection_.backing.device_number != 0;
  return run_request(
      node_id, {has_backing_mount ? BarrierOperation::kSetAttribute : BarrierOperation::kCloseAndSetAttribute}, [] {},
      context);
}

void Barrier::start_lookup(vfs::KernelInodeId node_id) {
  MutexLock lock(mutex_);
  if (!is_helper_ready_) return;
  send_request(*socket_, generate_random_id(), make_alias_path(node_id), {BarrierOperation::kRefreshSize},
               MSG_DONTWAIT);
}

Status Barrier::refresh_size(vfs::KernelInodeId node_id, const CallContext& context) {
  return run_request(node_id, {.operation = BarrierOperation::kRefreshSize, .holds_inode_lock = true}, [] {}, context);
}

Status Barrier::refresh_size_after_write(vfs::KernelInodeId node_id, const CallContext& context) {
  return run_request(node_id, {BarrierOperation::kRefreshSizeAfterWrite}, [] {}, context);
}

Status Barrier::replace_size(vfs::KernelInodeId node_id, const CallContext& context) {
  const ScopedTimer timer(get_barrier_histogram());
  return run_request(node_id, {BarrierOperation::kReplaceSize}, [] {}, context);
}

Result<bool> Barrier::has_size(vfs::KernelInodeId node_id, uint64_t size, const CallContext& context) {
  const std::function<void()> no_action;
  Request request{node_id, no_action};
  const BarrierCommand command{.operation = BarrierOperation::kCheckSize, .holds_inode_lock = true, .min_size = size};
  const Status status = run_request(request, make_page_cache_path(node_id), command, context);
  if (request.error_number == ERANGE) return false;
  return status.transform([] { return true; });
}

Status Barrier::write_back_faulting_pages(vfs::KernelInodeId node_id, std::span<const ByteRange> ranges,
                                          bool holds_inode_lock, const CallContext& context) {
  static auto& wait_time =
      get_latency_histogram("write_fault_wait_seconds", "Time that a flush or a direct read checks mappable pages");
  const ScopedTimer timer(wait_time);
  BarrierCommand command{.operation = BarrierOperation::kWriteBackFaultingPages,
                         .holds_inode_lock = holds_inode_lock,
                         .has_early_writeback_end = has_early_writeback_end_,
                         .has_locking_close = has_locking_close_};
  for (; !ranges.empty(); ranges = ranges.subspan(command.range_count)) {
    command.range_count = std::min(ranges.size(), command.ranges.size());
    std::ranges::copy(ranges.first(command.range_count), command.ranges.begin());
    TRY(run_on_page_cache(node_id, command, context));
  }
  if (!command.has_early_writeback_end || !holds_inode_lock) return {};
  const BarrierCommand refresh{.operation = BarrierOperation::kRefreshSize, .holds_inode_lock = true};
  return wait_for_queued_writebacks(
      vfs::remove_generation(node_id), [&] { return run_on_page_cache(node_id, refresh, context); }, context);
}

Status Barrier::resolve_directory(const std::filesystem::path& path, const CallContext& context) {
  const std::string absolute_path = mountpoint_ / path;
  if (absolute_path.size() >= PATH_MAX) {
    return make_error(ErrorCode::kUnsupported, "a path has {} bytes, and the limit is {}", absolute_path.size(),
                      PATH_MAX - 1);
  }
  const std::function<void()> no_action;
  Request request{/*node_id=*/0, no_action};
  const Status status = run_request(request, absolute_path, {BarrierOperation::kResolveDirectory}, context);
  if (status) return {};
  // The kernel gives ESTALE if it must move a directory while any rename between two directories is running.
  if (request.error_number == 0 || request.error_number == ESTALE)
    return make_error(ErrorCode::kStale, "{}", status.error().message);
  if (request.error_number == EACCES)
    return make_error(ErrorCode::kPermissionDenied, "the mount's user may not search the path");
  const bool is_absent =
      request.error_number == ENOENT || request.error_number == ENOTDIR || request.error_number == ELOOP;
  return make_error(is_absent ? ErrorCode::kNotFound : ErrorCode::kUnsupported,
                    "the helper cannot resolve the path: {}", std::generic_category().message(request.error_number));
}

bool Barrier::is_helper_thread(pid_t thread_id) const {
  return syscall(SYS_tgkill, helper_pid_.load(), thread_id, 0) == 0;
}

std::string Barrier::make_alias_path(vfs::KernelInodeId node_id) const {
  return mountpoint_ / (alias_prefix_ + std::to_string(node_id));
}

std::string Barrier::make_page_cache_path(vfs::KernelInodeId node_id) const {
  return connection_.backing.device_number != 0 ? std::to_string(node_id)
                                                : make_alias_path(vfs::remove_generation(node_id));
}

Status Barrier::run_on_page_cache(vfs::KernelInodeId node_id, const BarrierCommand& command,
                                  const CallContext& context) {
  const std::function<void()> no_action;
  Request request{node_id, no_action};
  return run_request(request, make_page_cache_path(node_id), command, context);
}

Status Barrier::run_request(vfs::KernelInodeId node_id, const BarrierCommand& command,
                            const std::function<void()>& action, const CallContext& context) {
  Request request{node_id, action};
  return run_request(request, make_alias_path(node_id), command, context);
}

Status Barrier::run_request(Request& request, const std::string& path, const BarrierCommand& command,
                            const CallContext& context) {
  // The kernel ignores a grant if it has meanwhile applied the true mode for another caller.
  for (int attempt_count = 1;; ++attempt_count) {
    const uint64_t grant_count = search_grant_count_;
    Status status = attempt_request(request, path, command, context);
    if (request.error_number != EACCES || search_grant_count_ == grant_count ||
        attempt_count == kMaxSearchAttemptCount) {
      return status;
    }
    request.result.reset();
    request.error_number = 0;
  }
}

Status Barrier::attempt_request(Request& request, const std::string& path, const BarrierCommand& command,
                                const CallContext& context) {
  const std::string token = generate_random_id();
  MutexLock lock(mutex_);
  while (!is_helper_ready_ && !context.is_expired()) helper_changed_.wait_until(mutex_, make_deadline(kStopPollPeriod));
  if (!is_helper_ready_) return make_error(ErrorCode::kIo, "the barrier helper is not running");
  requests_[token] = &request;
  const std::shared_ptr<File> socket = socket_;
  mutex_.unlock();
  const bool is_sent = send_request(*socket, token, path, command);
  mutex_.lock();
  if (!is_sent) fail_request(request, "the helper process exited");
  while (!request.result && !context.is_expired()) request.completed.wait_until(mutex_, make_deadline(kStopPollPeriod));
  fail_request(request, "timed out");
  requests_.erase(token);
  return std::move(*request.result);
}

std::optional<vfs::KernelInodeId> Barrier::parse_alias(std::string_view name, pid_t thread_id) const {
  if (!name.starts_with(alias_prefix_) || !is_helper_thread(thread_id)) return std::nullopt;
  vfs::KernelInodeId node_id = 0;
  std::from_chars(name.begin() + alias_prefix_.size(), name.end(), node_id);
  return node_id;
}

Status Barrier::handle_attribute(vfs::KernelInodeId node_id, std::string_view value) {
  MutexLock lock(mutex_);
  const auto found = requests_.find(value);
  if (found == requests_.end() || found->second->node_id != vfs::remove_generation(node_id) || found->second->result) {
    return make_error(ErrorCode::kUnsupported, "no such barrier");
  }
  Request& request = *found->second;
  request.action();
  request.result.emplace();
  request.completed.notify_one();
  return {};
}

}  // namespace sparsefs::fuse
