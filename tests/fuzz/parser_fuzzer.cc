// A libFuzzer target for every parser of stored or received bytes. The first byte of an input selects the parser.

#include <sys/socket.h>

#include <functional>
#include <ranges>
#include <vector>

#include "base/config_reader.h"
#include "base/procfs.h"
#include "base/struct_codec.h"
#include "cache/member_index.h"
#include "cache/peer/peer_protocol.h"
#include "etcd/grpc_call.h"
#include "etcd/record_checksum.h"
#include "etcd/transaction_codec.h"
#include "format/tree_node.h"
#include "maintenance/audit/audit_record.h"
#include "metadata/locks/lock_keys.h"
#include "metadata/locks/lock_table.h"
#include "metadata/records.h"
#include "metadata_server/raft_log.h"
#include "net/http2_session.h"
#include "net/http_codec.h"
#include "store/anchor/paxos_codec.h"
#include "store/cluster/group_summary.h"
#include "store/cluster/node_faults.h"
#include "store/cluster/protocol.h"
#include "store/cluster/remote_verification.h"
#include "store/cluster/sweep_filter.h"
#include "store/policy/down_list.h"
#include "store_server/index_entry.h"
#include "support/memory_key_value_store.h"
#include "vfs/process/author_rules.h"

namespace sparsefs {
namespace {

using namespace std::string_view_literals;

struct Parser {
  std::function<void(const Buffer&)> parse;
  std::vector<Buffer> valid_inputs;
};

Buffer make_buffer(std::string_view text) { return Buffer::copy_from(as_byte_span(text)); }

Buffer concatenate(const std::vector<Buffer>& parts) {
  std::string bytes;
  for (const Buffer& part : parts) bytes += as_string_view(part.span());
  return make_buffer(bytes);
}

// Returns a socket from which `input` can be read, and its peer.
std::pair<File, File> make_input_socket(const Buffer& input) {
  std::array<int, 2> descriptors{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  send(descriptors[1], input.data(), input.size(), 0);
  return {File(descriptors[0]), File(descriptors[1])};
}

const format::VerifiedBlocks kChunk = format::VerifiedBlocks::create_chunk(make_buffer("the bytes of a chunk"));
const format::ChunkRef kChunkRef{{7, kChunk.chunk_id()}, static_cast<uint32_t>(kChunk.data().size())};
const store::FragmentId kFragmentId{{kChunkRef, {4, 2}}, 0};

void parse_tree_node(const Buffer& input) {
  const auto node = format::decode_node(input.span());
  if (!node) return;
  format::summarize_node(*node);
  CHECK(std::ranges::equal(format::encode_node(*node).span(), input.span()));
}

void parse_fragment_record(const Buffer& input) {
  const auto id = store::read_record_id(input.span());
  const auto record = id.and_then([&](const store::FragmentId& found) { return store::split_record(found, input); });
  if (!record) return;
  const auto hashes = store::verify_record(*id, {0, id->get_payload_size()}, *record);
  if (!hashes) return;
  const auto blocks = format::VerifiedBlocks::verify(id->layout.chunk, *hashes, 0, record->payload);
  CHECK(!blocks || id->layout.chunk != kChunkRef || std::ranges::equal(blocks->data().span(), kChunk.data().span()));
}

// The input is the payload of a frame, since a fuzzer would not find its checksum.
void parse_anchor_messages(const Buffer& input) {
  std::ignore = store::parse_checked_frame(input.span());
  format::ByteEncoder payload;
  payload.write_bytes(input.span());
  const Buffer frame = store::make_checked_frame(payload);
  std::ignore = store::decode_acceptor_reply(frame.span());
  std::ignore = store::decode_acceptor_state(frame.span());
  if (const auto request = store::decode_acceptor_request(frame.span())) {
    CHECK(std::ranges::equal(store::encode_acceptor_request(*request).span(), frame.span()));
  }
}

Buffer make_anchor_request() {
  const Buffer frame = store::encode_acceptor_request({.vote = store::make_founding_vote({1, "name", "host:1"})});
  return Buffer::copy_from(*store::parse_checked_frame(frame.span()));
}

void parse_store_messages(const Buffer& input) {
  std::ignore = store::decode_fragment_request(input);
  std::ignore = store::decode_fragment_list(input);
  std::ignore = store::decode_key_list(input);
  if (const auto list = store::DownList::parse(as_string_view(input.span()))) {
    CHECK(store::DownList::parse(list->serialize()) == *list);
  }
  std::ignore = store::decode_cell_listing(input);
  std::ignore = store::decode_verify_request(input);
  std::array<store::Summary, 2> summaries;
  std::ignore = store::add_summaries(input, 2, summaries);
  std::ignore = maintenance::decode_audit_record(as_string_view(input.span()));
  if (const auto entry = store_server::decode_index_entry(input.span())) {
    CHECK(std::ranges::equal(store_server::encode_index_entry(*entry), input.span()));
  }
  std::ignore = store::decode_integer_list<uint16_t>(input);
  if (const auto filter = store::SweepFilter::decode(input)) filter->is_garbage(kChunkRef.key);
}

void parse_json_messages(const Buffer& input) {
  std::ignore = store::decode_json_message<store::RepairRequest>(input);
  std::ignore = store::decode_json_message<store::GroupRange>(input);
  std::ignore = store::decode_json_message<store::SummaryRequest>(input);
  std::ignore = store::decode_json_message<store::CellListRequest>(input);
  std::ignore = store::parse_node_faults({input});
  const etcd::KeyValue record{"key", std::string(as_string_view(input.span())), 1, 1};
  std::ignore = metadata::decode_commit(record);
  std::ignore = metadata::decode_base_pin(record);
  std::ignore = metadata::decode_entry(record);
  std::ignore = metadata::decode_host(record);
  const std::string key = "sparsefs/key";
  std::ignore = etcd::verify_record_checksum(key, record.value);
  CHECK(etcd::verify_record_checksum(key, etcd::add_record_checksum(key, record.value)).value() == record.value);
}

// A header, success, and a range with one key.
constexpr std::string_view kEtcdReply = "\x0a\x02\x18\x01\x10\x01\x1a\x07\x0a\x05\x12\x03\x0a\x01k";

Status decode_etcd_response(const net::HttpResponse& response) {
  const auto reply = TRY(etcd::TransactionCodec({}).decode_reply(TRY(etcd::decode_grpc_response("host:1", response))));
  CHECK(reply.result.revision != 0 && reply.result.results.size() == reply.result.counts.size());
  return {};
}

void parse_etcd_reply(const Buffer& input) {
  std::ignore = decode_etcd_response({200, {{"grpc-status", "0"}}, etcd::make_grpc_body(as_string_view(input.span()))});
}

// `input` is all that a member sends on one HTTP/2 connection.
Status parse_grpc_connection(const Buffer& input) {
  auto [client_socket, member_socket] = make_input_socket(input);
  net::Stream stream(std::move(client_socket));
  net::Http2Session session;
  session.start_request(etcd::make_grpc_request("/method", ""), "host:1");
  if (session.advance(stream) != net::IoState::kDone) return make_error(ErrorCode::kUnavailable, "no whole response");
  const net::HttpResponse response = session.take_response();
  CHECK(response.body.front().size() <= input.size());
  if (session.try_prepare_reuse(stream)) {
    // Frames that preceded a request must not become its response.
    session.start_request(etcd::make_grpc_request("/method", ""), "host:1");
    CHECK(session.advance(stream) != net::IoState::kDone);
  }
  return decode_etcd_response(response);
}

// SETTINGS, and then HEADERS with status 200, DATA and trailers on stream 1.
Buffer make_grpc_frames() {
  Buffer frames = concatenate({make_buffer("\0\0\0\4\0\0\0\0\0"sv), make_buffer("\0\0\1\1\4\0\0\0\1\x88"sv),
                               make_buffer("\0\0\x14\0\0\0\0\0\1"sv), etcd::make_grpc_body(kEtcdReply).front(),
                               make_buffer("\0\0\x0f\1\5\0\0\0\1\0\x0bgrpc-status\1"sv), make_buffer("0")});
  CHECK(parse_grpc_connection(frames).has_value());
  return frames;
}

// Each line of `input` is a lock key without the prefix of its file. Two holders alternate.
void parse_lock_keys(const Buffer& input) {
  const CallContext context{Deadline::max()};
  MemoryKeyValueStore etcd;
  const auto put_key = [&](const std::string& key, const std::string& holder_id) {
    CHECK(etcd.execute({.on_success = {etcd::Put{key, holder_id}}}, context).has_value());
  };
  size_t key_count = 0;
  for (const auto line : std::views::split(as_string_view(input.span()), '\n') | std::views::take(8)) {
    put_key(metadata::keys::format_file_locks(1).append(std::string_view(line)), std::to_string(++key_count % 2));
  }
  const auto table = metadata::LockTable::read(etcd, 1, context);
  if (!table) return;
  metadata::InodeId copy_id = 1;
  for (const metadata::LockTable::Entry& entry : table->list_entries()) {
    const metadata::LockTable::Request request{entry.holder_id, entry.range, entry.key};
    CHECK(table->is_blocked(request) == table->find_conflict(entry.holder_id, entry.range).has_value());
    CHECK(table->get_queue_position(request) < key_count);
    table->has_upgrade_deadlock(request);
    CHECK(entry.range.overlaps(entry.range) && metadata::LockRange{entry.range.mode}.covers(entry.range));
    put_key(metadata::format_lock_key(++copy_id, entry.kind, entry.holder_id, 1, entry.range), entry.holder_id);
    const auto copy = metadata::LockTable::read(etcd, copy_id, context).value().list_entries().at(0);
    CHECK(copy.kind == entry.kind && copy.range == entry.range);
  }
}

void parse_peer_messages(const Buffer& input) {
  if (const auto request = cache::decode_lookup_request(input.span())) {
    CHECK(request->range.end() <= request->chunk.length);
    CHECK(cache::decode_lookup_request(cache::encode_lookup_request(*request).span()).value() == *request);
  }
  if (const auto request = cache::decode_block_request(input.span())) {
    CHECK(request->range.end() <= request->chunk.length);
    CHECK(cache::decode_block_request(cache::encode_block_request(*request).span()).value() == *request);
  }
  std::ignore = cache::decode_lookup_response(input.span(), {"host:1", kChunkRef, {0, kChunkRef.length}});
  std::ignore = cache::decode_block_response(input, {kChunkRef, {0, kChunkRef.length}, format::kBlockSize});
}

void parse_config(const Buffer& input) {
  const std::string_view text = as_string_view(input.span());
  std::ignore = parse_byte_size(text);
  std::ignore = parse_duration(text);
  for (const char* key : {"commit", "keep_revisions", "keep_for"}) {
    const auto policy = metadata::assign_policy_values({}, {{key, std::string(text)}});
    CHECK(!policy || metadata::assign_policy_values({}, metadata::format_policy_values(*policy)) == *policy);
  }
  std::ignore = net::parse_address(text);
  auto reader = ConfigReader::parse(text, "fuzz.toml");
  if (!reader) return;
  uint64_t size = 0;
  Duration timeout{};
  reader->read_byte_size("mount.size", size, 0, kGiB);
  reader->read_duration("mount.timeout", timeout, {}, std::chrono::hours(1));
  CHECK(size <= kGiB && timeout <= std::chrono::hours(1) && timeout >= Duration{});
  std::ignore = reader->finish();
}

void parse_http(const Buffer& input, net::MessageKind kind) {
  net::Stream stream(make_input_socket(input).first);
  net::MessageReader reader(kind);
  while (reader.advance_header(stream) == net::IoState::kDone &&
         reader.advance_body(stream, kMiB) == net::IoState::kDone) {
    CHECK(reader.finish_message().size() <= input.size());
  }
}

void parse_member_index(const Buffer& input) {
  const auto read = [&](ByteRange range) -> Result<Buffer> { return input.slice(range.offset, range.length); };
  const auto index = cache::MemberIndex::load(input.size(), read);
  CHECK(index && (index->get_offsets().empty() || index->get_offsets().back() < input.size()));
}

void parse_procfs_files(const Buffer& input) {
  const std::string_view text = as_string_view(input.span());
  std::ignore = procfs::parse_status(text);
  std::ignore = procfs::parse_statistics(text);
  std::ignore = procfs::parse_descriptor_state(text);
  std::ignore = procfs::parse_mounts(text);
  std::ignore = procfs::parse_system_call(text);
  const std::string bytes(text);
  CHECK(vfs::extract_author({"python", bytes, bytes, bytes}).command.size() <= vfs::kMaxAuthorFieldLength);
  if (const auto mapping = procfs::parse_mapping(text)) CHECK(mapping->addresses.offset <= mapping->addresses.end());
}

using EncodedState = std::tuple<std::vector<std::optional<metadata::Inode>>, RangeSet, std::string>;

std::vector<Parser> list_parsers() {
  const format::TreeNode leaf{.extents = {{{0, 5}, kChunkRef, 0}, {{9, 3}, kChunkRef, 7}}};
  const format::TreeNode parent{.children = {{format::summarize_node(leaf), kChunkRef}}};
  const Buffer trailer =
      store::build_trailer(kFragmentId, kChunk.block_hashes(), store::compute_block_checksums(kChunk.data().span()));
  const store::StoredFragment fragment{kFragmentId};
  return {
      {parse_tree_node, {format::encode_node(leaf), format::encode_node(parent)}},
      {parse_fragment_record, {concatenate({kChunk.data(), trailer})}},
      {parse_store_messages,
       {store::encode_fragment_request({kFragmentId, {0, kChunkRef.length}}), make_buffer("3,17;5"),
        store::encode_key_list({&kChunkRef.key, 1}), Buffer::copy_from(store_server::encode_index_entry({kFragmentId})),
        make_buffer(maintenance::encode_audit_record({{1, 2, {3, 4}}, 5})), store::encode_fragment_list({&fragment, 1}),
        store::encode_cell_listing({{fragment}, {1}}), store::encode_verify_request({1, {4, 2}, {kChunkRef}}),
        store::encode_summaries(std::array{store::Summary{1, {2, 3}}}, 2),
        concatenate(store::SweepFilter({9, {3}}, 1).encode({0, 1}))}},
      {parse_anchor_messages, {make_anchor_request()}},
      {parse_json_messages,
       {store::encode_json_message(store::RepairRequest{}), store::encode_json_message(store::NodeFaults{}),
        make_buffer(metadata::encode_commit({2, "id", {{{5, 5, 1, kChunkRef}, 3}}})),
        make_buffer(metadata::encode_base_pin({2, metadata::Head{}}))}},
      {parse_etcd_reply, {make_buffer(kEtcdReply)}},
      {[](const Buffer& input) { std::ignore = parse_grpc_connection(input); }, {make_grpc_frames()}},
      {parse_lock_keys,
       {make_buffer("exclusive/a/1\nwaiter/b/2\nwriter/a/3"),
        make_buffer("shared/a/1:0:9\nshared/b/1:5:20\nupgrader/a/2:5:5\nupgrader/b/2:6:7")}},
      {parse_peer_messages,
       {cache::encode_lookup_request({"host:1", kChunkRef, {0, kChunkRef.length}}),
        cache::encode_block_request({kChunkRef, {0, kChunkRef.length}, format::kBlockSize}),
        cache::encode_lookup_response({1, {{"host:1", kChunkRef.length}}})}},
      // One frame: a checksum record, which accepts any data, with a message of two integers.
      {[](const Buffer& input) { metadata_server::summarize_log_segment(as_string_view(input.span())); },
       {make_buffer(std::string_view("\x0a\0\0\0\0\0\0\0\x08\x04\x10\0\x1a\x04\x08\x01\x10\x02", 18))}},
      {parse_member_index,
       {make_buffer("\x20" + std::string(7, '\0') + R"({"a":{"data_offsets":[0,64]}})" + std::string(67, ' ')),
        make_buffer("PK\3\4PK\1\2" + std::string(90, '\0') + "PK\5\6" + std::string(8, '\0') +
                    std::string("\x2e\0\0\0\4\0\0\0\0\0", 10))}},
      {parse_procfs_files,
       {make_buffer("State:\tS\nNStgid:\t5\t1\nSigPnd:\t0100\npos:\t0\nflags:\t02\nmnt_id:\t9\n"),
        make_buffer("1 (a) S 0 1 1 0 -1 4"), make_buffer("1000-3000 rw-s 00 103:2a 7 /a"),
        make_buffer("5 1 8:1 / /mnt rw\n"), make_buffer("-1 0x10 0x20\n")}},
      {[](const Buffer& input) { std::ignore = decode_struct<EncodedState>(as_string_view(input.span())); },
       {make_buffer(encode_struct(EncodedState{{metadata::Inode(), std::nullopt}, {}, "text"}).value())}},
      {parse_config, {make_buffer("[mount]\r\nsize = 4 mib\ntimeout = \"5m\"\n"), make_buffer("1.5GiB")}},
      {[](const Buffer& input) { parse_http(input, net::MessageKind::kRequest); },
       {make_buffer("PUT /v1/put HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\n\r\nabc")}},
      {[](const Buffer& input) { parse_http(input, net::MessageKind::kResponse); },
       {make_buffer("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\nA: b\r\n\r\n")}},
  };
}

const std::vector<Parser> kParsers = list_parsers();

}  // namespace
}  // namespace sparsefs

// Writes the valid inputs into the corpus directory, which is the last argument.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  using namespace sparsefs;
  const std::filesystem::path corpus = (*arguments)[*argument_count - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  for (size_t index = 0; index < kParsers.size(); ++index) {
    for (const Buffer& input : kParsers[index].valid_inputs) {
      const std::string bytes = static_cast<char>(index) + std::string(as_string_view(input.span()));
      const std::filesystem::path path = corpus / encode_hex(compute_hash({as_byte_span(bytes)}).bytes);
      CHECK(std::filesystem::exists(path) || write_file(path, bytes).has_value());
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sparsefs;
  if (size > 0) kParsers[data[0] % kParsers.size()].parse(Buffer::copy_from({data + 1, size - 1}));
  return 0;
}
