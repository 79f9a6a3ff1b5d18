#include "fuse/inode_pruner.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include <ranges>

#include "fuse/dentry_cache.h"
#include "fuse/kernel_session.h"
#include "vfs/inode/idle_nodes.h"

namespace sparsefs::fuse {
namespace {

constexpr Duration kPassInterval{5000};
// A pass visits every node, and takes at most this part of the time.
constexpr int kMaxDutyDivisor = 50;
constexpr size_t kBatchSize = 4096;
// Without FUSE_NOTIFY_PRUNE, every unused inode goes at once, with its cached pages.
constexpr size_t kMaxIdleCountWithoutPruning = 250'000;

// FUSE_NOTIFY_PRUNE of Linux 6.18, which libfuse and the build's kernel headers lack. Unlike an invalidation of the
// entry, it leaves a dentry that is in use, so it detaches no mount and no working directory.
bool send_prune_notification(int device, std::span<const vfs::KernelInodeId> ids) {
  constexpr int kPruneCode = 9;
  struct {
    fuse_out_header header;
    uint32_t count;
    uint32_t padding;
    uint64_t spare;
  } message{{0, kPruneCode, 0}, static_cast<uint32_t>(ids.size()), 0, 0};
  message.header.len = sizeof message + ids.size_bytes();
  const std::array<iovec, 2> parts{
      {{&message, sizeof message}, {const_cast<vfs::KernelInodeId*>(ids.data()), ids.size_bytes()}}};
  return writev(device, parts.data(), parts.size()) >= 0;
}

}  // namespace

void run_inode_pruner(vfs::InodeTable& inodes, int device, const std::filesystem::path& mountpoint,
                      const std::stop_token& stop_token) {
  const bool can_prune = send_prune_notification(device, {});
  const std::optional<dev_t> mount_device = can_prune ? std::nullopt : get_device(mountpoint);
  size_t node_limit = kMaxIdleCountWithoutPruning;
  for (SteadyClock::duration delay = kPassInterval; sleep_unless_stopped(delay, stop_token);) {
    if (can_prune) {
      const auto start_time = SteadyClock::now();
      const std::vector<vfs::KernelInodeId> ids = vfs::select_idle_nodes(inodes, start_time);
      delay = std::max<SteadyClock::duration>(kPassInterval, kMaxDutyDivisor * (SteadyClock::now() - start_time));
      for (const auto batch : std::span(ids) | std::views::chunk(kBatchSize)) {
        if (!stop_token.stop_requested()) send_prune_notification(device, batch);
      }
      continue;
    }
    // Nodes that are in use stay, and must not cause this again.
    const size_t node_count = inodes.count_nodes();
    node_limit = std::min(node_limit, node_count + kMaxIdleCountWithoutPruning);
    if (node_count <= node_limit || get_device(mountpoint) != mount_device) continue;
    node_limit = node_count + kMaxIdleCountWithoutPruning;
    const Status status = shrink_dentry_cache(mountpoint);
    spdlog::info("the kernel knows {} inodes; {}", node_count,
                 status ? "dropped the unused ones" : status.error().message);
  }
}

}  // namespace sparsefs::fuse
