// The helper process of a mount. It does what the daemon must not do itself: enter the mount.

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <iostream>

#include "base/thread_pool.h"
#include "base/thread_start.h"
#include "fuse/barrier_operations.h"
#include "fuse/connection_abort.h"
#include "fuse/connection_keeper.h"
#include "fuse/handover.h"
#include "fuse/local_socket.h"
#include "fuse/mount.h"

namespace sparsefs::fuse {
namespace {

// A barrier waits for the inode lock, and the FSYNC that holds it may wait for another request. So those have a pool of
// their own. Requests of one pool never wait for one another, so a full pool delays but cannot deadlock.
constexpr size_t kThreadCount = 256;

std::atomic<int> abort_descriptor = -1;
std::atomic<int> backing_abort_descriptor = -1;

bool abort_connection(int descriptor) { return descriptor < 0 || write(descriptor, "1", 1) == 1; }

// A daemon thread that is invalidating pages waits for the daemon's other threads. After kill -9 it would wait for
// ever, and keep the connection open. Aborting the connection releases it.
[[noreturn]] void abort_connection_and_exit(int = 0) {
  const bool is_backing_aborted = abort_connection(backing_abort_descriptor);
  _exit(abort_connection(abort_descriptor) && is_backing_aborted ? 0 : 1);
}

bool receive_request(BarrierRequest& request) {
  return TEMP_FAILURE_RETRY(recv(STDIN_FILENO, &request, sizeof request, 0)) == sizeof request;
}

void send_reply(const BarrierRequest& request, int error_number) {
  BarrierReply reply{.error_number = error_number};
  std::ranges::copy(request.token, reply.token);
  TEMP_FAILURE_RETRY(send(STDIN_FILENO, &reply, sizeof reply, MSG_NOSIGNAL));
}

// From now on, the result reports the death of the daemon, which until now ends this process.
File open_death_notifications() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return File(signalfd(-1, &signals, SFD_CLOEXEC));
}

// Returns false if the daemon is dying, which a thread that is stuck in the kernel may keep from closing its socket.
bool wait_for_request(const File& death_notifications) {
  std::array<pollfd, 2> events{{{STDIN_FILENO, POLLIN}, {death_notifications.descriptor(), POLLIN}}};
  TEMP_FAILURE_RETRY(poll(events.data(), events.size(), -1));
  return events[1].revents == 0 && (events[0].revents & POLLHUP) == 0;
}

// The helper may now outlive its service, so it holds no log or directory, and SIGTERM ends it with the connection.
[[noreturn]] void keep_connection_and_exit(std::vector<File> files, Result<File> keeper_device, dev_t device_number,
                                           ReservedThread& invalidation_thread) {
  if (!keeper_device || chdir("/") != 0) abort_connection_and_exit();
  const File null_device(open("/dev/null", O_WRONLY | O_CLOEXEC));
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) dup2(null_device.descriptor(), descriptor);
  std::signal(SIGTERM, abort_connection_and_exit);
  const KeptConnection connection{*std::move(keeper_device), std::move(files[kRecoveryTableFile])};
  DyingDaemon daemon{std::move(files[kDaemonDevice]), std::move(files[kRequestHeaderFile]), STDIN_FILENO};
  if (files.size() > kBackingMountRoot) {
    daemon.backing_device = std::move(files[kBackingMountDevice]);
    daemon.backing_request_headers = std::move(files[kBackingHeaderFile]);
  }
  if (!keep_connection(connection, std::move(daemon), device_number, invalidation_thread)) abort_connection_and_exit();
  abort_connection(backing_abort_descriptor);  // The next daemon makes its own.
  _exit(0);
}

}  // namespace

int run_barrier_helper() {
  // The helper must outlive the daemon, also when a signal goes to the whole process group or service.
  setsid();
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal_number, SIG_IGN);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);

  const File daemon_socket(dup(STDIN_FILENO));
  const File death_notifications = open_death_notifications();
  ThreadPool pool("barrier", kThreadCount);
  ThreadPool lock_holder_pool("barrier-fsync", kThreadCount);
  ReservedThread invalidation_thread;
  const Status started = check_threads_started();
  std::ignore = send_local_message(daemon_socket, started ? kHelperStartedMessage : started.error().message);
  auto connection = receive_local_message(daemon_socket, {Deadline::max()});
  if (!connection || connection->files.size() <= kRecoveryTableFile) return 1;
  std::vector<File>& files = connection->files;
  const dev_t device_number = std::stoull(connection->text);
  const dev_t backing_device_number = std::stoull(connection->text.substr(connection->text.find(' ')));
  const int backing_root = backing_device_number != 0 ? files.at(kBackingMountRoot).descriptor() : -1;
  if (backing_device_number != 0) backing_abort_descriptor = open_abort_file(backing_device_number);
  Result<File> keeper_device = clone_fuse_device(files[kDaemonDevice].descriptor());
  if (!keeper_device) {
    std::cerr << "bind mounts will not survive a crash of the mount: " << keeper_device.error().message << '\n';
  }
  abort_descriptor = open_abort_file(device_number);
  // After an unmount, the number may already be that of another connection.
  if (pollfd event{files[kDaemonDevice].descriptor()}; poll(&event, 1, 0) > 0) return 1;
  std::ignore = send_local_message(daemon_socket, kHelperStartedMessage);

  if (files.size() > 1 + (backing_device_number != 0 ? kBackingMountRoot : kRecoveryTableFile)) {
    const bool is_owner = receive_local_message(daemon_socket, {Deadline::max()}).has_value();
    if (!is_owner && !is_abandoned_handover_committed(files.back())) return 0;
    files.pop_back();
  }

  BarrierRequest request{};
  while (wait_for_request(death_notifications)) {
    if (!receive_request(request)) abort_connection_and_exit();  // The daemon stops in order.
    (request.command.holds_inode_lock ? lock_holder_pool : pool).submit([request, backing_root] {
      run_barrier_operation(request, backing_root, send_reply);
    });
  }
  keep_connection_and_exit(std::move(files), std::move(keeper_device), device_number, invalidation_thread);
}

}  // namespace sparsefs::fuse
