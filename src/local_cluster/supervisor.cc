#include "local_cluster/supervisor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <iostream>
#include <map>
#include <ranges>

#include "base/progress_line.h"
#include "fuse/handover.h"
#include "fuse/kernel_session.h"
#include "fuse/mount.h"

namespace sparsefs::local_cluster {
namespace {

constexpr int kPhaseCount = 3;
constexpr Duration kExitTimeout = std::chrono::seconds(60);

// A node depends on those of earlier phases.
int get_start_phase(const ClusterProcess& node) {
  return node.role == Role::kMeta ? 0 : node.role == Role::kStore ? 1 : 2;
}

Status kill_remaining_processes(const std::filesystem::path& directory, const ClusterProcess& node) {
  const std::vector<Process> processes = Process::list_session_members(node.process, directory);
  for (const Process& process : processes) process.send_signal(SIGKILL);
  for (const Process& process : processes) {
    if (!process.wait_for_exit(make_deadline(kExitTimeout))) {
      return make_error(ErrorCode::kUnavailable, "{} (pid {}) did not exit after SIGKILL", node.name, node.process.pid);
    }
  }
  return {};
}

// Kills what is left of a node, and removes its mount.
Status kill_node(const std::filesystem::path& directory, const ClusterProcess& node) {
  TRY(kill_remaining_processes(directory, node));
  return node.role == Role::kMount ? fuse::detach_stale_mount(get_process_details(directory, node).mountpoint)
                                   : Status();
}

Result<Daemon> start_daemon(const std::filesystem::path& directory, const ClusterProcess& node, bool takes_over) {
  const ProcessDetails details = get_process_details(directory, node);
  TRY(create_private_directory(details.log_file.parent_path()));
  // The node itself reports a directory that could not be created. A stat() would block on a mount whose killed
  // process cannot exit.
  std::error_code ignored;
  if (!fuse::resolve_mountpoint(details.mountpoint)) create_directories(details.mountpoint, ignored);
  std::vector<std::string> arguments{std::string(get_role_name(node.role)),
                                     "--config=" + (directory / node.config_file).string()};
  for (const std::string& assignment : node.overrides) arguments.push_back("--set=" + assignment);
  if (takes_over) arguments.emplace_back("--take-over");
  return Daemon::start(arguments, details.log_file);
}

Result<Daemon> start_node(const std::filesystem::path& directory, ClusterProcess& node) {
  TRY(kill_remaining_processes(directory, node));
  Daemon daemon = TRY(start_daemon(directory, node, /*takes_over=*/false));
  node.process = daemon.get_identity();
  node.process_code = get_process_details(directory, node).code;
  return daemon;
}

// The state names both processes, so this command may be killed. The two processes have the timeouts.
Status hand_over_mount(const std::filesystem::path& directory, const ClusterProcess& node) {
  const std::optional<Process> old_process = Process::open(node.process);
  if (old_process) old_process->send_signal(SIGCONT);
  Daemon daemon;
  TRY(update_cluster_state(directory, [&](ClusterState& state) -> Status {
    std::vector<Successor>& successors = TRY(state.find_node(node.name))->successors;
    daemon = TRY(start_daemon(directory, node, /*takes_over=*/true));
    successors.push_back({daemon.get_identity(), get_process_details(directory, node).code});
    return {};
  }));
  const auto add_name = [&](const Error& error) { return Error{error.code, node.name + " " + error.message}; };
  while (!TRY(daemon.poll_readiness().transform_error(add_name))) sleep_unless_stopped(Duration(5), {});
  if (old_process) old_process->wait_for_exit(make_deadline(kExitTimeout));
  // Saves the successor as the node's process.
  return update_cluster_state(directory, [](ClusterState&) { return Status(); });
}

// Returns the node if its process accepts a handover, and nothing if it needs a cold start. A process that has just
// taken the mount over serves jobs before it listens, so a refused connection is no reason to stop it.
Result<std::optional<ClusterProcess>> wait_for_handover_socket(const std::filesystem::path& directory,
                                                               const std::string& name, const CallContext& context) {
  // A new process removes the socket just before it creates its own.
  constexpr Duration kMaxSocketAbsence = std::chrono::seconds(1);
  Deadline absence_deadline = Deadline::max();
  for (size_t poll_count = 0;; ++poll_count) {
    ClusterState state = TRY(load_cluster_state(directory));
    const ClusterProcess& node = *TRY(state.find_node(name));
    if (!Process::open(node.process)) return std::nullopt;
    const std::filesystem::path data_directory = get_process_details(directory, node).data_directory;
    if (fuse::accepts_handover(data_directory)) return node;
    const bool is_absent = has_error_code(fuse::connect_to_mount_process(data_directory), ErrorCode::kNotFound);
    absence_deadline = is_absent ? std::min(absence_deadline, make_deadline(kMaxSocketAbsence)) : Deadline::max();
    if (!check_mounted(directory, node) || SteadyClock::now() >= absence_deadline) return std::nullopt;
    if (poll_count == 0) spdlog::info("waiting until {} accepts a handover", name);
    if (!sleep_unless_stopped(Duration(20), context.stop_token))
      return make_error(ErrorCode::kCancelled, "interrupted");
    if (context.is_expired()) {
      return make_error(ErrorCode::kUnavailable,
                        "{} accepts no handover after --timeout; `sparsefs cluster restart --cold` unmounts it", name);
    }
  }
}

// Of two concurrent successors, one can miss the exiting process, try a cold start, and find its ports in use.
Result<File> lock_handover(const std::filesystem::path& directory, const std::string& name,
                           const CallContext& context) {
  File lock = TRY(File::open(directory / (name + ".handover.lock"), O_RDWR | O_CREAT));
  for (size_t poll_count = 0;; ++poll_count) {
    if (const Status status = lock.lock(Deadline()); !has_error_code(status, ErrorCode::kUnavailable)) {
      TRY(status);
      return lock;
    }
    if (poll_count == 0) spdlog::info("waiting for another restart of {}", name);
    if (!sleep_unless_stopped(Duration(20), context.stop_token))
      return make_error(ErrorCode::kCancelled, "interrupted");
    if (context.is_expired())
      return make_error(ErrorCode::kUnavailable, "another restart of {} is still running after --timeout", name);
  }
}

Status wait_until_ready(std::map<std::string, Daemon>& daemons, const CallContext& context) {
  ProgressLine progress;
  while (true) {
    std::vector<std::string> waiting_names;
    for (auto& [name, daemon] : daemons) {
      const auto is_ready = daemon.poll_readiness();
      if (!is_ready) return make_error(is_ready.error().code, "{} {}", name, is_ready.error().message);
      if (!*is_ready) waiting_names.push_back(name);
    }
    if (waiting_names.empty()) return {};
    const std::string& name = waiting_names.front();
    progress.update(
        std::format("Starting {} ({} of {} ready)", name, daemons.size() - waiting_names.size(), daemons.size()));
    if (!sleep_unless_stopped(Duration(5), context.stop_token)) return make_error(ErrorCode::kCancelled, "interrupted");
    if (context.is_expired()) {
      return make_error(ErrorCode::kUnavailable, "{} is not ready after --timeout; {}", name,
                        daemons.at(name).read_log_tail());
    }
  }
}

// The exit status of a node is not available here, but a node that fails ends its log with the error.
void report_shutdown_failure(const ClusterProcess& node, const std::filesystem::path& log_file) {
  const std::vector<std::string> lines = read_last_lines(log_file);
  if (!lines.empty() && lines.back().starts_with(kErrorPrefix))
    std::cerr << std::format("{} ({})\n", lines.back(), node.name);
}

void terminate_nodes(const std::filesystem::path& directory, const std::vector<ClusterProcess>& nodes) {
  std::vector<std::pair<const ClusterProcess*, Process>> running;
  for (const ClusterProcess& node : nodes) {
    if (auto process = Process::open(node.process))
      running.emplace_back(&node, *std::move(process)).second.send_signal(SIGTERM);
  }
  const SteadyClock::time_point start_time = SteadyClock::now();
  for (const auto& [node, process] : running) {
    const ProcessDetails details = get_process_details(directory, *node);
    const Duration timeout = details.shutdown_timeout + std::chrono::seconds(10);
    if (process.wait_for_exit(start_time + timeout)) {
      report_shutdown_failure(*node, details.log_file);
    } else {
      std::cerr << std::format("{}{} did not exit within {} of SIGTERM; killing it\n", kErrorPrefix, node->name,
                               format_duration(timeout));
    }
  }
}

}  // namespace

Status start_nodes(const std::filesystem::path& directory, const std::vector<std::string>& names,
                   const CallContext& context, std::vector<std::string>& started_names) {
  for (int phase = 0; phase < kPhaseCount; ++phase) {
    std::map<std::string, Daemon> daemons;
    TRY(update_cluster_state(directory, [&](ClusterState& state) -> Status {
      for (const std::string& name : names) {
        ClusterProcess& node = *TRY(state.find_node(name));
        if (get_start_phase(node) != phase || Process::open(node.process)) continue;
        daemons.emplace(name, TRY(start_node(directory, node)));
        started_names.push_back(name);
      }
      return {};
    }));
    TRY(wait_until_ready(daemons, context));
  }
  return {};
}

Status stop_nodes(const std::filesystem::path& directory, const std::vector<std::string>& names, StopMode mode) {
  ClusterState state = TRY(load_cluster_state(directory));
  std::array<std::vector<ClusterProcess>, kPhaseCount> phases;
  for (const std::string& name : names) {
    const ClusterProcess& node = *TRY(state.find_node(name));
    std::vector<ClusterProcess>& phase = phases[get_start_phase(node)];
    // A successor would otherwise mount anew.
    for (const Successor& successor : node.successors) phase.emplace_back(node).process = successor.process;
    phase.push_back(node);
    // A paused node could neither handle SIGTERM nor serve the last flush of a mount.
    if (mode == StopMode::kKill) continue;
    for (const Process& process : Process::list_session_members(node.process, directory)) {
      process.send_signal(SIGCONT);
    }
  }
  Status first_failure;
  for (const std::vector<ClusterProcess>& nodes : phases | std::views::reverse) {
    if (mode == StopMode::kTerminate) terminate_nodes(directory, nodes);
    for (const ClusterProcess& node : nodes) {
      Status status = kill_node(directory, node);
      if (first_failure) first_failure = std::move(status);
    }
  }
  return first_failure;
}

Status restart_nodes(const std::filesystem::path& directory, const std::vector<std::string>& names, RestartMode mode,
                     Duration timeout, const std::stop_token& stop_token) {
  ClusterState state = TRY(load_cluster_state(directory));
  std::vector<std::string> stopped_names;
  std::vector<std::string> running_mount_names;
  for (const std::string& name : names) {
    const ClusterProcess& node = *TRY(state.find_node(name));
    if (mode != RestartMode::kKeepMounts || node.role != Role::kMount) {
      stopped_names.push_back(name);
    } else if (Process::open(node.process)) {
      running_mount_names.push_back(name);
    }
  }
  const auto make_context = [&] { return CallContext{.deadline = make_deadline(timeout), .stop_token = stop_token}; };
  std::vector<std::string> started_names;
  TRY(stop_nodes(directory, stopped_names, StopMode::kTerminate));
  TRY(start_nodes(directory, names, make_context(), started_names));
  // The other roles run first, because a starting mount listens only after it has reached etcd and the store.
  std::vector<std::string> cold_mount_names;
  std::map<std::string, ClusterProcess> live_mounts;
  for (const std::string& name : running_mount_names) {
    if (std::ranges::contains(started_names, name)) continue;
    if (const auto node = TRY(wait_for_handover_socket(directory, name, make_context()))) {
      live_mounts[name] = *node;
    } else {
      cold_mount_names.push_back(name);
    }
  }
  TRY(stop_nodes(directory, cold_mount_names, StopMode::kTerminate));
  TRY(start_nodes(directory, cold_mount_names, make_context(), started_names));
  for (const auto& [name, node] : live_mounts) {
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
    const File lock = TRY(lock_handover(directory, name, make_context()));
    // Another restart may have replaced the process.
    const std::optional<ClusterProcess> current_node = TRY(wait_for_handover_socket(directory, name, make_context()));
    // A successor would mount anew, and so undo a `cluster down`.
    if (!current_node && !check_mounted(directory, node))
      return make_error(ErrorCode::kConflict, "{} was stopped while this restart waited; it stays stopped", name);
    TRY(hand_over_mount(directory, current_node.value_or(node)));
  }
  return {};
}

Status apply_code_changes(const std::filesystem::path& directory, Duration timeout, const std::stop_token& stop_token) {
  std::vector<std::string> names;
  for (const ClusterProcess& node : TRY(load_cluster_state(directory)).nodes) {
    const std::string code = get_process_details(directory, node).code;
    if (node.process_code.empty() || code.empty() || code == node.process_code) continue;
    spdlog::info("{} restarts to write {} instead of {}", node.name, code, node.process_code);
    names.push_back(node.name);
  }
  return names.empty() ? Status() : restart_nodes(directory, names, RestartMode::kKeepMounts, timeout, stop_token);
}

Status check_mounted(const std::filesystem::path& directory, const ClusterProcess& node) {
  const std::filesystem::path mountpoint = get_process_details(directory, node).mountpoint;
  const auto resolved = fuse::resolve_mountpoint(mountpoint);
  if (resolved && fuse::get_device(*resolved) != fuse::get_device(resolved->parent_path())) return {};
  return make_error(ErrorCode::kConflict,
                    "{} runs, but nothing is mounted at {}: it was started with another config. Run `sparsefs cluster "
                    "down`, and then `sparsefs cluster up` again",
                    node.name, mountpoint.string());
}

std::vector<std::string> list_node_names(const ClusterState& state) {
  return state.nodes | std::views::transform(&ClusterProcess::name) | std::ranges::to<std::vector>();
}

}  // namespace sparsefs::local_cluster
