#include "cache/peer/chunk_tracker.h"

#include <gtest/gtest.h>

#include <future>
#include <map>
#include <random>
#include <set>

#include "support/manual_clock.h"

namespace sparsefs::cache {
namespace {

using namespace std::chrono_literals;

LookupRequest make_request(std::string requester, uint8_t chunk_index = 0,
                           ByteRange range = {0, format::kMaxChunkSize}) {
  return {std::move(requester), {{1, compute_hash({{&chunk_index, 1}})}, format::kMaxChunkSize}, range};
}

std::string format_host(int index) { return std::format("host-{}:1", index); }

class ChunkTrackerTest : public testing::Test {
 protected:
  std::string assign_source(const LookupRequest& request) {
    const LookupResponse response = tracker_.assign_sources(request);
    EXPECT_EQ(response.parts.size(), 1);
    tickets_[request.requester] = response.ticket;
    return response.parts.at(0).source;
  }

  std::string report_failure(const std::string& host, const std::string& source, SourceFailure failure) {
    LookupRequest request = make_request(host);
    request.ticket = tickets_.at(host);
    request.failed_source = source;
    request.failure = failure;
    return assign_source(request);
  }

  // Returns the copies that each host sends, and the store under the empty name.
  std::map<std::string, double> distribute_chunks(int host_count, const std::function<uint8_t(int)>& get_share) {
    constexpr int kChunkCount = 200;
    std::map<std::string, double> copies;
    for (int chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
      std::map<std::string, int> depths;
      for (int host_index = 0; host_index < host_count; ++host_index) {
        LookupRequest request = make_request(format_host(host_index), chunk_index);
        request.upload_share = get_share(host_index);
        const std::string source = assign_source(request);
        max_depth_ = std::max(max_depth_, depths[request.requester] = source.empty() ? 0 : depths.at(source) + 1);
        copies[source] += 1.0 / kChunkCount;
        sources_[request.requester].insert(source);
      }
    }
    return copies;
  }

  ManualClock clock_;
  ChunkTracker tracker_{clock_};
  std::map<std::string, Ticket> tickets_;
  std::map<std::string, std::set<std::string>> sources_;
  int max_depth_ = 0;
};

// Each reading is later than the last. The first one lets another lookup run before it returns.
class OvertakenClock final : public Clock {
 public:
  SteadyClock::time_point now() const override {
    const int index = reading_count_++;
    if (index == 0) {
      other_response = std::async(std::launch::async, run_other_lookup);
      other_response.wait_for(200ms);
    }
    return SteadyClock::time_point(24h + index * 1ms);
  }
  bool sleep_for(SteadyClock::duration, const std::stop_token&) override { return true; }

  std::function<LookupResponse()> run_other_lookup;
  mutable std::future<LookupResponse> other_response;

 private:
  mutable std::atomic<int> reading_count_ = 0;
};

TEST(ChunkTrackerRaceTest, ConcurrentLookupsGetNoNegativeAge) {
  OvertakenClock clock;
  ChunkTracker tracker(clock);
  clock.run_other_lookup = [&] { return tracker.assign_sources(make_request("other:1")); };
  EXPECT_GE(tracker.assign_sources(make_request("host:1")).age.count(), 0);
  EXPECT_GE(clock.other_response.get().age.count(), 0);
}

TEST_F(ChunkTrackerTest, EachHostOfASmallFleetSendsOneCopy) {
  for (const auto& [host, copies] : distribute_chunks(24, [](int) { return kFullShare; })) {
    EXPECT_NEAR(copies, 1, 0.001) << host;
  }
}

TEST_F(ChunkTrackerTest, TreesOf600HostsBranchAndKeepEachUplinkNearOneCopy) {
  auto copies = distribute_chunks(600, [](int) { return kFullShare; });
  EXPECT_NEAR(copies[""], 1, 0.001);
  for (const auto& [host, count] : copies) EXPECT_LE(count, 1.2) << host;
  EXPECT_LE(max_depth_, 100);
  for (const auto& [host, addresses] : sources_) EXPECT_LE(addresses.size(), 16) << host;
}

TEST_F(ChunkTrackerTest, HostsWithPutsServeNothingAndTheOthersShareTheirPart) {
  auto copies = distribute_chunks(32, [](int index) { return index % 8 == 7 ? 0 : kFullShare; });
  EXPECT_NEAR(copies[""], 1, 0.001);
  for (int index = 0; index < 32; ++index) EXPECT_LE(copies[format_host(index)], index % 8 == 7 ? 0 : 1.3) << index;
}

TEST_F(ChunkTrackerTest, HostsWithPutsDoNotDeepenTheTreesOf600Hosts) {
  auto copies = distribute_chunks(600, [](int index) { return index % 4 == 3 ? 0 : kFullShare; });
  EXPECT_NEAR(copies[""], 1, 0.001);
  for (int index = 0; index < 600; ++index) EXPECT_LE(copies[format_host(index)], index % 4 == 3 ? 0 : 1.7) << index;
  EXPECT_LE(max_depth_, 100);
}

TEST_F(ChunkTrackerTest, SlowHostServesOnlyItsShare) {
  EXPECT_NEAR(distribute_chunks(16, [](int index) { return index == 8 ? 30 : kFullShare; })[format_host(8)], 0.3, 0.1);
}

TEST_F(ChunkTrackerTest, FleetOfSlowHostsDoesNotStampedeTheStore) {
  EXPECT_LE(distribute_chunks(64, [](int) { return 1; })[""], 10);
}

TEST_F(ChunkTrackerTest, HostIsNamedAgainAfterItsPuts) {
  LookupRequest request = make_request("a");
  request.upload_share = 0;
  assign_source(request);
  request.requester = "b";
  EXPECT_EQ(assign_source(request), "");
  clock_.advance(3s);
  EXPECT_NE(assign_source(make_request("c")), "");
}

TEST_F(ChunkTrackerTest, SlowHostIsDeferredUntilAnotherHasAsked) {
  LookupRequest request = make_request("slow");
  request.upload_share = 0;
  request.min_holder_count = 1;
  EXPECT_TRUE(tracker_.assign_sources(request).parts.empty());
  EXPECT_EQ(assign_source(make_request("a")), "");
  EXPECT_EQ(assign_source(request), "a");
}

TEST_F(ChunkTrackerTest, DividesARangeAmongItsHoldersAndTheStore) {
  EXPECT_EQ(assign_source(make_request("a", 0, {0, kMiB})), "");
  EXPECT_EQ(assign_source(make_request("b", 0, {2 * kMiB, kMiB})), "");
  EXPECT_EQ(tracker_.assign_sources(make_request("c")).parts,
            (std::vector<SourcePart>{{"a", kMiB}, {"", kMiB}, {"b", kMiB}, {"", kMiB}}));
}

TEST_F(ChunkTrackerTest, StoreSendsEachBlockOnceTo600DivergedClones) {
  constexpr int kChunkCount = 200;
  constexpr uint64_t kBlockCount = format::kMaxChunkSize / format::kBlockSize;
  std::minstd_rand generator(1);
  std::map<std::string, uint64_t> sent_bytes;
  for (int chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
    for (int host_index = 0; host_index < 600; ++host_index) {
      // In half of the clones, a delta has replaced the start or the end of the chunk.
      const uint64_t boundary = (1 + generator() % (kBlockCount - 1)) * format::kBlockSize;
      LookupRequest request = make_request(format_host(host_index), chunk_index);
      const uint64_t choice = generator() % 4;
      if (choice == 0) request.range = {0, boundary};
      if (choice == 1) request.range = {boundary, format::kMaxChunkSize - boundary};
      for (const SourcePart& part : tracker_.assign_sources(request).parts) sent_bytes[part.source] += part.length;
    }
  }
  EXPECT_EQ(sent_bytes[""], kChunkCount * format::kMaxChunkSize);
  for (const auto& [host, byte_count] : sent_bytes) {
    EXPECT_LE(byte_count, 1.1 * kChunkCount * format::kMaxChunkSize) << host;
  }
}

TEST_F(ChunkTrackerTest, ReplacesAFailedSourceWithAnEarlierHostOnly) {
  for (const char* host : {"a", "b", "c", "d"}) assign_source(make_request(host));
  EXPECT_EQ(report_failure("b", "a", SourceFailure::kAbsent), "");
  EXPECT_EQ(report_failure("d", "c", SourceFailure::kAbsent), "b");
}

TEST_F(ChunkTrackerTest, ChildOfAnUnreachableHostTakesItsPosition) {
  for (int index = 0; index < 20; ++index) assign_source(make_request(format_host(index)));
  EXPECT_EQ(report_failure(format_host(15), format_host(14), SourceFailure::kUnreachable), format_host(13));
}

TEST_F(ChunkTrackerTest, BusyHostIsNotNamedForItsOtherChunks) {
  assign_source(make_request("a", 0));
  assign_source(make_request("a", 1));
  EXPECT_EQ(assign_source(make_request("b", 0)), "a");
  EXPECT_EQ(report_failure("b", "a", SourceFailure::kBusy), "");
  EXPECT_EQ(assign_source(make_request("b", 1)), "");
}

TEST_F(ChunkTrackerTest, ForgetsTheLeastRecentlyRequestedChunks) {
  ChunkTracker tracker(clock_, 10);
  for (int chunk_index = 0; chunk_index < 20; ++chunk_index) tracker.assign_sources(make_request("a", chunk_index));
  EXPECT_TRUE(tracker.assign_sources(make_request("b", 19)).has_peer());
  EXPECT_FALSE(tracker.assign_sources(make_request("b", 0)).has_peer());
}

TEST(PeerProtocolTest, RoundTripsAndRefusesMalformedLookups) {
  LookupRequest request = make_request("host:1", 3, {format::kBlockSize, kMiB});
  request.upload_share = 5;
  request.failed_source = "host:2";
  request.failure = SourceFailure::kBusy;
  const Buffer bytes = encode_lookup_request(request);
  EXPECT_EQ(decode_lookup_request(bytes.span()).value(), request);
  for (size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(decode_lookup_request(bytes.span().first(length)));
  }
  for (const ByteRange range : {ByteRange{0, 0},
                                {1, format::kBlockSize},
                                {0, 1},
                                {format::kMaxChunkSize, format::kBlockSize},
                                {format::kBlockSize, UINT64_MAX}}) {
    EXPECT_FALSE(decode_lookup_request(encode_lookup_request(make_request("host:1", 3, range)).span()));
  }
  const LookupResponse response{7, {{"host:2", kMiB / 2, true}, {"", kMiB / 2}}};
  EXPECT_EQ(decode_lookup_response(encode_lookup_response(response).span(), request).value(), response);
  for (const auto& parts : std::vector<std::vector<SourcePart>>{
           {}, {{"", kMiB / 2}}, {{"", 2 * kMiB}}, {{"a", 1}, {"", kMiB - 1}}, {{"a", 0}, {"", kMiB}}}) {
    EXPECT_FALSE(decode_lookup_response(encode_lookup_response({7, parts}).span(), request));
  }
}

TEST(PeerProtocolTest, RoundTripsAndRefusesMalformedBlockMessages) {
  BlockRequest request{make_request("").chunk, {0, kMiB}, format::kBlockSize, 3, 100ms, false, true, 12345};
  EXPECT_EQ(decode_block_request(encode_block_request(request).span()).value(), request);
  const auto decode_response = [&](size_t length, uint32_t available_length) {
    const Buffer trailer = encode_block_trailer({{}, available_length, 7});
    return decode_block_response(
        Buffer::copy_from(as_byte_span(std::string(length, 'x').append(as_string_view(trailer.span())))), request);
  };
  EXPECT_EQ(decode_response(format::kBlockSize, 5).value().trailer, (BlockTrailer{{}, 5, 7}));
  EXPECT_FALSE(decode_response(0, 0));
  EXPECT_FALSE(decode_response(2 * format::kBlockSize, 0));
  EXPECT_FALSE(decode_response(format::kBlockSize, kMiB));
  request.max_length = 1;
  EXPECT_FALSE(decode_block_request(encode_block_request(request).span()));
}

}  // namespace
}  // namespace sparsefs::cache
