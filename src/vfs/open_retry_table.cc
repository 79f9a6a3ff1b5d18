#include "vfs/open_retry_table.h"

namespace sparsefs::vfs {

OpenRetryTable::OpenRetryTable(const Environment& environment, InodeTable& inodes)
    : timeout_(environment.options.open_retry_timeout),
      clock_(environment.services.clock),
      inodes_(inodes),
      expiry_thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(std::max(timeout_ / 8, Duration{1}), stop_token)) remove_expired_retries();
      }) {}

void OpenRetryTable::add_retry(ThreadId thread_id, const EntryName& name) {
  MutexLock lock(mutex_);
  Retry& retry = retries_[make_key(thread_id, name)];
  retry.expiry = clock_.now() + timeout_;
  ++retry.caller_count;
}

bool OpenRetryTable::has_retry(ThreadId thread_id, const EntryName& name) {
  MutexLock lock(mutex_);
  return retries_.contains(make_key(thread_id, name));
}

void OpenRetryTable::reserve_node(ThreadId thread_id, const EntryName& name, KernelInodePointer node) {
  MutexLock lock(mutex_);
  if (const auto found = retries_.find(make_key(thread_id, name)); found != retries_.end()) {
    Retry& retry = found->second;
    retry.reservation.name = name;
    retry.expiry = clock_.now() + timeout_;
    std::swap(retry.reservation.node, node);
    if (!retry.reservation.node) retries_.erase(found);
  }
  if (node) inodes_.remove_reference(*node);
}

std::optional<OpenRetryTable::Reservation> OpenRetryTable::take_retry(ThreadId thread_id, const EntryName& name) {
  MutexLock lock(mutex_);
  const auto found = retries_.find(make_key(thread_id, name));
  if (found == retries_.end()) return std::nullopt;
  Retry& retry = found->second;
  if (--retry.caller_count == 0) return std::move(retries_.extract(found).mapped().reservation);
  if (retry.reservation.node) inodes_.copy_reference(*retry.reservation.node);
  return retry.reservation;
}

bool OpenRetryTable::is_reserved(const KernelInode& node) {
  MutexLock lock(mutex_);
  return std::ranges::any_of(retries_, [&](const auto& entry) { return entry.second.reservation.node.get() == &node; });
}

OpenRetryTable::RetryKey OpenRetryTable::make_key(ThreadId thread_id, const EntryName& name) {
  return {thread_id, thread_id == kUnknownThread ? name : EntryName{}};
}

// A retry does not reach the open if its thread is killed, or if the new file's permissions refuse it.
void OpenRetryTable::remove_expired_retries() {
  MutexLock lock(mutex_);
  std::erase_if(retries_, [&](const auto& entry) {
    const Retry& retry = entry.second;
    const bool is_expired = clock_.now() >= retry.expiry;
    if (is_expired && retry.reservation.node) inodes_.remove_reference(*retry.reservation.node);
    return is_expired;
  });
}

}  // namespace sparsefs::vfs
