#include "net/connection_pool.h"

#include <sys/resource.h>

namespace sparsefs::net {
namespace {

constexpr size_t kMaxEntryCountPerAddress = 256;
// Of all addresses, beyond their long-lived connections. Those are not counted, since a client of many nodes needs
// each.
constexpr size_t kMaxSurplusCount = 2048;
// With the surplus. Enough for the long-lived connections to 4,096 nodes.
constexpr size_t kMaxEntryCount = 18432;
constexpr Duration kIdleTimeout = std::chrono::seconds(30);
// The most recent connections to an address last from one cycle to the next, which spares a store node thousands of
// handshakes. They are few because every host keeps them. The timeout is shorter than HttpServerOptions::idle_timeout,
// so that a request does not race with the server's close.
constexpr size_t kLongLivedEntryCount = 4;
constexpr Duration kLongIdleTimeout = std::chrono::minutes(5);

}  // namespace

size_t ConnectionPool::compute_max_entry_count() {
  rlimit limit = {};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / 4, kMaxSurplusCount, kMaxEntryCount);
}

ClientConnection ConnectionPool::take_connection(const std::string& key) {
  while (true) {
    Entry entry;
    {
      const MutexLock lock(mutex_);
      const auto found = entries_.find(key);
      if (found == entries_.end() || found->second.empty()) return {};
      surplus_count_ -= found->second.size() > kLongLivedEntryCount;
      entry = std::move(found->second.back());
      found->second.pop_back();
      entry_gauge_.Set(static_cast<double>(--entry_count_));
    }
    const auto& [stream, http2] = entry.connection;
    if (SteadyClock::now() >= entry.idle_start + kLongIdleTimeout) continue;
    if ((!http2 || http2->try_prepare_reuse(*stream)) && stream->is_reusable()) return std::move(entry.connection);
  }
}

void ConnectionPool::return_connection(const std::string& key, ClientConnection connection) {
  const MutexLock lock(mutex_);
  auto& entries = entries_[key];
  const bool is_surplus = entries.size() >= kLongLivedEntryCount;
  if (entries.size() >= kMaxEntryCountPerAddress || entry_count_ >= max_entry_count_) return;
  if (is_surplus && surplus_count_ >= kMaxSurplusCount) return;
  surplus_count_ += is_surplus;
  entries.push_back({std::move(connection), SteadyClock::now()});
  entry_gauge_.Set(static_cast<double>(++entry_count_));
}

void ConnectionPool::close_expired_streams() {
  std::vector<Entry> expired;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  for (auto& [address, entries] : entries_) {
    for (; !entries.empty(); entries.pop_front()) {
      const Duration timeout = entries.size() > kLongLivedEntryCount ? kIdleTimeout : kLongIdleTimeout;
      if (SteadyClock::now() < entries.front().idle_start + timeout) break;
      surplus_count_ -= entries.size() > kLongLivedEntryCount;
      expired.push_back(std::move(entries.front()));
    }
  }
  entry_count_ -= expired.size();
  entry_gauge_.Set(static_cast<double>(entry_count_));
  std::erase_if(entries_, [](const auto& item) { return item.second.empty(); });
}

}  // namespace sparsefs::net
