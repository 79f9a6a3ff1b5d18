#include "fragment_channel.h"

#include <fcntl.h>

#include "base/checksum.h"
#include "net/socket.h"

namespace sparsefs::roofline {

FragmentChannel::FragmentChannel(File socket, Direction direction) : socket_(std::move(socket)) {
  CHECK(fcntl(socket_.descriptor(), F_SETFL, 0) == 0);
  constexpr std::array<uint8_t, 16> kKey{};
  CHECK(EVP_CipherInit_ex(cipher_.get(), EVP_aes_128_gcm(), nullptr, kKey.data(), nullptr,
                          direction == Direction::kSend) == 1);
}

Status FragmentChannel::send_fragment(ByteSpan fragment) {
  uint8_t* batch = get_batch_buffer();
  const size_t record_count = fragment.size() / kRecordSize;
  TRY(send_bytes(&record_count, sizeof record_count, MSG_MORE));
  for (size_t first = 0; first < record_count; first += kRecordsPerBatch) {
    const size_t count = std::min(kRecordsPerBatch, record_count - first);
    for (size_t index = 0; index < count; ++index) {
      encrypt_record(&fragment[(first + index) * kRecordSize], batch + index * kWireRecordSize);
    }
    TRY(send_bytes(batch, count * kWireRecordSize));
  }
  return {};
}

Status FragmentChannel::wait_for_acknowledgement() {
  uint32_t checksum = 0;
  return receive_bytes(&checksum, sizeof checksum);
}

Status FragmentChannel::receive_fragment(MutableByteSpan output) {
  uint8_t* batch = get_batch_buffer();
  size_t record_count = 0;
  TRY(receive_bytes(&record_count, sizeof record_count));
  if (record_count > output.size() / kRecordSize) {
    return make_error(ErrorCode::kTooLarge, "{} records exceed {} bytes", record_count, output.size());
  }
  uint32_t checksum = 0;
  for (size_t first = 0; first < record_count; first += kRecordsPerBatch) {
    const size_t count = std::min(kRecordsPerBatch, record_count - first);
    TRY(receive_bytes(batch, count * kWireRecordSize));
    for (size_t index = 0; index < count; ++index) {
      TRY(decrypt_record(batch + index * kWireRecordSize, &output[(first + index) * kRecordSize]));
    }
    checksum = compute_crc32c(output.subspan(first * kRecordSize, count * kRecordSize), checksum);
  }
  return send_bytes(&checksum, sizeof checksum);
}

Status FragmentChannel::drop_fragment() {
  size_t record_count = 0;
  TRY(receive_bytes(&record_count, sizeof record_count));
  const size_t size = record_count * kWireRecordSize;
  if (size > 0 && std::cmp_not_equal(recv(socket_.descriptor(), nullptr, size, MSG_WAITALL | MSG_TRUNC), size)) {
    return net::make_socket_error("recv");
  }
  const uint32_t checksum = 0;
  return send_bytes(&checksum, sizeof checksum);
}

uint8_t* FragmentChannel::get_batch_buffer() {
  thread_local const Buffer batch = Buffer::allocate(kRecordsPerBatch * kWireRecordSize);
  return batch.data();
}

void FragmentChannel::begin_record(const uint8_t* header) {
  int length = 0;
  ++nonce_[0];
  EVP_CipherInit_ex(cipher_.get(), nullptr, nullptr, nullptr, reinterpret_cast<const uint8_t*>(nonce_.data()), -1);
  EVP_CipherUpdate(cipher_.get(), nullptr, &length, header, kHeaderSize);
}

void FragmentChannel::encrypt_record(const uint8_t* input, uint8_t* record) {
  int length = 0;
  uint8_t* tag = record + kHeaderSize + kRecordSize;
  std::fill_n(record, kHeaderSize, 0);
  begin_record(record);
  EVP_CipherUpdate(cipher_.get(), record + kHeaderSize, &length, input, kRecordSize);
  CHECK(EVP_CipherFinal_ex(cipher_.get(), tag, &length) == 1);
  EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag);
}

Status FragmentChannel::decrypt_record(uint8_t* record, uint8_t* output) {
  int length = 0;
  uint8_t* tag = record + kHeaderSize + kRecordSize;
  begin_record(record);
  EVP_CipherUpdate(cipher_.get(), output, &length, record + kHeaderSize, kRecordSize);
  EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag);
  if (EVP_CipherFinal_ex(cipher_.get(), tag, &length) == 1) return {};
  return make_error(ErrorCode::kCorrupt, "record {} has a wrong tag", nonce_[0]);
}

Status FragmentChannel::send_bytes(const void* bytes, size_t size, int flags) {
  if (std::cmp_equal(send(socket_.descriptor(), bytes, size, flags | MSG_NOSIGNAL), size)) return {};
  return net::make_socket_error("send");
}

Status FragmentChannel::receive_bytes(void* output, size_t size) {
  if (std::cmp_equal(recv(socket_.descriptor(), output, size, MSG_WAITALL), size)) return {};
  return net::make_socket_error("recv");
}

}  // namespace sparsefs::roofline
