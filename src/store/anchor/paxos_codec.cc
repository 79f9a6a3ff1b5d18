#include "store/anchor/paxos_codec.h"

namespace sparsefs::store {
namespace {

// Writer and Reader have the same methods, so that each structure lists its fields once.
class Writer {
 public:
  void visit(uint64_t value) { encoder.write_fixed(value); }
  void visit(bool value) { encoder.write_varint(value ? 1 : 0); }
  void visit(const std::string& text) { encoder.write_string(text); }
  void visit(const AnchorRecord& record) { record.encode(encoder); }
  void visit_size(const AnchorMembers& members) { encoder.write_varint(members.size()); }
  const Vote* visit_presence(const VotePointer& vote) {
    visit(vote != nullptr);
    return vote.get();
  }

  format::ByteEncoder encoder;
};

class Reader {
 public:
  void visit(uint64_t& value) { value = decoder.read_fixed<uint64_t>(); }
  void visit(bool& value) { value = decoder.read_varint(1) == 1; }
  void visit(std::string& text) { text = decoder.read_string(); }
  void visit(AnchorRecord& record) { record = AnchorRecord::decode(decoder); }
  void visit_size(AnchorMembers& members) { members.resize(decoder.read_varint(kMaxAnchorMemberCount)); }
  Vote* visit_presence(VotePointer& vote) {
    const auto new_vote = decoder.read_varint(1) == 1 ? std::make_shared<Vote>() : nullptr;
    vote = new_vote;
    return new_vote.get();
  }

  format::ByteDecoder decoder;
};

template <typename Visitor, typename Value>
void visit_value(Visitor& visitor, Value& value) {
  const auto visit_fields = [&](auto&... fields) { (visit_value(visitor, fields), ...); };
  using Type = std::remove_const_t<Value>;
  if constexpr (std::same_as<Type, Ballot>) {
    visit_fields(value.counter, value.proposer_id);
  } else if constexpr (std::same_as<Type, ConfigurationId>) {
    visit_fields(value.generation, value.origin, value.number);
  } else if constexpr (std::same_as<Type, VotePosition>) {
    visit_fields(value.configuration, value.ballot, value.record_number, value.is_sealed);
  } else if constexpr (std::same_as<Type, AnchorMembers>) {
    visitor.visit_size(value);
    for (auto& member : value) visit_fields(member.id, member.name, member.address, member.rack);
  } else if constexpr (std::same_as<Type, VotePointer>) {
    if (auto* vote = visitor.visit_presence(value)) {
      visit_fields(vote->configuration, vote->ballot, vote->members, vote->next_members, vote->record);
    }
  } else if constexpr (std::same_as<Type, AcceptorRequest>) {
    visit_fields(value.known_position, value.vote, value.promise, value.required_id);
  } else if constexpr (std::same_as<Type, AcceptorReply>) {
    visit_fields(value.id, value.position, value.promise, value.vote, value.is_vote_learned, value.is_catching_up,
                 value.disk_error);
  } else if constexpr (std::same_as<Type, StoredAcceptorState>) {
    visit_fields(value.sequence, value.state.id, value.state.promise, value.state.vote, value.state.is_vote_learned);
  } else {
    visitor.visit(value);
  }
}

template <typename Message>
Buffer encode_frame(const Message& message) {
  Writer writer;
  visit_value(writer, message);
  return make_checked_frame(writer.encoder);
}

template <typename Message>
Result<Message> decode_frame(ByteSpan bytes) {
  Reader reader{format::ByteDecoder(TRY(parse_checked_frame(bytes)))};
  Message message;
  visit_value(reader, message);
  if (reader.decoder.is_valid() && reader.decoder.get_remaining_size() == 0) return message;
  return make_error(ErrorCode::kCorrupt, "{} bytes are not a frame of the anchor's protocol", bytes.size());
}

}  // namespace

Buffer encode_acceptor_request(const AcceptorRequest& request) { return encode_frame(request); }
Result<AcceptorRequest> decode_acceptor_request(ByteSpan bytes) { return decode_frame<AcceptorRequest>(bytes); }
Buffer encode_acceptor_reply(const AcceptorReply& reply) { return encode_frame(reply); }
Result<AcceptorReply> decode_acceptor_reply(ByteSpan bytes) { return decode_frame<AcceptorReply>(bytes); }
Buffer encode_acceptor_state(const StoredAcceptorState& stored) { return encode_frame(stored); }
Result<StoredAcceptorState> decode_acceptor_state(ByteSpan bytes) { return decode_frame<StoredAcceptorState>(bytes); }

}  // namespace sparsefs::store
