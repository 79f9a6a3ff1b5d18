#include <future>

#include "cache/cache_test_helpers.h"
#include "cache/host_cache.h"
#include "cache/peer/sharing_detector.h"

namespace sparsefs::cache {
namespace {

constexpr uint64_t kChunkSize = kMiB;
constexpr uint64_t kChunkCount = 12;
constexpr uint64_t kFileSize = kChunkCount * kChunkSize;

Result<LookupResponse> send_lookup(PeerClient& client, const std::string& address, const LookupRequest& request) {
  const auto promise = std::make_shared<std::promise<Result<LookupResponse>>>();
  auto future = promise->get_future();
  client.start_lookup(address, request, std::chrono::seconds(30),
                      [promise](Result<LookupResponse> result) { promise->set_value(std::move(result)); });
  return future.get();
}

class StoreWithPuts : public FaultyChunkStore {
 public:
  bool is_uploading() const override { return has_puts; }

  std::atomic<bool> has_puts = false;
};

// Hosts in one process that talk over loopback TLS and share a store with one file.
class PeerCacheTest : public net::HttpFixture {
 protected:
  PeerCacheTest() {
    cache_options_.peers.listen_address = "127.0.0.1:0";
    set_response_timeout(std::chrono::seconds(30));
    cache_options_.peers.timeouts.hedge_delay = std::chrono::seconds(30);
    format::ExtentTrees trees(
        [](const format::ChunkRef&, const CallContext&) { return make_error(ErrorCode::kNotFound, "no base"); }, kMiB);
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      edits_.push_back({{index * kChunkSize, kChunkSize}, store_.add_random_chunk(kChunkSize)});
    }
    const auto write_node = [&](const format::VerifiedBlocks& node) { return store_.put(1, node, {}); };
    revision_ = net::get_value(trees.compose({}, edits_, kFileSize, 1, write_node, net::make_test_context()));
  }

  void set_response_timeout(Duration timeout) {
    PeerTimeouts& timeouts = cache_options_.peers.timeouts;
    timeouts.min_response = timeouts.initial_response = timeouts.max_response = timeout;
  }

  HostCache& add_host() {
    const auto list_hosts = [this](const CallContext&) -> Result<std::vector<std::string>> {
      ++list_count_;
      if (addresses_.empty()) return make_error(ErrorCode::kUnavailable, "etcd is down");
      return std::vector(addresses_.begin(), addresses_.begin() + std::min(addresses_.size(), kMaxTrackerCount));
    };
    hosts_.push_back(net::get_value(HostCache::create(cache_options_, directory_, tls_, store_, *client_, list_hosts)));
    addresses_.push_back(hosts_.back()->get_peer_address());
    return *hosts_.back();
  }

  void read_range(HostCache& host, FileChunkReader& reader, ByteRange range) {
    const Buffer output = Buffer::allocate(range.length);
    const auto extents = net::get_value(host.get_trees().find_extents(revision_, range, net::make_test_context()));
    net::get_value(reader.read(revision_, extents, range.offset, output.span(), net::make_test_context()));
    ASSERT_TRUE(store_.has_bytes(*edits_[range.offset / kChunkSize].chunk, range.offset % kChunkSize, output.span()));
  }

  void read_file(HostCache& host) {
    const auto reader = host.open_file(++last_inode_id_);  // Each reads its own clone.
    for (uint64_t offset = 0; offset < kFileSize; offset += kChunkSize) read_range(host, *reader, {offset, kChunkSize});
  }

  std::vector<std::future<void>> start_reads() {
    std::vector<std::future<void>> reads;
    reads.reserve(hosts_.size());
    for (const auto& host : hosts_) reads.push_back(std::async(std::launch::async, [&] { read_file(*host); }));
    return reads;
  }

  // Starts a server that answers every request with `response`, or never.
  void start_faulty_peer(const std::optional<net::HttpResponse>& response) {
    start_server([this, response](std::unique_ptr<net::PendingRequest> pending) {
      MutexLock lock(mutex_);
      ++faulty_request_count_;
      response ? pending->discard_body_and_respond(*response) : unanswered_.push_back(std::move(pending));
    });
  }

  // Makes `tracker` name a faulty peer as the holder of the whole file.
  void register_faulty_peer(const HostCache& tracker, const std::optional<net::HttpResponse>& response) {
    start_faulty_peer(response);
    PeerClient client(*client_, std::make_shared<DownloadWindow>(cache_options_.peers.timeouts));
    for (const format::RangeEdit& edit : edits_) {
      net::get_value(send_lookup(client, tracker.get_peer_address(), {address_, *edit.chunk, {0, kChunkSize}}));
    }
  }

  void expect_faulty_peer_is_skipped(const std::optional<net::HttpResponse>& response) {
    HostCache& host = add_host();
    register_faulty_peer(host, response);
    const double exclusion_count = get_metric("peer_exclusions");
    read_file(host);
    server_.reset();
    EXPECT_EQ(get_store_copy_count(), 1);
    EXPECT_GT(faulty_request_count_, 0);
    EXPECT_GT(get_metric("peer_exclusions"), exclusion_count);
  }

  // Rounds down, which leaves out the tree nodes.
  uint64_t get_store_copy_count() const { return store_.get_bytes / kFileSize; }

  StoreWithPuts store_;
  CacheOptions cache_options_{.size = 64 * kMiB, .memory_size = 32 * kMiB};
  std::vector<format::RangeEdit> edits_;
  format::Revision revision_;
  std::vector<std::string> addresses_;  // Changed only while no host reads.
  std::atomic<metadata::InodeId> last_inode_id_ = 0;
  std::atomic<int> list_count_ = 0;
  std::atomic<int> faulty_request_count_ = 0;
  Mutex mutex_;
  std::vector<std::unique_ptr<net::PendingRequest>> unanswered_ GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<HostCache>> hosts_;
};

TEST_F(PeerCacheTest, StoreSendsOneCopyToMoreHostsThanTrackers) {
  for (int index = 0; index < 40; ++index) add_host();
  const double received_bytes = get_metric("peer_received_bytes");
  for (auto& read : start_reads()) read.get();
  EXPECT_LE(store_.get_bytes, 1.5 * kFileSize);
  EXPECT_GE(get_metric("peer_received_bytes") - received_bytes, 38.5 * kFileSize);
}

TEST_F(PeerCacheTest, HostsWaitForAPeerWhileTheStoreIsStalled) {
  // On a busy machine the peers would seem slow once blocks flow, and each host would sample the store.
  cache_options_.peers.timeouts.evaluation = std::chrono::seconds(30);
  for (int index = 0; index < 6; ++index)
    net::get_value(add_host().get_trees().find_extents(revision_, {0, 1}, net::make_test_context()));
  store_.get_bytes = 0;
  store_.stalls_gets = true;
  auto reads = start_reads();
  EXPECT_EQ(reads.front().wait_for(std::chrono::seconds(3)), std::future_status::timeout);  // Spans several polls.
  store_.stalls_gets = false;
  for (auto& read : reads) read.get();
  EXPECT_EQ(store_.get_bytes, kFileSize);
}

TEST_F(PeerCacheTest, SmallRandomReadsContactNeitherEtcdNorPeers) {
  HostCache& host = add_host();
  const auto reader = host.open_file(1);
  for (const uint64_t index : {7, 2, 9}) read_range(host, *reader, {index * kChunkSize + 8192, 4096});
  EXPECT_EQ(list_count_, 0);
  EXPECT_EQ(store_.get_bytes, 3 * format::kBlockSize + revision_.root->length);
}

TEST_F(PeerCacheTest, HostsNeverCarryBlocksThatOnlyOthersRead) {
  for (uint64_t index = 1; index < kChunkCount; ++index) add_host();
  const double sent_bytes = get_metric("peer_sent_bytes");
  for (uint64_t index = 1; index < kChunkCount; ++index) {
    read_range(*hosts_[index - 1], *hosts_[index - 1]->open_file(1), {index * kChunkSize, kChunkSize});
  }
  EXPECT_EQ(get_metric("peer_sent_bytes"), sent_bytes);
  EXPECT_LT(store_.get_bytes, kFileSize);
}

TEST_F(PeerCacheTest, LookupsAreSampledOnceTheyFindNothing) {
  constexpr uint64_t kReadCount = kFileSize / (2 * format::kBlockSize) - 1;
  add_host();
  HostCache& host = add_host();
  const auto reader = host.open_file(1);
  const double initial_count = get_metric("peer_lookups");
  for (uint64_t index = kReadCount; index > 0; --index)
    read_range(host, *reader, {index * 2 * format::kBlockSize, 2 * format::kBlockSize});
  EXPECT_GT(get_metric("peer_lookups"), initial_count);
  EXPECT_LT(get_metric("peer_lookups"), initial_count + kReadCount);
}

TEST_F(PeerCacheTest, LaterHostFindsTheChunksOfAHostThatSamples) {
  constexpr uint64_t kReadSize = 2 * format::kBlockSize;
  add_host();
  HostCache& host = add_host();
  const auto reader = hosts_.front()->open_file(1);
  // Triangular numbers permute the offsets, and have no constant stride that would start a read-ahead.
  constexpr uint64_t kReadCount = SharingDetector::kMaxMissCount;
  for (uint64_t step = 0; step < kReadCount; ++step) {
    const uint64_t index = 1 + step * (step + 1) / 2 % kReadCount;
    read_range(*hosts_.front(), *reader, {kFileSize - index * kReadSize, kReadSize});
  }
  for (const uint64_t index : {3, 1}) read_range(*hosts_.front(), *reader, {index * kChunkSize, kChunkSize});
  store_.get_bytes = 0;
  for (const uint64_t index : {3, 1}) read_range(host, *host.open_file(2), {index * kChunkSize, kChunkSize});
  EXPECT_EQ(store_.get_bytes, revision_.root->length);
}

TEST_F(PeerCacheTest, RangeIsAssembledFromPeersAndTheStore) {
  constexpr uint64_t kOffset = 5 * kChunkSize;
  for (const uint64_t offset : {kOffset, kOffset + kChunkSize / 2}) {
    HostCache& host = add_host();
    read_range(host, *host.open_file(1), {offset, kChunkSize / 4});
  }
  HostCache& host = add_host();
  read_range(host, *host.open_file(2), {kOffset, kChunkSize});
  EXPECT_EQ(store_.get_bytes, kChunkSize + hosts_.size() * revision_.root->length);
}

TEST_F(PeerCacheTest, LoneReaderDoesNotWaitForASilentTracker) {
  set_response_timeout(std::chrono::hours(1));
  cache_options_.peers.timeouts.hedge_delay = Duration(10);
  start_faulty_peer(std::nullopt);
  addresses_.push_back(address_);
  HostCache& host = add_host();
  for (const uint64_t index : {7, 2, 9}) read_range(host, *host.open_file(1), {index * kChunkSize, kChunkSize});
  wait_until([&] { return faulty_request_count_ > 0; });
  server_.reset();
  EXPECT_EQ(faulty_request_count_, 1);
}

TEST_F(PeerCacheTest, SilentTrackerCostsNoCopy) {
  set_response_timeout(std::chrono::seconds(2));
  cache_options_.peers.timeouts.hedge_delay = Duration(10);
  start_faulty_peer(std::nullopt);
  for (int index = 0; index < 4; ++index) add_host();
  addresses_ = {address_, addresses_.front()};
  for (auto& read : start_reads()) read.get();
  server_.reset();
  EXPECT_EQ(get_store_copy_count(), 1);
}

TEST_F(PeerCacheTest, NextHostTakesOverFromADeadTrackerAndSource) {
  for (int index = 0; index < 4; ++index) add_host();
  read_file(*hosts_.front());
  hosts_.erase(hosts_.begin());
  for (auto& read : start_reads()) read.get();
  EXPECT_EQ(get_store_copy_count(), 2);
}

TEST_F(PeerCacheTest, ReadsFromTheStoreIfHostsCannotBeListed) {
  HostCache& host = add_host();
  addresses_.clear();
  read_file(host);
  EXPECT_GT(list_count_, 0);
  EXPECT_EQ(get_store_copy_count(), 1);
}

TEST_F(PeerCacheTest, SkipsAPeerThatSendsTheWrongChunk) {
  const format::VerifiedBlocks wrong = store::make_random_chunk(kChunkSize, 0);
  const Buffer first_block = wrong.data().slice(0, format::kBlockSize);
  expect_faulty_peer_is_skipped(
      net::HttpResponse{200, {}, {first_block, encode_block_trailer({wrong.block_hashes()})}});
}

TEST_F(PeerCacheTest, HostWithPutsServesNothingUntilTheyEnd) {
  read_file(add_host());
  store_.has_puts = true;
  read_file(add_host());
  EXPECT_EQ(get_store_copy_count(), 2);
  store_.has_puts = false;
  wait_until([&] {
    const uint64_t copy_count = get_store_copy_count();
    read_file(add_host());
    return get_store_copy_count() == copy_count;
  });
}

TEST_F(PeerCacheTest, ForwardsTheBlocksOfAFetchThatHasNotEnded) {
  constexpr uint64_t kOffset = 5 * kChunkSize;
  for (int index = 0; index < 3; ++index) {
    net::get_value(add_host().get_trees().find_extents(revision_, {0, 1}, net::make_test_context()));
  }
  const auto read = [&](int index, uint64_t length) {
    read_range(*hosts_[index], *hosts_[index]->open_file(1), {kOffset, length});
  };
  read(0, kChunkSize / 2);
  store_.stalls_gets = true;
  const uint64_t get_count = store_.get_count;
  auto whole_read = std::async(std::launch::async, read, 1, kChunkSize);
  wait_until([&] { return store_.get_count > get_count; });
  const double failure_count = get_metric("peer_source_failures");
  read(2, kChunkSize / 2);  // The first host has given its copy to the second, which is now the source.
  EXPECT_EQ(get_metric("peer_source_failures"), failure_count);
  store_.stalls_gets = false;
  whole_read.get();
}

TEST_F(PeerCacheTest, SkipsAPeerThatSendsAShortBody) {
  expect_faulty_peer_is_skipped(net::HttpResponse{200, {}, {net::make_random_buffer(100)}});
}

TEST_F(PeerCacheTest, SkipsAPeerThatNeverAnswers) {
  set_response_timeout(std::chrono::seconds(1));
  expect_faulty_peer_is_skipped(std::nullopt);
}

TEST_F(PeerCacheTest, SkipsAPeerThatReportsAFetchForever) {
  cache_options_.peers.timeouts.pending = Duration(200);
  expect_faulty_peer_is_skipped(net::HttpResponse{kStatusPending});
}

TEST_F(PeerCacheTest, SkipsAPeerWithoutProgressOnceTheStoreAnswers) {
  cache_options_.peers.timeouts.pending = std::chrono::hours(1);
  cache_options_.peers.timeouts.store_probe = Duration(100);
  expect_faulty_peer_is_skipped(net::HttpResponse{kStatusPending});
}

TEST_F(PeerCacheTest, UsesAnExcludedPeerAgainAfterAProbeSucceeds) {
  std::atomic<bool> is_healthy = false;
  start_server([&](std::unique_ptr<net::PendingRequest> pending) {
    if (is_healthy) pending->discard_body_and_respond({200, {}, {encode_lookup_response({1, {{"", kChunkSize}}})}});
  });
  PeerClient client(*client_, std::make_shared<DownloadWindow>(cache_options_.peers.timeouts));
  const LookupRequest request{"host:1", *edits_.front().chunk, {0, kChunkSize}};
  EXPECT_FALSE(send_lookup(client, address_, request));
  is_healthy = true;
  EXPECT_FALSE(send_lookup(client, address_, request));
  wait_until([&] { return send_lookup(client, address_, request).has_value(); });
  server_.reset();
}

TEST_F(PeerCacheTest, AdvertisesTheConfiguredHostWithTheBoundPort) {
  cache_options_.peers.advertise_address = "localhost";
  EXPECT_TRUE(add_host().get_peer_address().starts_with("localhost:"));
  cache_options_.peers.advertise_address = "localhost:7000";
  EXPECT_EQ(add_host().get_peer_address(), "localhost:7000");
  cache_options_.use_peers = false;
  EXPECT_EQ(add_host().get_peer_address(), "");
}

}  // namespace
}  // namespace sparsefs::cache
