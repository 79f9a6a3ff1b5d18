#pragma once

// The checked frames of paxos_state.h, as in docs/formats.md. Decoding fails with kCorrupt.

#include "store/anchor/paxos_state.h"

namespace sparsefs::store {

inline constexpr size_t kMaxAnchorMemberCount = 17;
// The content, two lists of members whose labels have 255 bytes each, and the fixed fields.
inline constexpr size_t kMaxPaxosFrameSize = kMaxAnchorSize + 32 * kKiB;

Buffer encode_acceptor_request(const AcceptorRequest& request);
Result<AcceptorRequest> decode_acceptor_request(ByteSpan bytes);

Buffer encode_acceptor_reply(const AcceptorReply& reply);
Result<AcceptorReply> decode_acceptor_reply(ByteSpan bytes);

struct StoredAcceptorState {
  uint64_t sequence = 0;  // Counts the writes.
  AcceptorState state;
};
Buffer encode_acceptor_state(const StoredAcceptorState& stored);
Result<StoredAcceptorState> decode_acceptor_state(ByteSpan bytes);

}  // namespace sparsefs::store
