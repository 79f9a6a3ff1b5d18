// The roofline of the delta cycle with 4+2: a FUSE daemon that does the work per byte of a mount and nothing else. One
// thread takes each chunk through BLAKE3, CRC-32C, parity, AES-GCM and TCP to six pipeline_sink processes. It has no
// range map, tree, compression, HTTP, retry or commit, and the data cannot be read back. With --inline, each write
// request is a chunk of its own, which the thread that received it uploads while the bytes are in its cache.
#include <isa-l/erasure_code.h>

#include <cstdio>
#include <deque>
#include <thread>

#include "base/checksum.h"
#include "base/hash.h"
#include "base/mutex.h"
#include "fragment_channel.h"
#include "fuse/write_receiver.h"
#include "minimal_fs.h"
#include "net/event_loop.h"

namespace sparsefs::roofline {
namespace {

constexpr size_t kDataCount = 4;
constexpr size_t kParityCount = 2;
constexpr size_t kFragmentCount = kDataCount + kParityCount;
constexpr size_t kBlockSize = 64 * kKiB;
constexpr size_t kMaxFragmentSize = FragmentChannel::kMaxFragmentSize;
constexpr size_t kMaxQueuedChunkCount = 4;

// The payloads of up to kDataCount write requests. Each is the start of a block of kMaxFragmentSize.
using Chunk = std::vector<Buffer>;

// Groups writes into chunks for the workers. Thread-safe.
class ChunkQueue {
 public:
  void add_write(Buffer payload) {
    const MutexLock lock(mutex_);
    while (chunks_.size() >= kMaxQueuedChunkCount) chunk_taken_.wait(mutex_);
    open_chunk_.push_back(std::move(payload));
    if (open_chunk_.size() == kDataCount) close_chunk();
    if (chunks_.size() < kMaxQueuedChunkCount) chunk_taken_.notify_one();
  }

  // Without `may_wait`, returns an empty chunk if none is queued.
  Chunk take_chunk(bool may_wait) {
    const MutexLock lock(mutex_);
    if (chunks_.empty() && !may_wait) return {};
    while (chunks_.empty()) chunk_added_.wait(mutex_);
    Chunk chunk = std::move(chunks_.front());
    chunks_.pop_front();
    chunk_taken_.notify_one();
    return chunk;
  }

  void finish_chunk() {
    const MutexLock lock(mutex_);
    if (--unfinished_count_ == 0) all_finished_.notify_all();
  }

  void wait_for_chunks() {
    const MutexLock lock(mutex_);
    if (!open_chunk_.empty()) close_chunk();
    while (unfinished_count_ > 0) all_finished_.wait(mutex_);
  }

 private:
  void close_chunk() REQUIRES(mutex_) {
    chunks_.push_back(std::exchange(open_chunk_, {}));
    ++unfinished_count_;
    chunk_added_.notify_one();
  }

  Mutex mutex_;
  ConditionVariable chunk_added_;
  ConditionVariable chunk_taken_;
  ConditionVariable all_finished_;
  Chunk open_chunk_ GUARDED_BY(mutex_);
  std::deque<Chunk> chunks_ GUARDED_BY(mutex_);
  size_t unfinished_count_ GUARDED_BY(mutex_) = 0;
};

class Worker {
 public:
  explicit Worker(std::span<char*> sink_addresses) {
    std::array<uint8_t, kFragmentCount * kDataCount> matrix{};
    gf_gen_cauchy1_matrix(matrix.data(), kFragmentCount, kDataCount);
    ec_init_tables(kDataCount, kParityCount, &matrix[kDataCount * kDataCount], parity_tables_.data());
    for (const char* address : sink_addresses) {
      const auto addresses = net::parse_address(address).and_then(net::resolve_address);
      channels_.emplace_back(net::start_connect(addresses.value().front()).value(), FragmentChannel::Direction::kSend);
    }
  }

  // Reads the acknowledgements of a chunk after it has sent the next one, if there is one.
  [[noreturn]] void upload_chunks(ChunkQueue& queue) {
    for (bool awaits_acknowledgement = false;;) {
      const Chunk chunk = queue.take_chunk(!awaits_acknowledgement);
      if (!chunk.empty()) send_chunk(chunk);
      if (!std::exchange(awaits_acknowledgement, !chunk.empty())) continue;
      for (FragmentChannel& channel : channels_) CHECK(channel.wait_for_acknowledgement());
      queue.finish_chunk();
    }
  }

  // Returns once the previous payload is acknowledged.
  void upload_payload(const Buffer& payload) {
    const size_t fragment_size = compute_fragment_size(payload.size());
    FragmentPointers fragments{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      fragments[index] = index < kDataCount ? payload.data() + index * fragment_size
                                            : parity_.data() + (index - kDataCount) * fragment_size;
    }
    send_fragments(fragments, fragment_size);
    if (!std::exchange(has_sent_payload_, true)) return;
    for (FragmentChannel& channel : channels_) CHECK(channel.wait_for_acknowledgement());
  }

 private:
  static size_t compute_fragment_size(size_t chunk_size) {
    constexpr size_t kRecordSize = FragmentChannel::kRecordSize;
    return (chunk_size / kDataCount + kRecordSize - 1) / kRecordSize * kRecordSize;
  }

  using FragmentPointers = std::array<uint8_t*, kFragmentCount>;

  // Each payload's block is one data fragment, cut to the mean size. That costs as much as cutting the bytes evenly.
  void send_chunk(const Chunk& chunk) {
    size_t chunk_size = 0;
    for (const Buffer& payload : chunk) chunk_size += payload.size();
    const size_t fragment_size = compute_fragment_size(chunk_size);
    FragmentPointers fragments{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      fragments[index] = index < kDataCount ? chunk[index % chunk.size()].data()
                                            : parity_.data() + (index - kDataCount) * kMaxFragmentSize;
    }
    send_fragments(fragments, fragment_size);
  }

  void send_fragments(const FragmentPointers& fragments, size_t fragment_size) {
    for (size_t offset = 0; offset < fragment_size; offset += kBlockSize) {
      encode_blocks(fragments, {offset, std::min(kBlockSize, fragment_size - offset)});
    }
    for (size_t index = 0; index < kFragmentCount; ++index) {
      CHECK(channels_[index].send_fragment({fragments[index], fragment_size}));
    }
  }

  void encode_blocks(FragmentPointers blocks, ByteRange range) {
    for (uint8_t*& block : blocks) block += range.offset;
    for (size_t index = 0; index < kDataCount; ++index) {
      compute_crc32c({blocks[index], range.length});
      compute_hash({ByteSpan(blocks[index], range.length)});
    }
    ec_encode_data(range.length, kDataCount, kParityCount, parity_tables_.data(), blocks.data(), &blocks[kDataCount]);
    for (size_t index = kDataCount; index < kFragmentCount; ++index) compute_crc32c({blocks[index], range.length});
  }

  std::array<uint8_t, 32 * kDataCount * kParityCount> parity_tables_{};
  const Buffer parity_ = Buffer::allocate(kParityCount * kMaxFragmentSize);
  std::vector<FragmentChannel> channels_;
  bool has_sent_payload_ = false;
};

Buffer take_payload(ByteSpan bytes) {
  if (Buffer payload = fuse::take_write_payload(); !payload.empty()) return payload;
  Buffer payload = Buffer::allocate(kMaxFragmentSize).slice(0, bytes.size());
  std::ranges::copy(bytes, payload.data());
  return payload;
}

[[noreturn]] void run_pipeline(const char* mountpoint, std::span<char*> sink_addresses, bool uploads_inline) {
  ChunkQueue queue;
  // The other cores are left to the writers, the FUSE threads and the sinks.
  const size_t worker_count = uploads_inline ? 0 : std::max<size_t>(1, net::count_usable_cores() * 3 / 4);
  for (size_t index = 0; index < worker_count; ++index) {
    std::thread([&] { Worker(sink_addresses).upload_chunks(queue); }).detach();
  }
  const auto read_request = [](int descriptor, void* buffer, size_t capacity) {
    fuse_in_header header{};
    return fuse::receive_request(descriptor, buffer, capacity, header);
  };
  const auto consume_write = [&](ByteSpan bytes) {
    if (!uploads_inline) return queue.add_write(take_payload(bytes));
    thread_local Worker worker(sink_addresses);
    worker.upload_payload(take_payload(bytes));
  };
  const MinimalFsOptions options{.read_request = read_request, .consume_write = consume_write, .wait_for_writes = [&] {
                                   queue.wait_for_chunks();
                                 }};
  std::_Exit(serve_minimal_fs(mountpoint, options) ? 0 : 1);  // The workers never return.
}

}  // namespace
}  // namespace sparsefs::roofline

int main(int argc, char** argv) {
  using sparsefs::roofline::kFragmentCount;
  const bool uploads_inline = std::string_view(argv[argc - 1]) == "--inline";
  if (argc - uploads_inline != 2 + kFragmentCount) {
    std::fputs("usage: pipeline_fs MOUNTPOINT SINK_ADDRESS... [--inline], with six addresses\n", stderr);
    return 2;
  }
  sparsefs::roofline::run_pipeline(argv[1], {argv + 2, kFragmentCount}, uploads_inline);
}
