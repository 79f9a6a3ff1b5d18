#include "cache/disk_cache.h"

#include <fcntl.h>
#include <isa-l/crc64.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>
#include <unordered_map>

#include "base/file.h"
#include "base/metrics.h"
#include "base/mutex.h"

namespace sparsefs::cache {
namespace {

// The kernel serializes buffered writes to one file, so a large cache has several logs.
constexpr uint64_t kMaxLogCount = 16;
constexpr uint64_t kMinLogSize = 128 * kMiB;
constexpr Duration kWriteRetryInterval = std::chrono::seconds(10);

uint64_t compute_crc64(ByteSpan bytes) { return crc64_ecma_refl(0, bytes.data(), bytes.size()); }

// On disk: one page that starts with the chunk's block hashes, then the bytes of `range`.
struct Record {
  format::ChunkRef chunk;
  ByteRange range;
  uint64_t position = 0;  // Grows without wrapping; the file offset is position % capacity.
  uint64_t hashes_checksum = 0;
  std::vector<uint64_t> page_checksums;
};
using RecordPointer = std::shared_ptr<const Record>;

}  // namespace

class DiskCache::Log {
 public:
  Log(File file, uint64_t capacity) : file_(std::move(file)), capacity_(capacity) {}

  bool append(const format::ChunkRef& chunk, const format::VerifiedBlocks& blocks) {
    const ByteSpan data = blocks.data().span();
    const uint64_t length = kPageSize + (data.size() + kPageSize - 1) / kPageSize * kPageSize;
    if (length > capacity_) return false;
    std::array<uint8_t, kPageSize> header{};
    const size_t hashes_length = blocks.block_hashes().size() * sizeof(Hash);
    std::memcpy(header.data(), blocks.block_hashes().data(), hashes_length);
    Record record{chunk, {blocks.offset(), data.size()}, 0, compute_crc64({header.data(), hashes_length})};
    for (uint64_t offset = 0; offset < data.size(); offset += kPageSize) {
      record.page_checksums.push_back(compute_crc64(data.subspan(offset, std::min(kPageSize, data.size() - offset))));
    }

    MutexLock write_lock(write_mutex_);
    if (SteadyClock::now() < write_retry_time_) return false;
    if (head_ % capacity_ + length > capacity_) head_ += capacity_ - head_ % capacity_;
    record.position = head_;
    head_ += length;
    if (head_ > capacity_) evict_before(head_ - capacity_);
    Status status = file_.write_at(record.position % capacity_, header);
    if (status) status = file_.write_at(record.position % capacity_ + kPageSize, data);
    if (!status) {
      suspend_writes(status.error());
      return false;
    }
    MutexLock lock(mutex_);
    records_.push_back(std::make_shared<const Record>(std::move(record)));
    index_[chunk].push_back(records_.back());
    return true;
  }

  CoverageMap get_coverage(const format::ChunkRef& chunk) {
    CoverageMap coverage;
    MutexLock lock(mutex_);
    if (const auto entry = index_.find(chunk); entry != index_.end()) {
      for (const auto& record : entry->second) coverage.add(CoverageMap(record->range));
    }
    return coverage;
  }

  bool read(const format::ChunkRef& chunk, uint64_t offset, MutableByteSpan output) {
    while (!output.empty()) {
      const RecordPointer record = find_record(chunk, {offset, 1});
      if (!record) return false;
      const uint64_t length = std::min(output.size(), record->range.end() - offset);
      if (!finish_read(record, read_data(*record, offset - record->range.offset, output.first(length)))) return false;
      hit_counter_.Increment(length);
      offset += length;
      output = output.subspan(length);
    }
    return true;
  }

  std::vector<Hash> read_block_hashes(const format::ChunkRef& chunk) {
    const RecordPointer record = find_record(chunk, {0, chunk.length});
    if (!record) return {};
    std::vector<Hash> hashes(CoverageMap({0, chunk.length}).get_block_count());
    const MutableByteSpan bytes(reinterpret_cast<uint8_t*>(hashes.data()), hashes.size() * sizeof(Hash));
    const bool is_valid =
        file_.read_at(record->position % capacity_, bytes) && compute_crc64(bytes) == record->hashes_checksum;
    return finish_read(record, is_valid) ? hashes : std::vector<Hash>();
  }

 private:
  RecordPointer find_record(const format::ChunkRef& chunk, ByteRange range) {
    MutexLock lock(mutex_);
    const auto entry = index_.find(chunk);
    if (entry == index_.end()) return nullptr;
    for (const auto& record : entry->second) {
      if (intersect_ranges(record->range, range).length > 0) return record;
    }
    return nullptr;
  }

  // `offset` is relative to the record's data. Checksums cover whole pages, so an unaligned read is copied.
  bool read_data(const Record& record, uint64_t offset, MutableByteSpan output) const {
    const uint64_t begin = offset / kPageSize * kPageSize;
    const uint64_t end =
        std::min(record.range.length, (offset + output.size() + kPageSize - 1) / kPageSize * kPageSize);
    const Buffer scratch = end - begin == output.size() ? Buffer() : Buffer::allocate(end - begin);
    const MutableByteSpan pages = scratch.empty() ? output : scratch.span();
    if (!file_.read_at(record.position % capacity_ + kPageSize + begin, pages)) return false;
    for (uint64_t page_offset = begin; page_offset < end; page_offset += kPageSize) {
      const ByteSpan page = pages.subspan(page_offset - begin, std::min(kPageSize, end - page_offset));
      if (compute_crc64(page) != record.page_checksums[page_offset / kPageSize]) return false;
    }
    if (!scratch.empty()) std::memcpy(output.data(), pages.data() + (offset - begin), output.size());
    return true;
  }

  // Returns whether the bytes just read from `record` may be used, and drops the record if it is damaged.
  bool finish_read(const RecordPointer& record, bool is_valid) {
    MutexLock lock(mutex_);
    if (record->position < tail_) return false;  // Evicted during the read.
    if (!is_valid) {
      error_counter_.Increment();
      remove_from_index(record);
    }
    return is_valid;
  }

  void evict_before(uint64_t position) EXCLUDES(mutex_) {
    MutexLock lock(mutex_);
    tail_ = std::max(tail_, position);
    for (; !records_.empty() && records_.front()->position < tail_; records_.pop_front()) {
      remove_from_index(records_.front());
    }
  }

  void remove_from_index(const RecordPointer& record) REQUIRES(mutex_) {
    const auto entry = index_.find(record->chunk);
    if (entry == index_.end()) return;
    std::erase(entry->second, record);
    if (entry->second.empty()) index_.erase(entry);
  }

  // Also frees the file's space, which the staging files on the same disk need more.
  void suspend_writes(const Error& error) REQUIRES(write_mutex_) {
    error_counter_.Increment();
    spdlog::warn("cannot write to the block cache, retrying in {} ms: {}", kWriteRetryInterval.count(), error.message);
    write_retry_time_ = make_deadline(kWriteRetryInterval);
    head_ += capacity_ - head_ % capacity_;
    evict_before(head_);
    if (::ftruncate(file_.descriptor(), 0) != 0) error_counter_.Increment();
  }

  const File file_;
  const uint64_t capacity_;
  prometheus::Counter& hit_counter_ = get_counter("cache_disk_hit_bytes", "Bytes read from the block cache files");
  prometheus::Counter& error_counter_ =
      get_counter("cache_disk_errors", "Failed writes, failed reads and checksum mismatches of the block cache files");

  Mutex write_mutex_;  // Acquired before mutex_.
  uint64_t head_ GUARDED_BY(write_mutex_) = 0;
  Deadline write_retry_time_ GUARDED_BY(write_mutex_);

  Mutex mutex_;
  uint64_t tail_ GUARDED_BY(mutex_) = 0;  // Positions below it may have been overwritten.
  std::deque<RecordPointer> records_ GUARDED_BY(mutex_);
  std::unordered_map<format::ChunkRef, std::vector<RecordPointer>, ChunkRefHasher> index_ GUARDED_BY(mutex_);
};

DiskCache::DiskCache(uint64_t size) : size_(size) {}
DiskCache::~DiskCache() = default;

Result<std::unique_ptr<DiskCache>> DiskCache::create(const std::filesystem::path& directory, uint64_t size) {
  std::unique_ptr<DiskCache> cache(new DiskCache(size));
  const uint64_t log_count = std::clamp<uint64_t>(size / kMinLogSize, 1, kMaxLogCount);
  for (uint64_t index = 0; index < log_count; ++index) {
    File file = TRY(File::open(directory, O_TMPFILE | O_RDWR | O_EXCL));
    cache->logs_.push_back(std::make_unique<Log>(std::move(file), size / log_count / kPageSize * kPageSize));
  }
  return cache;
}

DiskCache::Log& DiskCache::get_log(const format::ChunkRef& chunk) {
  return *logs_[ChunkRefHasher{}(chunk) % logs_.size()];
}

bool DiskCache::insert(const format::ChunkRef& chunk, const format::VerifiedBlocks& blocks) {
  return get_log(chunk).append(chunk, blocks);
}

CoverageMap DiskCache::get_coverage(const format::ChunkRef& chunk) { return get_log(chunk).get_coverage(chunk); }

bool DiskCache::read(const format::ChunkRef& chunk, uint64_t offset, MutableByteSpan output) {
  return get_log(chunk).read(chunk, offset, output);
}

std::vector<Hash> DiskCache::read_block_hashes(const format::ChunkRef& chunk) {
  return get_log(chunk).read_block_hashes(chunk);
}

std::optional<format::VerifiedBlocks> DiskCache::read_blocks(const format::ChunkRef& chunk, ByteRange range) {
  if (!get_coverage(chunk).contains(CoverageMap(range))) return std::nullopt;
  Buffer data = Buffer::allocate(range.length);
  if (!read(chunk, range.offset, data.span())) return std::nullopt;
  auto blocks = format::VerifiedBlocks::verify(chunk, read_block_hashes(chunk), range.offset, std::move(data));
  return blocks ? std::optional(*std::move(blocks)) : std::nullopt;
}

}  // namespace sparsefs::cache
