#include "net/openssl_support.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/file.h"

namespace sparsefs::net {
namespace {

// Replaces OpenSSL's default callback, which prompts on the terminal.
int refuse_passphrase(char*, int, int, void*) { return -1; }

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

Result<std::vector<Certificate>> load_certificates(const std::filesystem::path& path) {
  const std::string pem = TRY(read_file(path));
  const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  std::vector<Certificate> certificates;
  ERR_clear_error();
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)) {
    certificates.emplace_back(certificate);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  const std::string reason = take_openssl_error();
  if (certificates.empty() || !is_at_end) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a PEM certificate file: {}", path.string(), reason);
  }
  return certificates;
}

Result<PrivateKey> load_private_key(const std::filesystem::path& path) {
  const std::string pem = TRY(read_file(path));
  const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  PrivateKey key(PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_passphrase, nullptr));
  if (!key) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not an unencrypted PEM private key: {}", path.string(),
                      take_openssl_error());
  }
  return key;
}

}  // namespace sparsefs::net
