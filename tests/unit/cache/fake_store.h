#pragma once

#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "base/metrics.h"
#include "base/mutex.h"
#include "net/http_fixture.h"
#include "store/chunk_store.h"
#include "store/random_chunk.h"

namespace sparsefs::cache {

inline void wait_until(const std::function<bool()>& condition) {
  const Deadline deadline = net::make_test_context().deadline;
  while (!condition()) {
    if (SteadyClock::now() > deadline) throw std::runtime_error("timed out waiting for a condition");
    std::this_thread::sleep_for(Duration(1));
  }
}

inline double get_metric(const std::string& name) { return collect_metric_totals()[name]; }

// Chunks in memory, with counters and injected faults. Thread-safe.
class FakeStore : public store::ChunkStore {
 public:
  format::ChunkRef add_random_chunk(size_t size) {
    const format::VerifiedBlocks chunk = store::make_random_chunk(size, ++seed_);
    net::get_value(put(1, chunk, {}));
    return {{1, chunk.chunk_id()}, static_cast<uint32_t>(size)};
  }

  format::VerifiedBlocks get_blocks(const format::ChunkRef& chunk, ByteRange range) {
    range = format::align_to_blocks(range, chunk.length);
    const format::VerifiedBlocks whole = find_chunk(chunk).value();
    return net::get_value(format::VerifiedBlocks::verify(chunk, whole.block_hashes(), range.offset,
                                                         whole.data().slice(range.offset, range.length)));
  }

  bool has_bytes(const format::ChunkRef& chunk, uint64_t offset, ByteSpan bytes) {
    return as_string_view(find_chunk(chunk).value().data().span().subspan(offset, bytes.size())) ==
           as_string_view(bytes);
  }

  Status put(format::UploadId, const format::VerifiedBlocks& chunk, const CallContext&) override {
    MutexLock lock(mutex_);
    chunks_.emplace(chunk.chunk_id(), chunk);
    return {};
  }

  Result<format::VerifiedBlocks> get(const format::ChunkRef& chunk, ByteRange range,
                                     const CallContext& context) override {
    ++request_count;
    ++running_count;
    running_bytes += range.length;
    const auto is_held = [&] {
      return is_stalled || (is_read_ahead_stalled && context.priority == Priority::kReadAhead);
    };
    while (is_held() && !context.is_expired()) std::this_thread::sleep_for(Duration(1));
    running_bytes -= range.length;
    --running_count;
    if (context.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "cancelled");
    if (context.is_expired() || failure_count-- > 0) return make_error(ErrorCode::kUnavailable, "injected failure");
    if (!find_chunk(chunk)) return make_error(ErrorCode::kNotFound, "no such chunk");
    sent_bytes += format::align_to_blocks(range, chunk.length).length;
    return get_blocks(chunk, range);
  }

  bool is_stored(const format::ChunkRef& chunk, const CallContext&) override { return find_chunk(chunk).has_value(); }
  Result<store::StoreUsage> get_usage(const CallContext&) override { return refuse_call(); }
  Result<store::SweepResult> sweep(const store::SweepRequest&, const CallContext&) override { return refuse_call(); }
  Result<store::ChunkHealth> verify(const format::ChunkRef&, const CallContext&) override { return refuse_call(); }
  Result<store::RepairResult> repair(const store::RepairOptions&, const CallContext&) override { return refuse_call(); }

  std::atomic<bool> is_stalled = false;
  std::atomic<bool> is_read_ahead_stalled = false;
  std::atomic<int> failure_count = 0;  // This many requests fail next.
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> running_count = 0;
  std::atomic<uint64_t> running_bytes = 0;
  std::atomic<uint64_t> sent_bytes = 0;

 private:
  static std::unexpected<Error> refuse_call() { return make_error(ErrorCode::kUnsupported, "the cache only reads"); }

  std::optional<format::VerifiedBlocks> find_chunk(const format::ChunkRef& chunk) {
    MutexLock lock(mutex_);
    const auto entry = chunks_.find(chunk.key.id);
    return entry == chunks_.end() ? std::nullopt : std::optional(entry->second);
  }

  std::atomic<uint64_t> seed_ = 0;
  Mutex mutex_;
  std::map<Hash, format::VerifiedBlocks> chunks_ GUARDED_BY(mutex_);
};

}  // namespace sparsefs::cache
