#include "cache/peer/chunk_tracker.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace sparsefs::cache {
namespace {

PeerRequest make_request(std::string requester, uint8_t chunk_index = 0, ByteRange range = {0, format::kMaxChunkSize}) {
  return {std::move(requester), {{1, compute_hash({{&chunk_index, 1}})}, format::kMaxChunkSize}, range};
}

TEST(ChunkTrackerTest, BuildsShallowBalancedTreesFor600HostsInLockstep) {
  constexpr int kChunkCount = 200;
  ChunkTracker tracker;
  std::map<std::string, int> upload_counts;
  std::map<std::string, std::set<std::string>> sources;
  for (int chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
    std::map<std::string, int> depths;
    for (int host_index = 0; host_index < 600; ++host_index) {
      const std::string host = std::format("host-{}:1", host_index);
      const std::string source = tracker.assign_source(make_request(host, chunk_index)).source;
      ASSERT_EQ(source.empty(), host_index == 0);
      depths[host] = source.empty() ? 0 : depths.at(source) + 1;
      ASSERT_LE(depths[host], 32);
      ++upload_counts[source];
      sources[host].insert(source);
    }
  }
  for (const auto& [host, count] : upload_counts) EXPECT_LE(count, 1.7 * kChunkCount) << host;
  for (const auto& [host, addresses] : sources) EXPECT_LE(addresses.size(), 150) << host;
}

TEST(ChunkTrackerTest, OverloadedHostsServeNothingAndTheTreeStaysShallow) {
  ChunkTracker tracker;
  std::map<std::string, int> depths;
  std::set<std::string> overloaded_hosts;
  for (int host_index = 0; host_index < 600; ++host_index) {
    PeerRequest request = make_request(std::format("host-{}:1", host_index));
    request.upload_backlog = host_index % 4 == 3 ? 12 : 1;
    if (request.upload_backlog > 1) overloaded_hosts.insert(request.requester);
    const std::string source = tracker.assign_source(request).source;
    EXPECT_FALSE(overloaded_hosts.contains(source)) << source;
    depths[request.requester] = source.empty() ? 0 : depths.at(source) + 1;
    ASSERT_LE(depths[request.requester], 32);
  }
}

TEST(ChunkTrackerTest, NamesOnlyASourceThatCoversTheRange) {
  ChunkTracker tracker;
  EXPECT_EQ(tracker.assign_source(make_request("a", 0, {0, kMiB})).source, "");
  EXPECT_EQ(tracker.assign_source(make_request("b", 0, {2 * kMiB, kMiB})).source, "");
  EXPECT_EQ(tracker.assign_source(make_request("a", 0, {kMiB, kMiB})).source, "");
  EXPECT_EQ(tracker.assign_source(make_request("c", 0, {0, 2 * kMiB})).source, "a");
}

TEST(ChunkTrackerTest, StoreSendsEachBlockOnceTo600DivergedClones) {
  constexpr int kChunkCount = 200;
  constexpr uint64_t kBlockCount = format::kMaxChunkSize / format::kBlockSize;
  ChunkTracker tracker;
  std::minstd_rand generator(1);
  std::map<std::string, uint64_t> sent_bytes;
  for (int chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
    for (int host_index = 0; host_index < 600; ++host_index) {
      // In half of the clones, a delta has replaced the start or the end of the chunk.
      const uint64_t boundary = (1 + generator() % (kBlockCount - 1)) * format::kBlockSize;
      PeerRequest request = make_request(std::format("host-{}:1", host_index), chunk_index);
      const uint64_t choice = generator() % 4;
      if (choice == 0) request.range = {0, boundary};
      if (choice == 1) request.range = {boundary, format::kMaxChunkSize - boundary};
      while (request.range.length > 0) {
        const LookupResponse response = tracker.assign_source(request, LookupMode::kPrefix);
        const uint64_t length = response.prefix_length == 0 ? request.range.length : response.prefix_length;
        sent_bytes[response.source] += length;
        request.range = {request.range.offset + length, request.range.length - length};
        request.ticket = response.ticket;
      }
    }
  }
  EXPECT_EQ(sent_bytes[""], kChunkCount * format::kMaxChunkSize);
  for (const auto& [host, byte_count] : sent_bytes)
    EXPECT_LE(byte_count, 1.7 * kChunkCount * format::kMaxChunkSize) << host;
}

TEST(ChunkTrackerTest, ReplacesAFailedSourceWithAnEarlierHostOnly) {
  ChunkTracker tracker;
  std::map<std::string, Ticket> tickets;
  for (const char* host : {"a", "b", "c", "d"}) tickets[host] = tracker.assign_source(make_request(host)).ticket;
  const auto report_failure = [&](const std::string& host) {
    PeerRequest request = make_request(host);
    request.ticket = tickets[host];
    request.failed_source = "a";
    return tracker.assign_source(request);
  };
  EXPECT_EQ(report_failure("b"), (LookupResponse{tickets["b"], ""}));
  EXPECT_EQ(report_failure("c"), (LookupResponse{tickets["c"], "b"}));
}

TEST(ChunkTrackerTest, ForgetsTheLeastRecentlyRequestedChunks) {
  ChunkTracker tracker(10);
  for (int chunk_index = 0; chunk_index < 20; ++chunk_index) tracker.assign_source(make_request("a", chunk_index));
  EXPECT_EQ(tracker.assign_source(make_request("b", 19)).source, "a");
  EXPECT_EQ(tracker.assign_source(make_request("b", 0)).source, "");
}

TEST(PeerProtocolTest, RoundTripsAndRefusesMalformedRequests) {
  PeerRequest request = make_request("host:1", 3, {format::kBlockSize, kMiB});
  request.upload_backlog = 5;
  const Buffer bytes = encode_peer_request(request);
  EXPECT_EQ(decode_peer_request(bytes.span()).value(), request);
  for (size_t length = 0; length < bytes.size(); ++length)
    EXPECT_FALSE(decode_peer_request(bytes.span().first(length)));
  for (const ByteRange range : {ByteRange{0, 0},
                                {1, format::kBlockSize},
                                {0, 1},
                                {format::kMaxChunkSize, format::kBlockSize},
                                {format::kBlockSize, UINT64_MAX}}) {
    EXPECT_FALSE(decode_peer_request(encode_peer_request(make_request("host:1", 3, range)).span()));
  }
  for (const auto& response : {LookupResponse{7, "host:2"}, LookupResponse{7, "", format::kBlockSize}}) {
    EXPECT_EQ(decode_lookup_response(encode_lookup_response(response).span()).value(), response);
  }
}

TEST(PeerProtocolTest, WholeRangeResponseKeepsTheEncodingOfVersion1) {
  EXPECT_EQ(as_string_view(encode_lookup_response({7, "host:2"}).span()), "\x07\x06host:2");
}

}  // namespace
}  // namespace sparsefs::cache
