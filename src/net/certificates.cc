#include "net/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/file.h"
#include "base/hash.h"
#include "net/openssl_support.h"

namespace sparsefs::net {
namespace {

constexpr int kAuthorityValidityDays = 20 * 365;
constexpr int kNodeValidityDays = 10 * 365;

using Extensions = std::vector<std::pair<int, std::string>>;

Result<PrivateKey> generate_key() {
  PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  if (!key) return make_error(ErrorCode::kIo, "cannot generate a P-256 key: {}", take_openssl_error());
  return key;
}

// A null `issuer` makes the certificate self-signed.
Result<Certificate> sign_certificate(const std::string& common_name, EVP_PKEY* subject_key, int validity_days,
                                     const Extensions& extensions, X509* issuer, EVP_PKEY* issuer_key) {
  Certificate owner(X509_new());
  X509* certificate = owner.get();
  if (issuer == nullptr) issuer = certificate;
  if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                 as_byte_span(common_name).data(), static_cast<int>(common_name.size()), -1, 0) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "common name '{}' must be 1 to 64 UTF-8 characters: {}", common_name,
                      take_openssl_error());
  }
  const OpenSslPointer<BIGNUM, BN_free> serial(BN_new());
  // notBefore is one day in the past to tolerate clock skew between hosts.
  bool is_valid = X509_set_version(certificate, X509_VERSION_3) == 1 &&
                  BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
                  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
                  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
                  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) != nullptr &&
                  X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
                  X509_set_pubkey(certificate, subject_key) == 1;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    is_valid = is_valid && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  if (!is_valid || X509_sign(certificate, issuer_key, EVP_sha256()) <= 0) {
    return make_error(ErrorCode::kIo, "cannot sign a certificate for '{}': {}", common_name, take_openssl_error());
  }
  return owner;
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-._*").contains(static_cast<char>(character));
  };
  std::string names;
  for (const std::string& host : hosts) {
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(a2i_IPADDRESS(host.c_str()));
    if (!ip_address && (host.empty() || host.size() > 253 || !std::ranges::all_of(host, is_name_character))) {
      return make_error(ErrorCode::kInvalidArgument, "host '{}' is neither a DNS name nor an IP address", host);
    }
    names += std::format("{}{}:{}", names.empty() ? "" : ",", ip_address ? "IP" : "DNS", host);
  }
  return names;
}

Status write_memory_bio(const std::filesystem::path& path, BIO* bio, mode_t mode) {
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio, &data));
  return write_file(path, {data, size}, mode);
}

Status write_identity(const std::filesystem::path& certificate_file, const X509* certificate,
                      const std::filesystem::path& key_file, const EVP_PKEY* key) {
  const BioPointer key_pem(BIO_new(BIO_s_mem()));
  const BioPointer certificate_pem(BIO_new(BIO_s_mem()));
  CHECK(PEM_write_bio_PrivateKey(key_pem.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  CHECK(PEM_write_bio_X509(certificate_pem.get(), certificate) == 1);
  TRY(write_memory_bio(key_file, key_pem.get(), 0600));
  return write_memory_bio(certificate_file, certificate_pem.get(), 0644);
}

// Leaves the mode of an existing directory unchanged.
Status create_directory_if_missing(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::is_directory(path, error) ? Status() : create_private_directory(path);
}

}  // namespace

Status create_certificate_authority(const std::filesystem::path& ca_directory) {
  for (const auto& path : {ca_directory / "ca.pem", ca_directory / "ca.key"}) {
    if (std::error_code error; std::filesystem::exists(path, error)) {
      return make_error(ErrorCode::kExists, "{} already exists; a CA is never replaced", path.string());
    }
  }
  TRY(create_directory_if_missing(ca_directory));
  const PrivateKey key = TRY(generate_key());
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                 {NID_subject_key_identifier, "hash"}};
  // The random suffix distinguishes the old and new CA during a rotation.
  const Certificate certificate = TRY(sign_certificate("sparsefs CA " + generate_random_id(), key.get(),
                                                       kAuthorityValidityDays, extensions, nullptr, key.get()));
  return write_identity(ca_directory / "ca.pem", certificate.get(), ca_directory / "ca.key", key.get());
}

Result<TlsOptions> issue_certificate(const std::filesystem::path& ca_directory, const std::string& common_name,
                                     const std::vector<std::string>& hosts,
                                     const std::filesystem::path& output_directory) {
  const auto authorities = TRY(load_certificates(ca_directory / "ca.pem"));
  const PrivateKey ca_key = TRY(load_private_key(ca_directory / "ca.key"));
  const auto issuer = std::ranges::find_if(authorities, [&](const Certificate& authority) {
    return X509_check_private_key(authority.get(), ca_key.get()) == 1;
  });
  ERR_clear_error();
  if (issuer == authorities.end()) {
    return make_error(ErrorCode::kInvalidArgument, "ca.key matches no certificate of ca.pem in {}",
                      ca_directory.string());
  }

  Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                           {NID_subject_key_identifier, "hash"},
                           {NID_authority_key_identifier, "keyid"}};
  const std::string alternative_names = TRY(format_alternative_names(hosts));
  if (!hosts.empty()) extensions.emplace_back(NID_subject_alt_name, alternative_names);
  const PrivateKey key = TRY(generate_key());
  const Certificate certificate =
      TRY(sign_certificate(common_name, key.get(), kNodeValidityDays, extensions, issuer->get(), ca_key.get()));

  TlsOptions options{output_directory / "ca.pem", output_directory / "node.pem", output_directory / "node.key"};
  const std::string ca_pem = TRY(read_file(ca_directory / "ca.pem"));
  TRY(create_directory_if_missing(output_directory));
  TRY(write_file(options.ca_file, ca_pem, 0644));
  TRY(write_identity(options.certificate_file, certificate.get(), options.key_file, key.get()));
  return options;
}

}  // namespace sparsefs::net
