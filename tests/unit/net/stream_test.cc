#include "net/http_fixture.h"
#include "net/tls_peer.h"

namespace sparsefs::net {
namespace {

class StreamTest : public HttpFixture,
                   public TlsPeer,
                   public testing::WithParamInterface<std::tuple<TlsRole, const char*>> {
 protected:
  StreamTest()
      : TlsPeer(get_value(create_tls_context(tls_, TlsRole::kClient)),
                get_value(create_tls_context(tls_, TlsRole::kServer)), std::get<0>(GetParam()),
                std::get<1>(GetParam())) {}

  // Appends to `received_text_` until the stream would block.
  Status read_available_text(size_t read_size = 64 * kKiB) {
    std::vector<uint8_t> bytes(read_size);
    while (const size_t count = TRY(stream_->read(bytes))) received_text_ += as_string_view({bytes.data(), count});
    return {};
  }

  void expect_failure_after(std::string_view expected_text) {
    for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(read_available_text());
    EXPECT_EQ(received_text_, expected_text);
    EXPECT_FALSE(stream_->is_reusable());
  }

  // Over 256 records, so that the sequence number has a carry.
  const std::string text_{as_string_view(make_random_buffer(5 * kMiB).span())};
  std::string received_text_;
};

constexpr std::array<size_t, 9> kPartSizes{1, 4, 17, 4096, 16383, 16384, 16385, 16406, 70000};

TEST_P(StreamTest, OpenSslDecryptsEveryWrite) {
  finish_handshake();
  std::minstd_rand generator(1);
  for (std::string_view remainder = text_; !remainder.empty();) {
    const std::string_view part = remainder.substr(0, kPartSizes[generator() % kPartSizes.size()]);
    const size_t count = get_value(stream_->write(as_byte_span(part)));
    if (count == 0) deliver_to_peer();
    remainder.remove_prefix(count);
  }
  while (get_value(stream_->flush()) != IoState::kDone) deliver_to_peer();
  deliver_to_peer();
  std::array<char, 4096> bytes{};
  for (int count = 0; (count = SSL_read(peer_.get(), bytes.data(), bytes.size())) > 0;) {
    received_text_.append(bytes.data(), count);
  }
  EXPECT_TRUE(received_text_ == text_);
}

TEST_P(StreamTest, ReadsPaddedRecordsThatArriveInAnyParts) {
  SSL_set_block_padding(peer_.get(), 512);
  finish_handshake();
  std::minstd_rand generator(1);
  const auto draw_size = [&] { return kPartSizes[generator() % kPartSizes.size()]; };
  std::string records;
  for (size_t offset = 0, size = 0; offset < text_.size(); offset += size) {
    records += encrypt_text(text_.substr(offset, size = draw_size()));
  }
  for (size_t offset = 0, size = 0; offset < records.size(); offset += size) {
    deliver_to_stream(records.substr(offset, size = draw_size()));
    while (has_unread_input(stream_->get_socket())) get_value(read_available_text(draw_size()));
  }
  EXPECT_TRUE(received_text_ == text_);
  EXPECT_TRUE(stream_->is_reusable());
}

TEST_P(StreamTest, UnreadPartOfARecordPreventsReuse) {
  finish_handshake();
  deliver_to_stream(encrypt_text("ab"));
  std::array<uint8_t, 1> byte{};
  for (const bool is_last_byte : {false, true}) {
    EXPECT_EQ(get_value(stream_->read(byte)), 1U);
    EXPECT_EQ(stream_->is_reusable(), is_last_byte);
  }
}

TEST_P(StreamTest, CorruptRecordEndsTheInput) {
  finish_handshake();
  deliver_to_stream(encrypt_text("first"));
  std::string record = encrypt_text("second");
  record[RecordCipher::kHeaderSize] ^= 1;
  deliver_to_stream(record);
  deliver_to_stream(encrypt_text("third"));
  expect_failure_after("first");
}

TEST_P(StreamTest, RepeatedRecordEndsTheInput) {
  finish_handshake();
  const std::string record = encrypt_text("first");
  deliver_to_stream(record + record);
  expect_failure_after("first");
}

TEST_P(StreamTest, CloseNotifyIsAnOrderlyEnd) {
  finish_handshake();
  deliver_to_stream(encrypt_text("first"));
  SSL_shutdown(peer_.get());
  deliver_to_stream(take_peer_output());
  expect_failure_after("first");
  EXPECT_TRUE(stream_->is_at_end());
}

TEST_P(StreamTest, ClosedSocketIsNoOrderlyEnd) {
  finish_handshake();
  deliver_to_stream(encrypt_text("first"));
  peer_socket_ = File();
  expect_failure_after("first");
  EXPECT_FALSE(stream_->is_at_end());
}

INSTANTIATE_TEST_SUITE_P(RolesAndSuites, StreamTest,
                         testing::Combine(testing::Values(TlsRole::kClient, TlsRole::kServer),
                                          testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384")),
                         [](const auto& info) {
                           return std::format("{}_{}",
                                              std::get<0>(info.param) == TlsRole::kClient ? "Client" : "Server",
                                              std::get<1>(info.param));
                         });

TEST(RecordCipherTest, RefusesInvalidHeaders) {
  const auto parse_header = [](uint8_t type, uint16_t length) {
    return RecordCipher::parse_record_size(
        std::array<uint8_t, 5>{type, 3, 3, static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)});
  };
  EXPECT_EQ(get_value(parse_header(SSL3_RT_APPLICATION_DATA, 17)), 22U);
  EXPECT_EQ(get_value(parse_header(SSL3_RT_APPLICATION_DATA, 16401)), 16406U);
  EXPECT_FALSE(parse_header(SSL3_RT_APPLICATION_DATA, 16));
  EXPECT_FALSE(parse_header(SSL3_RT_APPLICATION_DATA, 16402));
  EXPECT_FALSE(parse_header(SSL3_RT_ALERT, 19));
}

using Tls12StreamTest = StreamTest;

TEST_P(Tls12StreamTest, ExchangesBytes) {
  SSL_set_min_proto_version(peer_.get(), TLS1_2_VERSION);
  SSL_set_max_proto_version(peer_.get(), TLS1_2_VERSION);
  finish_handshake();
  get_value(stream_->write(as_byte_span("request")));
  get_value(stream_->flush());
  deliver_to_peer();
  std::string request(7, '\0');
  SSL_read(peer_.get(), request.data(), request.size());
  EXPECT_EQ(request, "request");
  deliver_to_stream(encrypt_text("response"));
  get_value(read_available_text());
  EXPECT_EQ(received_text_, "response");
}

INSTANTIATE_TEST_SUITE_P(Roles, Tls12StreamTest, testing::Values(std::tuple(TlsRole::kClient, "")),
                         [](const auto&) { return "Client"; });

}  // namespace
}  // namespace sparsefs::net
