#include "cache/fill_table.h"

#include <algorithm>

#include "cache/memory_gauge.h"
#include "net/retry.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxRunningDemandCount = 256;
constexpr size_t kMaxRunningPrefetchCount = 64;
constexpr size_t kMaxQueuedPrefetchCount = 8192;
constexpr size_t kMaxQueuedWriteCount = 8192;
constexpr size_t kWriteThreadCount = 16;
constexpr uint64_t kFillOverheadBytes = 4 * kKiB;  // Block hashes and index entries.

// A prefetch that takes longer shows a saturated link or store, where more concurrency only delays demand reads.
constexpr Duration kTargetPrefetchLatency = 250ms;
constexpr uint64_t kMinRunningPrefetchBytes = 8 * format::kMaxChunkSize;
// One prefetch runs at a time until a fetch has shown that the store is not throttled.
constexpr uint64_t kInitialPrefetchLimit = 1;
// Bounds how long a demand read that joins a running prefetch stays at the low priority. Doubles with each retry.
constexpr Duration kFirstPrefetchTimeout = 10s;
// After a prefetch has timed out, only faster fetches than this let the limit return to kMinRunningPrefetchBytes.
constexpr Duration kRecoveryLatency = kFirstPrefetchTimeout / 4;
constexpr Duration kPrefetchLifetime = 5min;
// After this time another prefetch may evict an unread fill that is not on disk.
constexpr Duration kUnreadRetention = 5s;
// A write to the disk tier that has waited this long no longer holds back read-ahead.
constexpr Duration kWriteWaitTimeout = 1s;

}  // namespace

// The mutable fields are guarded by the table's mutex; `result` is immutable once set.
struct FillTable::Fill {
  format::ChunkRef chunk;
  ByteRange range;
  std::shared_ptr<BlockSource> source;  // Released when the fetch ends.
  FetchState fetch_state;
  std::stop_source stop_source;
  std::optional<std::stop_token> prefetch_token;  // Absent if a demand read created the fill.
  Pacing pacing = Pacing::kNone;

  FillList* list = nullptr;  // Null once removed from the index.
  FillList::iterator position;
  std::vector<Reader*> readers;
  std::optional<format::VerifiedBlocks> prefix;  // What has arrived, while it runs.
  std::optional<Result<format::VerifiedBlocks>> result;
  SteadyClock::time_point start_time;
  SteadyClock::time_point finish_time;
  bool is_started_as_prefetch = false;
  bool is_speculative = false;
  bool is_abandoned = false;  // A prefetch that has timed out. Its readers request their own blocks instead.
  bool is_write_queued = false;
  bool is_on_disk = false;
  CoverageMap read_blocks;

  uint64_t get_memory_size() const { return range.length + kFillOverheadBytes; }
  bool is_needed() const { return !readers.empty() || (prefetch_token && !prefetch_token->stop_requested()); }
};

FillTable::Reader::~Reader() {
  if (pending_.empty() && !delivered_) return;
  MutexLock lock(table_.mutex_);
  if (delivered_) table_.detach_reader(delivered_, this);
  for (const Attachment& attachment : pending_) table_.detach_reader(attachment.fill, this);
  table_.start_queued_fills();
}

CoverageMap FillTable::Reader::attach(const format::ChunkRef& chunk, CoverageMap blocks, size_t tag,
                                      const std::shared_ptr<BlockSource>& source) {
  MutexLock lock(table_.mutex_);
  return attach_locked(chunk, blocks, tag, source);
}

CoverageMap FillTable::Reader::attach_locked(const format::ChunkRef& chunk, CoverageMap blocks, size_t tag,
                                             const std::shared_ptr<BlockSource>& source) {
  const size_t first_index = pending_.size();
  for (const FillPointer& fill : table_.get_fills(chunk)) {
    if (!blocks.overlaps(CoverageMap(fill->range))) continue;
    fill->read_blocks.add(blocks);
    pending_.push_back({fill, tag, blocks});
    pending_.back().blocks.intersect(CoverageMap(fill->range));
    blocks.remove(CoverageMap(fill->range));
  }
  if (source) {
    for (const ByteRange range : blocks.get_ranges(chunk.length)) {
      pending_.push_back({table_.create_fill(chunk, range, source, table_.demand_queue_), tag, CoverageMap(range)});
      pending_.back().fill->read_blocks = blocks;
    }
  }
  for (const Attachment& attachment : std::span(pending_).subspan(first_index)) {
    const FillPointer& fill = attachment.fill;
    fill->readers.push_back(this);
    table_.end_speculation(*fill);
    if (fill->list == &table_.prefetch_queue_) table_.move_fill(fill, &table_.demand_queue_);
    if (fill->result) table_.move_fill(fill, &table_.recently_read_);
  }
  table_.start_queued_fills();
  return blocks;
}

Result<FillTable::Reader::Delivery> FillTable::Reader::wait_for_next(const std::shared_ptr<BlockSource>& source) {
  const std::stop_callback on_stop(context_.stop_token, [this] {
    MutexLock lock(table_.mutex_);
    fill_finished_.notify_one();
  });
  MutexLock lock(table_.mutex_);
  if (delivered_) {
    table_.detach_reader(std::exchange(delivered_, nullptr), this);
    table_.start_queued_fills();
  }
  while (true) {
    const auto finished =
        std::ranges::find_if(pending_, [](const auto& item) { return item.fill->result.has_value(); });
    if (finished != pending_.end()) {
      const auto [fill, tag, blocks] = *finished;
      pending_.erase(finished);
      if (fill->is_abandoned) {
        table_.detach_reader(fill, this);
        attach_locked(fill->chunk, blocks, tag, source);
        continue;
      }
      delivered_ = fill;
      if (!*delivered_->result) return std::unexpected(delivered_->result->error());
      return Delivery{tag, &**delivered_->result};
    }
    if (context_.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "the read was cancelled");
    if (context_.is_expired()) {
      return make_error(ErrorCode::kUnavailable, "timed out while fetching chunk {}",
                        encode_hex(pending_.front().fill->chunk.key.id.bytes));
    }
    fill_finished_.wait_until(table_.mutex_, context_.deadline);
  }
}

FillTable::FillTable(DiskCache& disk, uint64_t memory_size)
    : disk_(disk),
      memory_size_(memory_size),
      memory_gauge_(get_cache_memory_gauge()),
      prefetched_counter_(get_counter("cache_read_ahead_bytes", "Bytes loaded into memory by read-ahead")),
      running_prefetch_limit_(kInitialPrefetchLimit),
      write_pool_("cache-write", kWriteThreadCount),
      fetch_pool_("cache-fetch", kMaxRunningDemandCount + kMaxRunningPrefetchCount) {
  CHECK(memory_size >= 4 * format::kMaxChunkSize);
}

FillTable::~FillTable() { stop_fetches(); }

void FillTable::stop_fetches() {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  for (const FillPointer& fill : running_) fill->stop_source.request_stop();
  while (running_demand_count_ + running_prefetch_count_ > 0) fetch_ended_.wait(mutex_);
}

std::optional<Buffer> FillTable::read_resident_range(const format::ChunkRef& chunk, ByteRange range) {
  MutexLock lock(mutex_);
  for (const FillPointer& fill : get_fills(chunk)) {
    if (fill->list != &recently_read_ || range.offset < fill->range.offset || range.end() > fill->range.end()) continue;
    fill->read_blocks.add(CoverageMap(range));
    move_fill(fill, &recently_read_);
    return (*fill->result)->data().slice(range.offset - fill->range.offset, range.length);
  }
  return std::nullopt;
}

void FillTable::prefetch(const format::ChunkRef& chunk, CoverageMap blocks, const std::shared_ptr<BlockSource>& source,
                         const std::stop_token& stop_token, Pacing pacing) {
  MutexLock lock(mutex_);
  if (stop_token.stop_requested() || running_prefetch_limit_ == 0) return;
  for (const FillPointer& fill : get_fills(chunk)) blocks.remove(CoverageMap(fill->range));
  CoverageMap on_disk = disk_.get_coverage(chunk);
  on_disk.intersect(blocks);
  blocks.remove(on_disk);
  for (const CoverageMap part : {on_disk, blocks}) {
    for (const ByteRange range : part.get_ranges(chunk.length)) {
      if (prefetch_queue_.size() >= kMaxQueuedPrefetchCount) break;
      const FillPointer fill = create_fill(chunk, range, source, prefetch_queue_);
      fill->prefetch_token = stop_token;
      fill->pacing = pacing;
    }
  }
  start_queued_fills();
}

void FillTable::cancel_stopped_prefetches() {
  MutexLock lock(mutex_);
  for (FillList* list : {&prefetch_queue_, &running_}) {
    for (auto next = list->begin(); next != list->end();) {
      const FillPointer& fill = *next++;
      if (!fill->is_needed()) remove_fill(fill);
    }
  }
  start_queued_fills();
}

FillTable::Availability FillTable::wait_for_blocks(const format::ChunkRef& chunk, ByteRange range, Ticket ticket,
                                                   Deadline deadline) {
  ConditionVariable changed;
  MutexLock lock(mutex_);
  while (true) {
    const Availability availability = get_availability(chunk, range, ticket);
    if (availability.length > 0 || !availability.is_pending || SteadyClock::now() >= deadline) return availability;
    const auto observer = observers_.emplace(chunk, &changed);
    changed.wait_until(mutex_, deadline);
    observers_.erase(observer);
  }
}

FillTable::Availability FillTable::get_availability(const format::ChunkRef& chunk, ByteRange range, Ticket ticket) {
  CoverageMap missing(range);
  missing.remove(disk_.get_coverage(chunk));
  CoverageMap pending;
  for (const FillPointer& fill : get_fills(chunk)) {
    if (fill->result) missing.remove(CoverageMap(fill->range));
    if (fill->prefix) missing.remove(CoverageMap({fill->range.offset, fill->prefix->data().size()}));
    // A fill with no ticket yet waits for no peer; the caller's next poll checks it again.
    const Ticket fill_ticket = fill->fetch_state.ticket;
    if (fill->list == &running_ && (fill_ticket == kUnassignedTicket || fill_ticket < ticket)) {
      pending.add(CoverageMap(fill->range));
    }
  }
  if (missing.empty()) return {range.length};
  const uint64_t end = missing.get_ranges(chunk.length).front().offset;
  return {end - range.offset, pending.overlaps(CoverageMap({end, 1}))};
}

void FillTable::publish_prefix(Fill& fill, format::VerifiedBlocks prefix) {
  MutexLock lock(mutex_);
  fill.prefix = std::move(prefix);
  notify_observers(fill.chunk);
}

void FillTable::notify_observers(const format::ChunkRef& chunk) {
  for (auto [observer, end] = observers_.equal_range(chunk); observer != end; ++observer) {
    observer->second->notify_one();
  }
}

std::vector<format::VerifiedBlocks> FillTable::find_resident_blocks(const format::ChunkRef& chunk, CoverageMap blocks) {
  std::vector<format::VerifiedBlocks> resident;
  MutexLock lock(mutex_);
  for (const FillPointer& fill : get_fills(chunk)) {
    if (fill->result && blocks.overlaps(CoverageMap(fill->range))) resident.push_back(**fill->result);
    if (fill->prefix && blocks.overlaps(CoverageMap({fill->range.offset, fill->prefix->data().size()}))) {
      resident.push_back(*fill->prefix);
    }
  }
  return resident;
}

std::span<const FillTable::FillPointer> FillTable::get_fills(const format::ChunkRef& chunk) const {
  const auto entry = index_.find(chunk);
  return entry == index_.end() ? std::span<const FillPointer>() : entry->second;
}

FillTable::FillPointer FillTable::create_fill(const format::ChunkRef& chunk, ByteRange range,
                                              const std::shared_ptr<BlockSource>& source, FillList& queue) {
  auto fill = std::make_shared<Fill>(chunk, range, source);
  fill->list = &queue;
  fill->position = queue.insert(queue.end(), fill);
  index_[chunk].push_back(fill);
  return fill;
}

void FillTable::move_fill(const FillPointer& fill, FillList* list) {
  list->splice(list->end(), *fill->list, fill->position);
  fill->list = list;
}

// Takes a copy of the pointer because the argument is usually an element that it erases. The memory of a running fill
// stays reserved until finish_fill().
void FillTable::remove_fill(FillPointer fill) {  // NOLINT(performance-unnecessary-value-param)
  if (fill->list == &running_) fill->stop_source.request_stop();
  if (fill->list == &unread_ || fill->list == &recently_read_) used_bytes_ -= fill->get_memory_size();
  end_speculation(*fill);
  std::exchange(fill->list, nullptr)->erase(fill->position);
  const auto entry = index_.find(fill->chunk);
  std::erase(entry->second, fill);
  if (entry->second.empty()) index_.erase(entry);
}

void FillTable::detach_reader(const FillPointer& fill, Reader* reader) {
  fill->readers.erase(std::ranges::find(fill->readers, reader));
  if (fill->result || fill->list == nullptr || !fill->readers.empty()) return;
  if (!fill->is_needed() || fill->list == &demand_queue_) remove_fill(fill);
}

void FillTable::end_speculation(Fill& fill) {
  if (std::exchange(fill.is_speculative, false)) speculative_bytes_ -= fill.get_memory_size();
}

void FillTable::start_queued_fills() {
  while (!demand_queue_.empty()) {
    const uint64_t size = demand_queue_.front()->get_memory_size();
    if (running_demand_count_ >= kMaxRunningDemandCount) return;
    if (!evict_until_free(recently_read_, size, Pacing::kWaitForDisk) &&
        !evict_until_free(recently_read_, size, Pacing::kNone) && !evict_until_free(unread_, size, Pacing::kNone)) {
      return;
    }
    start_fill(demand_queue_.front());
  }
  while (!prefetch_queue_.empty() && running_prefetch_count_ < kMaxRunningPrefetchCount &&
         running_prefetch_bytes_ < running_prefetch_limit_ && make_room_for_prefetch(*prefetch_queue_.front())) {
    start_fill(prefetch_queue_.front());
  }
}

// A quarter of the memory is reserved for demand reads and for the blocks that they are reading.
bool FillTable::make_room_for_prefetch(const Fill& fill) {
  const uint64_t size = fill.get_memory_size();
  while (speculative_bytes_ + size > memory_size_ / 4 * 3) {
    if (unread_.empty()) return false;
    const FillPointer& oldest = unread_.front();
    if (!oldest->is_on_disk && oldest->is_needed() && SteadyClock::now() < oldest->finish_time + kUnreadRetention)
      return false;
    remove_fill(oldest);
  }
  return evict_until_free(recently_read_, size, fill.pacing);
}

// Blocks that nobody has read yet would be fetched again, so they stay until their write to disk has ended.
bool FillTable::evict_until_free(FillList& list, uint64_t size, Pacing pacing) {
  for (auto next = list.begin(); used_bytes_ + size > memory_size_;) {
    if (next == list.end()) return false;
    const FillPointer& fill = *next++;
    const bool is_worth_saving =
        fill->is_write_queued &&
        (!fill->read_blocks.contains(CoverageMap(fill->range)) ||
         (pacing == Pacing::kWaitForDisk && SteadyClock::now() < fill->finish_time + kWriteWaitTimeout));
    if (fill->readers.empty() && !is_worth_saving) remove_fill(fill);
  }
  return true;
}

void FillTable::start_fill(FillPointer fill) {
  used_bytes_ += fill->get_memory_size();
  memory_gauge_.Increment(static_cast<double>(used_bytes_) - std::exchange(reported_bytes_, used_bytes_));
  if (fill->list == &prefetch_queue_) {
    fill->is_started_as_prefetch = fill->is_speculative = true;
    speculative_bytes_ += fill->get_memory_size();
    running_prefetch_bytes_ += fill->range.length;
    ++running_prefetch_count_;
  } else {
    ++running_demand_count_;
  }
  fill->start_time = SteadyClock::now();
  move_fill(fill, &running_);
  fetch_pool_.submit([this, fill = std::move(fill)] { run_fill(fill); });
}

void FillTable::run_fill(const FillPointer& fill) {
  const std::shared_ptr<BlockSource> source = std::move(fill->source);
  if (auto blocks = disk_.read_blocks(fill->chunk, fill->range)) return finish_fill(fill, *std::move(blocks));
  fill->fetch_state.publish_prefix = std::bind_front(&FillTable::publish_prefix, this, std::ref(*fill));
  net::Backoff backoff;
  for (Duration timeout = kFirstPrefetchTimeout;; timeout = std::min(2 * timeout, kPrefetchLifetime)) {
    const std::optional<CallContext> context = make_fetch_context(*fill, timeout);
    if (!context) return finish_fill(fill, make_error(ErrorCode::kCancelled, "no reader needs the blocks"));
    auto result = source->fetch(fill->chunk, fill->range, fill->fetch_state, *context);
    if (!has_error_code(result, ErrorCode::kUnavailable)) return finish_fill(fill, std::move(result));
    // Other hosts depend on a fetch that waits for a peer, and it adds no load to the store.
    if (fill->prefetch_token && fill->fetch_state.ticket == kStoreTicket && SteadyClock::now() >= context->deadline) {
      suspend_prefetches(*fill);
      return finish_fill(fill, std::move(result));
    }
    backoff.wait({make_deadline(1s), context->priority, context->stop_token});
  }
}

// The bytes of a prefetch that times out are sent in vain, and delay the demand reads.
void FillTable::suspend_prefetches(Fill& timed_out_fill) {
  MutexLock lock(mutex_);
  running_prefetch_limit_ = 0;
  for (FillList* list : {&prefetch_queue_, &running_}) {
    for (auto next = list->begin(); next != list->end();) {
      const FillPointer& fill = *next++;
      if (fill->readers.empty()) remove_fill(fill);
    }
  }
  timed_out_fill.is_abandoned = true;
}

void FillTable::adjust_prefetch_limit(const Fill& fill, bool has_succeeded) {
  const SteadyClock::duration latency = fill.finish_time - fill.start_time;
  const uint64_t min_limit = std::min(kMinRunningPrefetchBytes, memory_size_ / 2);
  if (running_prefetch_limit_ < min_limit) {
    if (!has_succeeded || latency >= kRecoveryLatency) return;
    running_prefetch_limit_ = running_prefetch_limit_ == kInitialPrefetchLimit
                                  ? memory_size_ / 2
                                  : running_prefetch_limit_ + fill.range.length;
  } else if (fill.is_started_as_prefetch) {
    const uint64_t step = fill.range.length / 2;
    const uint64_t limit =
        latency < kTargetPrefetchLatency ? running_prefetch_limit_ + step : running_prefetch_limit_ - step;
    running_prefetch_limit_ = std::clamp(limit, min_limit, memory_size_ / 2);
  }
}

// Returns nothing, and removes the fill so that no reader can attach to it, if the fetch should end.
std::optional<CallContext> FillTable::make_fetch_context(const Fill& fill, Duration prefetch_timeout) {
  MutexLock lock(mutex_);
  if (fill.list == nullptr) return std::nullopt;
  CallContext context{make_deadline(prefetch_timeout), Priority::kReadAhead, fill.stop_source.get_token()};
  for (const Reader* reader : fill.readers) {
    context.deadline = std::max(context.deadline, reader->context_.deadline);
    context.priority = std::min(context.priority, reader->context_.priority);
  }
  const bool is_needed = !fill.readers.empty() || SteadyClock::now() < fill.start_time + kPrefetchLifetime;
  if (is_needed && !is_stopped_) return context;
  remove_fill(*fill.position);
  return std::nullopt;
}

void FillTable::finish_fill(const FillPointer& fill, Result<format::VerifiedBlocks> result) {
  if (result && ByteRange{result->offset(), result->data().size()} != fill->range) {
    result = make_error(ErrorCode::kCorrupt, "asked for {} bytes at offset {} of a chunk, but received {} at {}",
                        fill->range.length, fill->range.offset, result->data().size(), result->offset());
  }
  MutexLock lock(mutex_);
  fill->finish_time = SteadyClock::now();
  if (fill->is_started_as_prefetch) {
    running_prefetch_bytes_ -= fill->range.length;
    --running_prefetch_count_;
    if (result) prefetched_counter_.Increment(fill->range.length);
  } else {
    --running_demand_count_;
  }
  adjust_prefetch_limit(*fill, result.has_value());
  fill->prefix.reset();
  fill->result = std::move(result);  // write_to_disk() reads it without the mutex.
  if (*fill->result && fill->list != nullptr) {
    move_fill(fill, fill->is_speculative ? &unread_ : &recently_read_);
    if (queued_write_count_ < kMaxQueuedWriteCount) {
      ++queued_write_count_;
      fill->is_write_queued = true;
      write_pool_.submit([this, weak_fill = std::weak_ptr(fill)] { write_to_disk(weak_fill); });
    }
  } else {
    if (fill->list != nullptr) remove_fill(fill);
    used_bytes_ -= fill->get_memory_size();
  }
  for (Reader* reader : fill->readers) reader->fill_finished_.notify_one();
  notify_observers(fill->chunk);
  fetch_ended_.notify_all();
  start_queued_fills();
}

void FillTable::write_to_disk(const std::weak_ptr<Fill>& weak_fill) {
  const FillPointer fill = weak_fill.lock();
  const bool is_on_disk = fill && (disk_.get_coverage(fill->chunk).contains(CoverageMap(fill->range)) ||
                                   disk_.insert(fill->chunk, **fill->result));
  MutexLock lock(mutex_);
  --queued_write_count_;
  if (!fill) return;
  fill->is_write_queued = false;
  fill->is_on_disk = is_on_disk;
  start_queued_fills();
}

}  // namespace sparsefs::cache
