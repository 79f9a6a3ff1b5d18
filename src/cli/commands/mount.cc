#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <thread>

#include "base/process.h"
#include "base/spawn.h"
#include "cli/server_command.h"
#include "etcd/member_discovery.h"
#include "fuse/connection_abort.h"
#include "fuse/start_checks.h"
#include "maintenance/collection/reclaiming_store.h"
#include "metadata/filesystem_binding.h"

namespace sparsefs::cli {
namespace {

class MountCommand : public ServerCommand {
 public:
  MountCommand() : ServerCommand(Role::kMount) {}

  void define_arguments(Arguments& arguments) override {
    ServerCommand::define_arguments(arguments);
    arguments.add_optional("MOUNTPOINT", &mountpoint_, "Directory to mount on (default: mount.mountpoint)");
    arguments.add_optional("--io-timeout", &io_timeout_, "Time without progress before a call fails (default: 5m)");
    arguments.add_optional("--read-only", &is_read_only_, "Refuse every change");
    arguments.add_optional("--subdirectory", &subdirectory_, "Mount this directory instead of the root");
    // It keeps early jobs from saving to the local disk. It is off because the flag outlasts the mount, and makes rmdir
    // and fusermount3 fail. Use it on a permanent mountpoint (journal/bugs/mount-hides-early-writes.md).
    arguments.add_optional("--immutable-mountpoint", &has_immutable_mountpoint_,
                           "Run chattr +i on the directory, so that no job writes below the mount");
    arguments.add_optional("--take-over", &takes_over_,
                           "Replace the process of the running mount, if any, without unmounting");
    arguments.add_optional("--reload", &reloads_,
                           "Start a process with --take-over, and return once it serves the mount");
    arguments.add_optional("--background-log", &background_log_,
                           "Return once mounted, and keep running in the background with this log file");
  }

  Status run(const std::stop_token& stop_token) override {
    std::vector<std::string>& overrides = config_arguments_.overrides;
    std::error_code error;
    if (!mountpoint_.empty()) overrides.push_back("mount.mountpoint=" + absolute(mountpoint_, error).string());
    if (error) return make_error(ErrorCode::kInvalidArgument, "{}: {}", mountpoint_.string(), error.message());
    if (!io_timeout_.empty()) overrides.push_back("mount.io_timeout=" + io_timeout_);
    if (is_read_only_) overrides.emplace_back("mount.read_only=true");
    if (!subdirectory_.empty()) overrides.push_back("mount.subdirectory=" + subdirectory_);
    takes_over_ |= reloads_;
    if (reloads_ && background_log_.empty()) return start_successor();
    return background_log_.empty() ? ServerCommand::run(stop_token) : start_in_background(stop_token);
  }

 private:
  Status prepare_start(const config::Config& config, const ReadinessNotifier& notifier,
                       const std::stop_token& stop_token) override {
    TRY(fuse::abort_abandoned_connection(config.mount, stop_token));
    TRY(fuse::check_no_descriptor_on_mount(config.mount.mountpoint));
    if (has_immutable_mountpoint_) {
      const Status status = fuse::make_mountpoint_immutable(config.mount.mountpoint);
      if (!status) spdlog::warn("--immutable-mountpoint has no effect: {}", status.error().message);
    }
    if (!takes_over_) return {};
    if (auto directory_lock = TRY(fuse::contact_running_mount(config.mount, stop_token))) {
      takeover_.emplace(*std::move(directory_lock), [&notifier] { notifier.notify_main_process(); });
    }
    return {};
  }

  Status run_server(const config::Config& config, const std::function<void()>& on_ready,
                    const std::stop_token& stop_token) override {
    if (config.mount.mountpoint.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "give MOUNTPOINT or set mount.mountpoint");
    }
    if (const auto device = File::open("/dev/fuse", O_RDWR); !device) {
      const char* remedy = device.error().code == ErrorCode::kPermissionDenied
                               ? "run as root, or give /dev/fuse its usual mode 0666"
                               : "run `modprobe fuse`; a container needs `--device /dev/fuse`";
      return make_error(device.error().code, "{} ({})", device.error().message, remedy);
    }
    config::Config client_config = config;
    client_config.store.keeps_connections_open = true;
    client_config.store.adopts_prefix = !config.mount.read_only;
    const Connection connection = TRY(connect_to_cluster(client_config, stop_token));
    TRY(metadata::wait_for_filesystem(*connection.etcd,
                                      {make_deadline(config.connect_timeout), Priority::kDemandRead, stop_token}));
    // The check runs while etcd is silent, so the addresses of the anchor are read now.
    TRY(connection.log->open_writer({make_deadline(config.connect_timeout), Priority::kDemandRead, stop_token}));
    connection.etcd->set_rollback_check(
        std::bind_front(&maintenance::MetadataLog::check_no_rollback, connection.log.get()));
    TRY(connection.log->prepare_store({make_deadline(config.connect_timeout), Priority::kDemandRead, stop_token}));
    maintenance::ReclaimingStore store(*connection.store, *connection.etcd);
    connection.etcd->set_log_confirmer([&](const etcd::AwaitedRecord& record, const CallContext& context) {
      return store.run_put([&] { return connection.log->confirm_record(record, context); }, context);
    });
    etcd::EtcdClient monitor_etcd(*connection.http, config.etcd);
    const std::jthread member_discovery =
        etcd::start_member_discovery(*connection.http, {connection.etcd.get(), &monitor_etcd}, config.etcd.endpoints);
    const std::jthread binding_monitor([&](const std::stop_token& monitor_stop_token) {
      metadata::monitor_filesystem_binding(monitor_etcd,
                                           std::bind_front(&etcd::EtcdClient::set_availability, connection.etcd.get()),
                                           monitor_stop_token);
    });
    const fuse::MountServices services{config.tls, config.cache, *connection.http, *connection.etcd, store};
    const auto report_readiness = [&] {
      on_ready();
      if (takes_over_) std::cout << "ready\n" << std::flush;
    };
    return fuse::run_mount(config.mount, services, std::move(takeover_), report_readiness, stop_token);
  }

  std::vector<std::string> make_daemon_arguments() const {
    std::vector<std::string> arguments{"mount", "--config=" + config_arguments_.path.string()};
    for (const std::string& assignment : config_arguments_.overrides) arguments.push_back("--set=" + assignment);
    if (has_immutable_mountpoint_) arguments.emplace_back("--immutable-mountpoint");
    if (takes_over_) arguments.emplace_back("--take-over");
    return arguments;
  }

  // The child keeps this process's standard error and NOTIFY_SOCKET, and reports readiness on its standard output.
  Status start_successor() const {
    std::vector<std::string> command = make_daemon_arguments();
    command.insert(command.begin(), TRY(get_executable_path()));
    std::array<int, 2> descriptors{};
    if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error("pipe2");
    const File output(descriptors[0]);
    const pid_t pid = TRY(spawn_daemon(command, File(descriptors[1]).descriptor(), STDERR_FILENO));
    std::array<char, 16> line{};
    if (TEMP_FAILURE_RETRY(read(output.descriptor(), line.data(), line.size())) > 0) return {};
    int status = 0;
    TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
    return make_error(ErrorCode::kIo, "the new process {}", describe_wait_status(status));
  }

  Status start_in_background(const std::stop_token& stop_token) const {
    Daemon daemon = TRY(Daemon::start(make_daemon_arguments(), background_log_));
    while (sleep_unless_stopped(Duration(10), stop_token)) {
      const auto is_ready = daemon.poll_readiness();
      if (!is_ready) return make_error(is_ready.error().code, "the mount {}", is_ready.error().message);
      if (*is_ready) return {};
    }
    // A process that has just taken over would unmount.
    if (const auto process = Process::open(daemon.get_identity()); process && !takes_over_)
      process->send_signal(SIGTERM);
    return make_error(ErrorCode::kCancelled, "interrupted");
  }

  std::filesystem::path mountpoint_;
  std::string io_timeout_;
  bool is_read_only_ = false;
  std::string subdirectory_;
  std::filesystem::path background_log_;
  bool has_immutable_mountpoint_ = false;
  bool takes_over_ = false;
  bool reloads_ = false;
  std::optional<fuse::Takeover> takeover_;
};

const CommandRegistration<MountCommand> registration("mount", "Mount the filesystem");

}  // namespace
}  // namespace sparsefs::cli
