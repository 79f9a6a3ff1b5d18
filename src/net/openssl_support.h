#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace sparsefs::net {

template <typename T, auto Free>
struct OpenSslDeleter {
  void operator()(T* pointer) const { Free(pointer); }
};
template <typename T, auto Free>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<T, Free>>;

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using PrivateKey = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using TlsContext = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

// Returns the reason for the oldest error in this thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();

// Returns every certificate of a PEM file, and fails if there is none.
Result<std::vector<Certificate>> load_certificates(const std::filesystem::path& path);
Result<PrivateKey> load_private_key(const std::filesystem::path& path);

}  // namespace sparsefs::net
