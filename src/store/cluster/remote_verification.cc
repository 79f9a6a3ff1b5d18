#include "store/cluster/remote_verification.h"

#include <atomic>

#include "base/thread_pool.h"
#include "store/cluster/request_group.h"

namespace sparsefs::store {
namespace {

constexpr Duration kBatchTimeout = std::chrono::minutes(1);

}  // namespace

// Each chunk is sent as the ID of its first fragment, whose decoder validates the length and the scheme.
Buffer encode_verify_request(const VerifyRequest& request) {
  format::ByteEncoder encoder;
  encoder.write_varint(request.placement_version);
  for (const format::ChunkRef& chunk : request.chunks) encode_fragment_id({{chunk, request.scheme}}, encoder);
  return Buffer::copy_from(encoder.get_bytes());
}

Result<VerifyRequest> decode_verify_request(const Buffer& body) {
  format::ByteDecoder decoder(body.span());
  VerifyRequest request{decoder.read_varint()};
  if (!decoder.is_valid() || decoder.get_remaining_size() > kMaxVerifyChunkCount * kEncodedFragmentIdSize) {
    return make_error(ErrorCode::kInvalidArgument, "{} bytes are not a list of at most {} chunks", body.size(),
                      kMaxVerifyChunkCount);
  }
  while (decoder.get_remaining_size() > 0) {
    const ChunkLayout layout = TRY(decode_fragment_id(decoder)).layout;
    request.scheme = layout.scheme;
    request.chunks.push_back(layout.chunk);
  }
  return request;
}

std::vector<format::ChunkRef> verify_on_nodes(NodeClient& client, ErasureScheme scheme,
                                              std::span<const format::ChunkRef> chunks, const VerifyProgress& progress,
                                              const CallContext& context) {
  const auto map = client.placement().get_map();
  const std::vector<NodeIndex> nodes = map->list_serving_nodes();
  std::vector<uint8_t> is_healthy(chunks.size());
  const auto verify_batch = [&](NodeIndex node, size_t begin) -> Status {
    const auto batch = chunks.subspan(begin, std::min(kMaxVerifyChunkCount, chunks.size() - begin));
    const auto parse_reply = [&](const Buffer& reply) -> Status {
      std::ranges::copy(TRY(decode_integer_reply<uint8_t>(reply, batch.size())), is_healthy.begin() + begin);
      return {};
    };
    const Buffer body = encode_verify_request({map->version(), scheme, {batch.begin(), batch.end()}});
    TRY(call_node(client, map, {node, Operation::kVerify, {body}, 0, parse_reply},
                  context.with_timeout(kBatchTimeout)));
    for (size_t index = 0; index < batch.size(); ++index) {
      if (is_healthy[begin + index] == 1) progress(batch[index]);
    }
    return {};
  };
  std::atomic<size_t> next_index = 0;
  std::ignore =
      ThreadPool("store-verify", nodes.size() + 1).run_parallel(nodes.size(), nodes.size(), [&](size_t index) {
        while (!client.health().get_condition(nodes[index]).is_unresponsive) {
          const size_t begin = next_index.fetch_add(kMaxVerifyChunkCount);
          if (begin >= chunks.size() || !verify_batch(nodes[index], begin)) break;
        }
        return Status();
      });
  std::vector<format::ChunkRef> suspect_chunks;
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (is_healthy[index] != 1) suspect_chunks.push_back(chunks[index]);
  }
  return suspect_chunks;
}

}  // namespace sparsefs::store
