#include "vfs/flush/missing_key_writer.h"

#include <spdlog/spdlog.h>

#include "net/retry.h"

namespace sparsefs::vfs {
namespace {

// Whether a key is still needed is checked between the attempts.
constexpr Duration kAttemptTimeout{5000};

}  // namespace

void MissingKeyWriter::add_write(metadata::UnsyncedWrite write) {
  const std::map<InodeId, InodeId> discarded_files = discards_.list_files();
  MutexLock lock(mutex_);
  std::erase_if(writes_, [&](const auto& entry) { return !discarded_files.contains(entry.first); });
  writes_[write.inode_id] = std::move(write);
  if (!std::exchange(is_running_, true)) pool_.submit([this] { store_keys(); });
}

void MissingKeyWriter::store_keys() {
  const CallContext limit{Deadline::max(), Priority::kCommit, stop_source_.get_token()};
  while (const std::optional<metadata::UnsyncedWrite> write = take_next_write()) {
    const auto is_needed = [&] {
      const std::optional<DiscardEntry> entry = discards_.find_entry(write->inode_id);
      return entry && !entry->facts.was_written_since;
    };
    for (net::Backoff backoff; is_needed();) {
      if (metadata::put_unsynced_write(environment_.services.directory_tree.get_etcd(), *write,
                                       limit.with_timeout(kAttemptTimeout))) {
        spdlog::info("other hosts now know of the discarded writes to inode {}", write->inode_id);
        break;
      }
      if (!backoff.wait(limit)) return;
    }
  }
}

std::optional<metadata::UnsyncedWrite> MissingKeyWriter::take_next_write() {
  MutexLock lock(mutex_);
  is_running_ = !writes_.empty();
  if (!is_running_) return std::nullopt;
  return std::move(writes_.extract(writes_.begin()).mapped());
}

}  // namespace sparsefs::vfs
