#include "vfs/close_detector.h"

#include <unistd.h>

#include <future>

#include "base/metrics.h"
#include "vfs/handle.h"

namespace sparsefs::vfs {
namespace {

// RELEASE usually arrives within this time, which is less than a scan takes.
constexpr Duration kPromptReleaseTimeout{5};
// How many times reopen_timeout an open waits while lock calls keep failing.
constexpr int kMaxReopenTimeoutFactor = 10;
constexpr size_t kScanThreadCount = 8;
constexpr size_t kMaxScanCount = 1024;

// Whether a descriptor of the file could be in a process that the scan did not inspect.
bool may_have_hidden_descriptor(KernelInode& node, const FileReferences& references) {
  return node.get_handles().has_handle([&, own_uid = geteuid()](const FileHandle& handle) {
    const Caller& opener = handle.get_opener();
    return opener.thread_id == kUnknownThread || (!references.is_complete && opener.uid != own_uid);
  });
}

// mprotect() can make a shared mapping writable if its handle is.
bool may_have_writable_mapping(KernelInode& node, const FileReferences& references) {
  return references.has_shared_mapping && node.get_handles().has_handle([](const FileHandle& handle) {
    return (handle.get_open_flags() & O_ACCMODE) == O_RDWR;
  });
}

}  // namespace

CloseDetector::CloseDetector(const Environment& environment, InodeTable& inodes)
    : options_(environment.options),
      kernel_cache_(environment.services.kernel_cache),
      processes_(environment.services.processes),
      inodes_(inodes),
      scan_pool_("proc-scan", kScanThreadCount) {}

void CloseDetector::check_node(KernelInode& node, Duration release_timeout) {
  // Programs that reopen after ESTALE would otherwise keep the file open for one another, and never reach the head.
  if (release_timeout > Duration()) {
    inodes_.wait_for_reopen(node, make_deadline(kMaxReopenTimeoutFactor * options_.reopen_timeout));
  }
  const uint64_t open_count = node.get_handles().get_open_count();
  if (inodes_.wait_for_release(node, make_deadline(std::min(release_timeout, kPromptReleaseTimeout)))) return;
  const std::optional<FileReferences> references = scan_references(inodes_.get_inode(node).id);
  if (references && (references->has_descriptor || may_have_writable_mapping(node, *references))) return;

  const bool is_certain = references && !may_have_hidden_descriptor(node, *references);
  if (is_certain && (references->has_private_mapping || references->has_shared_mapping)) {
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
std::optional<FileReferences> CloseDetector::scan_references(InodeId inode_id) {
  static auto& scan_time = get_latency_histogram("reference_scan_seconds", "Time to find the users of a file in /proc");
  if (scan_count_ >= kMaxScanCount) return std::nullopt;
  ++scan_count_;
  std::packaged_task<FileReferences()> scan([this, inode_id] {
    const ScopedTimer timer(scan_time);
    const FileReferences references = processes_.find_file_references(kernel_cache_.get_device(), inode_id);
    --scan_count_;
    return references;
  });
  std::future<FileReferences> references = scan.get_future();
  scan_pool_.submit(std::move(scan));
  if (references.wait_for(options_.reference_scan_timeout) != std::future_status::ready) return std::nullopt;
  return references.get();
}

}  // namespace sparsefs::vfs
