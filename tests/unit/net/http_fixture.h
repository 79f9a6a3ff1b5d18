#pragma once

#include <gtest/gtest.h>

#include <random>

#include "base/hash.h"
#include "net/certificates.h"
#include "net/http_client.h"
#include "net/http_server.h"

namespace sparsefs::net {

inline CallContext make_test_context() { return {make_deadline(std::chrono::seconds(60))}; }

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

inline Buffer make_random_buffer(size_t size) {
  Buffer buffer = Buffer::allocate(size);
  std::minstd_rand generator(size);
  for (uint8_t& byte : buffer.span()) byte = static_cast<uint8_t>(generator() >> 8);
  return buffer;
}

inline std::string_view get_body_text(const HttpResponse& response) {
  return as_string_view(response.body.at(0).span());
}

inline void echo_request(std::unique_ptr<PendingRequest> pending) {
  pending->accept([](HttpRequest request, HttpResponder respond) {
    request.headers["x-request"] = request.method + " " + request.target;
    respond({200, std::move(request.headers), std::move(request.body)});
  });
}

// Provides a CA, a certificate for the loopback address and a client that uses it.
class HttpFixture : public testing::Test {
 protected:
  ~HttpFixture() override { std::filesystem::remove_all(directory_); }

  // Creates the CA `ca_name` if it does not exist.
  TlsOptions issue_identity(const std::string& ca_name,
                            const std::vector<std::string>& hosts = {"127.0.0.1", "localhost"}) {
    if (!std::filesystem::exists(directory_ / ca_name)) get_value(create_certificate_authority(directory_ / ca_name));
    return get_value(issue_certificate(directory_ / ca_name, "node", hosts, directory_ / generate_random_id()));
  }

  void start_server(HttpDispatcher dispatcher) {
    server_ = get_value(HttpServer::start(options_, std::move(dispatcher)));
    address_ = std::format("127.0.0.1:{}", server_->get_port());
  }

  Result<HttpResponse> send_request(HttpRequest request = {"GET", "/"}) {
    return client_->send(address_, std::move(request), make_test_context());
  }

  const std::filesystem::path directory_ = std::filesystem::temp_directory_path() / ("net-" + generate_random_id());
  const TlsOptions tls_ = issue_identity("ca");
  HttpServerOptions options_{.listen_address = "127.0.0.1:0", .tls = tls_};
  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<HttpClient> client_ = get_value(HttpClient::create(tls_));
  std::string address_;
};

}  // namespace sparsefs::net
