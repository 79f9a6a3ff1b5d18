#include "fuse/kill_watchdog.h"

#include <csignal>
#include <fstream>

#include "vfs/process_files.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kPollPeriod{100};

thread_local std::stop_token current_stop_token;

// Every fatal signal shows as a pending SIGKILL of each thread, until the thread starts to exit. A SIGKILL that was
// sent to the process stays pending for the process after that.
bool is_thread_killed(vfs::ThreadId thread_id) {
  static const bool is_procfs_usable = vfs::is_procfs_of_own_namespace();
  if (thread_id == vfs::kUnknownThread || !is_procfs_usable) return false;
  std::ifstream status(std::format("/proc/{}/status", thread_id));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with("SigPnd:") && !line.starts_with("ShdPnd:")) continue;
    const uint64_t pending_signals = std::strtoull(line.c_str() + line.find(':') + 1, nullptr, 16);
    if ((pending_signals & uint64_t{1} << (SIGKILL - 1)) != 0) return true;
  }
  return false;
}

}  // namespace

KillWatchdog::Watch::Watch(KillWatchdog& watchdog, vfs::ThreadId thread_id)
    : shard_(watchdog.shards_[thread_id % watchdog.shards_.size()]) {
  std::list<Entry> entry(1);
  entry_ = entry.begin();
  entry_->thread_id = thread_id;
  current_stop_token = entry_->stop_source.get_token();
  if (watchdog.stop_token_.stop_requested()) entry_->stop_source.request_stop();
  MutexLock lock(shard_.mutex);
  shard_.entries.splice(shard_.entries.end(), entry);
}

KillWatchdog::Watch::~Watch() {
  current_stop_token = {};
  MutexLock lock(shard_.mutex);
  shard_.entries.erase(entry_);
}

std::stop_token KillWatchdog::Watch::get_stop_token() { return current_stop_token; }

KillWatchdog::KillWatchdog(std::stop_token stop_token)
    : stop_token_(std::move(stop_token)), poller_([this](const std::stop_token& poller_token) {
        while (sleep_unless_stopped(kPollPeriod, poller_token)) {
          for (Shard& shard : shards_) poll_requests(shard);
        }
      }) {}

// Reads /proc and runs the stop callbacks without the shard's mutex.
void KillWatchdog::poll_requests(Shard& shard) {
  std::vector<Entry> slow_requests;
  {
    MutexLock lock(shard.mutex);
    for (Entry& entry : shard.entries) {
      if (std::exchange(entry.was_polled, true) && !entry.stop_source.stop_requested()) slow_requests.push_back(entry);
    }
  }
  for (Entry& entry : slow_requests) {
    if (stop_token_.stop_requested() || is_thread_killed(entry.thread_id)) {
      entry.stop_source.request_stop();
    }
  }
}

}  // namespace sparsefs::fuse
