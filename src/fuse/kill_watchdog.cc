#include "fuse/kill_watchdog.h"

#include <spdlog/spdlog.h>

#include "vfs/process/fatal_signals.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kPollPeriod{100};

thread_local std::stop_token current_stop_token;

// False for a new thread that has reused the ID.
bool is_thread_ending(vfs::ThreadId thread_id) {
  const auto status = procfs::read_status(thread_id);
  return status && !status->is_zombie && (!status->has_address_space || vfs::has_pending_fatal_signal(*status));
}

DroppedKillMonitor open_monitor_or_warn() {
  Result<DroppedKillMonitor> monitor = DroppedKillMonitor::open();
  if (monitor) return *std::move(monitor);
  spdlog::warn("SIGKILL does not end a process whose exit waits for a commit: {}", monitor.error().message);
  return {};
}

}  // namespace

bool is_thread_killed(vfs::ThreadId thread_id) {
  static const bool is_procfs_usable = procfs::is_of_own_pid_namespace();
  if (thread_id == vfs::kUnknownThread || !is_procfs_usable) return false;
  const auto status = procfs::read_status(thread_id);
  return status && vfs::has_pending_fatal_signal(*status);
}

KillWatchdog::Watch::Watch(KillWatchdog& watchdog, vfs::ThreadId thread_id) : shard_(watchdog.get_shard(thread_id)) {
  std::list<Entry> entry(1);
  entry_ = entry.begin();
  entry_->thread_id = thread_id;
  current_stop_token = entry_->stop_source.get_token();
  bool has_killed_id = false;
  {
    MutexLock lock(shard_.mutex);
    has_killed_id = shard_.killed_thread_ids.contains(thread_id);
    shard_.entries.splice(shard_.entries.end(), entry);
  }
  // A new thread may have reused the ID since the last poll.
  if (watchdog.stop_token_.stop_requested() || (has_killed_id && is_thread_ending(thread_id))) {
    entry_->stop_source.request_stop();
  }
}

KillWatchdog::Watch::~Watch() {
  current_stop_token = {};
  MutexLock lock(shard_.mutex);
  shard_.entries.erase(entry_);
}

std::stop_token KillWatchdog::Watch::get_stop_token() { return current_stop_token; }

KillWatchdog::KillWatchdog(std::stop_token stop_token)
    : stop_token_(std::move(stop_token)),
      dropped_kills_(open_monitor_or_warn()),
      poller_([this](const std::stop_token& poller_token) {
        while (sleep_unless_stopped(kPollPeriod, poller_token)) {
          add_killed_threads();
          for (Shard& shard : shards_) {
            remove_ended_threads(shard);
            poll_requests(shard);
          }
        }
      }) {}

void KillWatchdog::add_killed_threads() {
  for (const procfs::TaskId target_id : dropped_kills_.take_target_ids()) {
    for (const vfs::ThreadId thread_id : procfs::list_threads(target_id).value_or(std::vector<procfs::TaskId>{})) {
      if (!is_thread_ending(thread_id)) continue;
      Shard& shard = get_shard(thread_id);
      MutexLock lock(shard.mutex);
      shard.killed_thread_ids.insert(thread_id);
    }
  }
}

void KillWatchdog::remove_ended_threads(Shard& shard) {
  for (const vfs::ThreadId thread_id : shard.copy_killed_thread_ids()) {
    if (is_thread_ending(thread_id)) continue;
    MutexLock lock(shard.mutex);
    shard.killed_thread_ids.erase(thread_id);
  }
}

std::set<vfs::ThreadId> KillWatchdog::Shard::copy_killed_thread_ids() {
  MutexLock lock(mutex);
  return killed_thread_ids;
}

// Reads /proc and runs the stop callbacks without the shard's mutex.
void KillWatchdog::poll_requests(Shard& shard) {
  std::vector<Entry> slow_requests;
  {
    MutexLock lock(shard.mutex);
    for (Entry& entry : shard.entries) {
      if (std::exchange(entry.was_polled, true) && !entry.stop_source.stop_requested()) slow_requests.push_back(entry);
    }
  }
  if (slow_requests.empty()) return;
  const std::set<vfs::ThreadId> killed_thread_ids = shard.copy_killed_thread_ids();
  for (Entry& entry : slow_requests) {
    if (stop_token_.stop_requested() || killed_thread_ids.contains(entry.thread_id) ||
        is_thread_killed(entry.thread_id)) {
      entry.stop_source.request_stop();
    }
  }
}

}  // namespace sparsefs::fuse
