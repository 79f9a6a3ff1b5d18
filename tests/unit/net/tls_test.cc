#include <openssl/pem.h>

#include "net/blocking_stream.h"
#include "net/tls_context.h"

namespace sparsefs::net {
namespace {

void fail_on_request(std::unique_ptr<PendingRequest>) { ADD_FAILURE() << "an unauthenticated request was dispatched"; }

class TlsTest : public HttpFixture {
 protected:
  void replace_client(const TlsOptions& options) { client_ = get_value(HttpClient::create(options)); }

  static void expect_load_error(const TlsOptions& options, std::string_view expected_text) {
    const auto result = HttpClient::create(options);
    ASSERT_FALSE(result) << expected_text;
    EXPECT_TRUE(result.error().message.contains(expected_text)) << result.error().message;
  }

  TlsOptions issue_expired_identity() {
    TlsOptions options = issue_identity("ca");
    const auto chain = get_value(load_certificates(options.certificate_file));
    X509_gmtime_adj(X509_getm_notAfter(chain[0].get()), -3600);
    X509_sign(chain[0].get(), get_value(load_private_key(directory_ / "ca/ca.key")).get(), EVP_sha256());
    const BioPointer output(BIO_new_file(options.certificate_file.c_str(), "w"));
    PEM_write_bio_X509(output.get(), chain[0].get());
    return options;
  }
};

TEST_F(TlsTest, ClientWithoutCertificateReceivesNothing) {
  start_server(fail_on_request);
  BlockingStream stream(connect_socket(address_));
  get_value(stream.start_client_tls(TlsContext(SSL_CTX_new(TLS_client_method())).get(), "127.0.0.1"));
  stream.finish_handshake();
  stream.send_text("GET / HTTP/1.1\r\n\r\n");
  EXPECT_EQ(stream.receive_text(), "");
}

TEST_F(TlsTest, PlaintextClientReceivesNoResponse) {
  start_server(fail_on_request);
  BlockingStream stream(connect_socket(address_));
  stream.send_text("GET / HTTP/1.1\r\n\r\n");
  EXPECT_FALSE(stream.receive_text().contains("HTTP"));
}

TEST_F(TlsTest, ServerRejectsClientFromAnotherCa) {
  start_server(fail_on_request);
  TlsOptions other = issue_identity("other-ca");
  other.ca_file = tls_.ca_file;
  replace_client(other);
  EXPECT_TRUE(has_error_code(send_request(), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(
      has_error_code(send_request({"PUT", "/", {}, {make_random_buffer(8 * kMiB)}}), ErrorCode::kPermissionDenied));
}

TEST_F(TlsTest, ClientRejectsServerFromAnotherCa) {
  options_.tls = issue_identity("other-ca");
  options_.tls->ca_file = tls_.ca_file;
  start_server(fail_on_request);
  EXPECT_TRUE(has_error_code(send_request(), ErrorCode::kPermissionDenied));
}

TEST_F(TlsTest, ClientRejectsServerWithAnotherName) {
  options_.tls = issue_identity("ca", {"127.0.0.2", "other.invalid"});
  start_server(fail_on_request);
  EXPECT_TRUE(has_error_code(send_request(), ErrorCode::kPermissionDenied));
  address_ = std::format("localhost:{}", server_->get_port());
  EXPECT_TRUE(has_error_code(send_request(), ErrorCode::kPermissionDenied));
}

TEST_F(TlsTest, ServerRejectsTls12) {
  start_server(fail_on_request);
  const TlsContext context = get_value(create_tls_context(tls_, TlsRole::kClient));
  SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  BlockingStream stream(connect_socket(address_));
  get_value(stream.start_client_tls(context.get(), "127.0.0.1"));
  EXPECT_THROW(stream.finish_handshake(), std::runtime_error);
}

TEST_F(TlsTest, CaFileWithTwoCasTrustsBoth) {
  TlsOptions rotated = issue_identity("new-ca");
  get_value(write_file(rotated.ca_file, get_value(read_file(tls_.ca_file)) + get_value(read_file(rotated.ca_file))));
  options_.tls->ca_file = rotated.ca_file;
  start_server(echo_request);
  EXPECT_EQ(get_value(send_request()).status, 200);
  replace_client(rotated);
  EXPECT_EQ(get_value(send_request()).status, 200);
}

TEST_F(TlsTest, LoadErrorsNameTheKeyAndCause) {
  const auto& [ca_file, certificate_file, key_file] = tls_;
  expect_load_error({}, "tls.ca_file is required");
  expect_load_error({ca_file, directory_ / "missing.pem", key_file}, "missing.pem");
  expect_load_error({ca_file, certificate_file, directory_}, "tls.key_file");
  expect_load_error({key_file, certificate_file, key_file}, "is not a PEM certificate file");
  expect_load_error({ca_file, certificate_file, ca_file}, "is not an unencrypted PEM private key");
  expect_load_error({ca_file, certificate_file, issue_identity("ca").key_file}, "does not match");
  const TlsOptions expired = issue_expired_identity();
  expect_load_error(expired, "expired at");
  expect_load_error({expired.certificate_file, certificate_file, key_file}, "expired at");
}

TEST_F(TlsTest, KeysArePrivateAndCaIsNeverReplaced) {
  using std::filesystem::perms;
  for (const auto& path : {tls_.key_file, directory_ / "ca/ca.key"}) {
    EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write) << path;
  }
  EXPECT_TRUE(has_error_code(create_certificate_authority(directory_ / "ca"), ErrorCode::kExists));
}

TEST_F(TlsTest, IssueRefusesInvalidNames) {
  const auto output_directory = directory_ / "output";
  for (const char* host : {"", "a,DNS:b", "host:80", "a b"}) {
    EXPECT_TRUE(has_error_code(issue_certificate(directory_ / "ca", "node", {host}, output_directory),
                               ErrorCode::kInvalidArgument))
        << host;
  }
  EXPECT_FALSE(issue_certificate(directory_ / "ca", std::string(65, 'a'), {}, output_directory));
  EXPECT_FALSE(std::filesystem::exists(output_directory));
  EXPECT_TRUE(issue_certificate(directory_ / "ca", "node", {"::1"}, output_directory));
}

}  // namespace
}  // namespace sparsefs::net
