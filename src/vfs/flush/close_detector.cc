#include "vfs/flush/close_detector.h"

#include <unistd.h>

#include <future>

#include "base/metrics.h"
#include "vfs/inode/handle.h"

namespace sparsefs::vfs {
namespace {

// RELEASE usually arrives within this time, which is less than a scan takes.
constexpr Duration kPromptReleaseTimeout{5};
// How many times reopen_timeout an open waits while lock calls keep failing.
constexpr int kMaxReopenTimeoutFactor = 10;
constexpr Duration kStopPollInterval{100};
constexpr Duration kRescanInterval{500};
constexpr size_t kScanThreadCount = 2;
constexpr size_t kHolderThreadCount = 32;

// Whether a descriptor of the file could be in a process that the scan did not inspect: an opener, or one that started
// late enough to inherit it.
bool may_have_hidden_descriptor(ProcessInspector& processes, KernelInode& node, const FileReferences& references) {
  std::set<ThreadId> opener_ids;
  const auto may_be_hidden = [&, own_uid = geteuid()](const FileHandle& handle) {
    const Caller& opener = handle.get_opener();
    const OpenerFacts& facts = handle.get_opener_facts();
    opener_ids.insert(opener.thread_id);
    return !facts.is_traceable ||
           (references.uninspected_start_time >= facts.open_tick_count && opener.uid != own_uid) ||
           references.untraceable_start_time >= facts.open_tick_count;
  };
  return node.get_handles().has_handle(may_be_hidden) || std::ranges::any_of(opener_ids, [&](ThreadId thread_id) {
           const Visibility visibility = processes.get_visibility(thread_id);
           return visibility == Visibility::kUntraceable || visibility == Visibility::kHidden;
         });
}

// /proc does not name the handle of a descriptor. One in any other mode belongs to a revoked handle or to another node.
AccessModes list_descriptor_modes(KernelInode& node) {
  AccessModes modes;
  node.get_handles().has_handle([&](const FileHandle& handle) {
    if (handle.may_have_descriptor()) modes.set(handle.get_open_flags() & O_ACCMODE);
    return false;
  });
  return modes;
}

// mprotect() can make a shared mapping writable if its handle is.
bool may_have_writable_mapping(KernelInode& node, const FileReferences& references) {
  return references.has_shared_mapping && node.get_handles().has_handle([](const FileHandle& handle) {
    return (handle.get_open_flags() & O_ACCMODE) == O_RDWR;
  });
}

// A further mapping matters if it may be writable, or the only one.
bool depends_on_blocked_process(KernelInode& node, const FileReferences& references) {
  if (!references.has_blocked_process || references.has_descriptor || references.has_shared_mapping) return false;
  return !references.has_private_mapping || node.get_handles().has_handle(&FileHandle::is_mappable);
}

}  // namespace

CloseDetector::CloseDetector(const Environment& environment, InodeTable& inodes)
    : options_(environment.options),
      kernel_cache_(environment.services.kernel_cache),
      processes_(environment.services.processes),
      inodes_(inodes),
      holder_pool_("proc-holder", kHolderThreadCount),
      scan_pool_("proc-scan", kScanThreadCount) {}

Status CloseDetector::check_node(const KernelInodePointer& node, Duration release_timeout,
                                 const std::stop_token& stop_token) {
  if (release_timeout > Duration()) wait_for_reopen(*node, stop_token);
  const uint64_t open_count = node->get_handles().get_open_count();
  if (inodes_.wait_for_release(*node, make_deadline(std::min(release_timeout, kPromptReleaseTimeout)))) return {};
  const CallContext context{.deadline = make_deadline(options_.reference_scan_timeout), .stop_token = stop_token};
  FileReferences references = TRY(find_references(node, context));
  while (depends_on_blocked_process(*node, references)) {
    if (inodes_.wait_for_release(*node, context.with_timeout(kRescanInterval).deadline)) return {};
    if (context.is_expired()) return make_timeout_error(*node);
    references = TRY(find_references(node, context));
  }
  release_closed_node(*node, references, open_count, release_timeout);
  return {};
}

// Programs that reopen after ESTALE would otherwise keep the file open for one another, and never reach the head.
void CloseDetector::wait_for_reopen(KernelInode& node, const std::stop_token& stop_token) {
  const CallContext context{.deadline = make_deadline(kMaxReopenTimeoutFactor * options_.reopen_timeout),
                            .stop_token = stop_token};
  while (!context.is_expired()) {
    const Deadline poll_time = context.with_timeout(kStopPollInterval).deadline;
    inodes_.get_locks().wait_for_reopen(node, poll_time);
    if (SteadyClock::now() < poll_time) return;
  }
}

void CloseDetector::release_closed_node(KernelInode& node, const FileReferences& references, uint64_t open_count,
                                        Duration release_timeout) {
  if (references.has_descriptor || may_have_writable_mapping(node, references)) return;
  const bool is_certain = !may_have_hidden_descriptor(processes_, node, references);
  if (is_certain && (references.has_private_mapping || references.has_shared_mapping)) {
    inodes_.supersede_closed_node(node, open_count);
    if (inodes_.is_superseded(node)) return;
  }
  const bool had_page_reads = node.has_running_page_reads();
  if (inodes_.wait_for_release(node, make_deadline(release_timeout))) return;
  const bool is_release_delayed = node.has_running_page_reads() || kernel_cache_.is_background_queue_congested();
  // The last read may have ended just before the timeout.
  if (had_page_reads && !is_release_delayed) inodes_.wait_for_release(node, make_deadline(release_timeout));
  // Otherwise something that /proc does not show holds the handle, such as a loop device or a message in a socket.
  if (is_certain && is_release_delayed) inodes_.supersede_closed_node(node, open_count);
}

// The scan can block on a process that waits for this mount, which may in turn wait for the caller's directory lock.
Result<FileReferences> CloseDetector::find_references(const KernelInodePointer& node, const CallContext& context) {
  const InodeId inode_id = inodes_.get_inode(*node).id;
  const auto wait_for_result = [&](const auto& future) -> Status {
    while (future.wait_until(context.with_timeout(kStopPollInterval).deadline) != std::future_status::ready) {
      if (!context.is_expired()) continue;
      return make_timeout_error(*node);
    }
    return {};
  };
  std::packaged_task<bool()> check([this, node, inode_id] { return has_known_holder(*node, inode_id); });
  std::future<bool> is_held = check.get_future();
  holder_pool_.submit(std::move(check));
  TRY(wait_for_result(is_held));
  if (is_held.get()) return FileReferences{.has_descriptor = true};

  const AccessModes modes = list_descriptor_modes(*node);
  std::shared_future<ReferencesByInode> result;
  {
    MutexLock lock(mutex_);
    if (!next_scan_) {
      next_scan_ = Scan{};
      scan_pool_.submit([this] { run_next_scan(); });
    }
    next_scan_->files[inode_id] |= modes;
    result = next_scan_->result;
  }
  TRY(wait_for_result(result));
  const FileReferences references = result.get().at(inode_id);
  node->set_last_holder(references.holder_id);
  return references;
}

std::unexpected<Error> CloseDetector::make_timeout_error(KernelInode& node) {
  return make_error(ErrorCode::kIo, "/proc did not show within {} whether inode {} is open",
                    options_.reference_scan_timeout, inodes_.get_inode(node).id);
}

bool CloseDetector::has_known_holder(KernelInode& node, InodeId inode_id) {
  std::set<ThreadId> thread_ids{node.get_last_holder()};
  node.get_handles().has_handle([&](const FileHandle& handle) {
    thread_ids.insert(handle.get_opener().thread_id);
    return false;
  });
  const AccessModes modes = list_descriptor_modes(node);
  return std::ranges::any_of(thread_ids, [&](ThreadId id) {
    return processes_.has_descriptor(id, kernel_cache_.get_device(), inode_id, modes);
  });
}

void CloseDetector::run_next_scan() {
  static auto& scan_time = get_latency_histogram("reference_scan_seconds", "Time to find the users of a file in /proc");
  Scan scan;
  {
    MutexLock lock(mutex_);
    scan = *std::exchange(next_scan_, std::nullopt);
  }
  const ScopedTimer timer(scan_time);
  scan.promise.set_value(processes_.find_file_references(kernel_cache_.get_device(), scan.files));
}

}  // namespace sparsefs::vfs
