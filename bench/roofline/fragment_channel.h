#pragma once

#include <openssl/evp.h>

#include <array>

#include "base/file.h"
#include "net/openssl_support.h"

namespace sparsefs::roofline {

// One end of a blocking TCP connection that carries fragments in one direction and acknowledgements in the other. It
// does the work of a TLS 1.3 record layer with no copy, but under a fixed key, so it protects nothing. For one thread.
class FragmentChannel {
 public:
  static constexpr size_t kRecordSize = 16 * kKiB;
  static constexpr size_t kMaxFragmentSize = kMiB;

  enum class Direction { kSend, kReceive };

  FragmentChannel(File socket, Direction direction);

  // The size of `fragment` is a multiple of kRecordSize.
  Status send_fragment(ByteSpan fragment);
  Status wait_for_acknowledgement();
  // Decrypts one fragment into `output`, computes its CRC-32C and acknowledges it.
  Status receive_fragment(MutableByteSpan output);
  // Acknowledges one fragment, which the kernel drops without a copy.
  Status drop_fragment();

 private:
  static constexpr size_t kHeaderSize = 5;
  static constexpr size_t kTagSize = 16;
  static constexpr size_t kWireRecordSize = kHeaderSize + kRecordSize + kTagSize;
  static constexpr size_t kRecordsPerBatch = 16;  // For one system call.

  // The channels of a thread share it, so that it stays in the cache.
  static uint8_t* get_batch_buffer();
  void begin_record(const uint8_t* header);
  void encrypt_record(const uint8_t* input, uint8_t* record);
  Status decrypt_record(uint8_t* record, uint8_t* output);
  Status send_bytes(const void* bytes, size_t size, int flags = 0);
  Status receive_bytes(void* output, size_t size);

  File socket_;
  net::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher_{EVP_CIPHER_CTX_new()};
  std::array<uint64_t, 2> nonce_{};
};

}  // namespace sparsefs::roofline
