// A libFuzzer target for the TLS records of net::Stream. An input is a list of records that an authenticated peer
// sends, each with its content type, padding and damage in transit, and with the sizes in which it arrives and is read.

#include <cstring>

#include "base/hash.h"
#include "net/certificates.h"
#include "net/tls_peer.h"

namespace sparsefs::net {
namespace {

enum class Damage : uint8_t { kNone, kFlippedBit, kOmission, kRepetition };  // Any other value is kNone.

struct RecordParameters {
  uint8_t content_type;
  Damage damage;
  uint16_t content_size;
  uint16_t padding_size;
  uint16_t damage_position;
  uint16_t delivery_size;
  uint16_t read_size;
};

struct Contexts {
  TlsContext client;
  TlsContext server;
};

Contexts create_contexts() {
  const std::filesystem::path directory = std::filesystem::temp_directory_path() / ("tls-" + generate_random_id());
  CHECK(create_certificate_authority(directory / "ca"));
  const TlsOptions options = issue_certificate(directory / "ca", "node", {"127.0.0.1"}, directory / "node").value();
  Contexts contexts{create_tls_context(options, TlsRole::kClient).value(),
                    create_tls_context(options, TlsRole::kServer).value()};
  std::filesystem::remove_all(directory);
  return contexts;
}

// Checks that the stream returns exactly the application data that precedes the first invalid record.
class RecordChecker : TlsPeer {
 public:
  RecordChecker(const Contexts& contexts, TlsRole role, const char* suite)
      : TlsPeer(contexts.client, contexts.server, role, suite) {
    TrafficSecrets secrets;
    SSL_set_app_data(peer_.get(), &secrets);
    SSL_set_num_tickets(peer_.get(), 0);
    finish_handshake();
    SSL_set_app_data(peer_.get(), nullptr);
    encryptor_.emplace(SSL_get_current_cipher(peer_.get()), secrets.sending, RecordCipher::Direction::kEncrypt);
  }

  void check_record(const RecordParameters& parameters) {
    std::string content(parameters.content_size % RecordCipher::kMaxContentSize, '\0');
    for (char& byte : content) byte = static_cast<char>(++byte_count_ % 251);
    const uint8_t type = std::max<uint8_t>(1, parameters.content_type % 24);
    std::string bytes = encrypt_record(content, type, parameters.padding_size);
    if (parameters.damage == Damage::kOmission) {
      is_valid_ = false;
      return;
    }
    if (parameters.damage == Damage::kFlippedBit) {
      bytes[parameters.damage_position / 8 % bytes.size()] ^= static_cast<char>(1 << parameters.damage_position % 8);
      is_valid_ = false;
    }
    is_valid_ &= type == SSL3_RT_APPLICATION_DATA || type == SSL3_RT_HANDSHAKE;
    if (is_valid_ && type == SSL3_RT_APPLICATION_DATA) expected_text_ += content;
    if (parameters.damage == Damage::kRepetition) {
      bytes += bytes;
      is_valid_ = false;
    }
    undelivered_bytes_ += bytes;
    deliver_and_read(parameters.delivery_size, 1 + parameters.read_size);
  }

  void check_end() {
    while (!undelivered_bytes_.empty()) deliver_and_read(UINT16_MAX, UINT16_MAX);
    CHECK(received_text_ == expected_text_);
    CHECK(!is_valid_ || (!has_failed_ && stream_->is_reusable()));
  }

 private:
  std::string encrypt_record(std::string content, uint8_t type, size_t padding_size) {
    padding_size %= RecordCipher::kMaxContentSize - content.size();
    if (padding_size > 0) content.append(1, static_cast<char>(std::exchange(type, 0))).append(padding_size - 1, '\0');
    std::vector<uint8_t> record(content.size() + RecordCipher::kOverheadSize);
    encryptor_->encrypt_record(as_byte_span(content), record, type);
    return std::string(as_string_view(record));
  }

  void deliver_and_read(size_t delivery_size, size_t read_size) {
    if (!has_failed_) deliver_to_stream(std::string_view(undelivered_bytes_).substr(0, delivery_size));
    undelivered_bytes_.erase(0, delivery_size);
    std::vector<uint8_t> output(read_size);
    while (true) {
      const Result<size_t> count = stream_->read(output);
      CHECK(!has_failed_ || !count);
      has_failed_ = !count;
      if (has_failed_ || (*count == 0 && !has_unread_input(stream_->get_socket()))) return;
      received_text_ += as_string_view({output.data(), *count});
    }
  }

  std::optional<RecordCipher> encryptor_;
  uint64_t byte_count_ = 0;
  std::string undelivered_bytes_;
  std::string expected_text_;
  std::string received_text_;
  bool is_valid_ = true;
  bool has_failed_ = false;
};

}  // namespace
}  // namespace sparsefs::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sparsefs::net;
  static const Contexts kContexts = create_contexts();
  if (size == 0) return 0;
  RecordChecker checker(kContexts, (data[0] & 1) != 0 ? TlsRole::kClient : TlsRole::kServer,
                        (data[0] & 2) != 0 ? "TLS_AES_128_GCM_SHA256" : "TLS_AES_256_GCM_SHA384");
  for (size_t offset = 1; offset + sizeof(RecordParameters) <= size; offset += sizeof(RecordParameters)) {
    RecordParameters parameters{};
    std::memcpy(&parameters, data + offset, sizeof parameters);
    checker.check_record(parameters);
  }
  checker.check_end();
  return 0;
}
