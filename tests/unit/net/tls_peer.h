#pragma once

#include <sys/socket.h>

#include "net/stream.h"

namespace sparsefs::net {

// Connects a Stream in `role` to a session whose records OpenSSL protects. The caller carries the bytes between them.
class TlsPeer {
 protected:
  TlsPeer(const TlsContext& client_context, const TlsContext& server_context, TlsRole role, const char* suite) {
    std::array<int, 2> descriptors{};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    stream_ = std::make_unique<Stream>(File(descriptors[0]));
    peer_socket_ = File(descriptors[1]);
    const bool is_client = role == TlsRole::kClient;
    peer_.reset(SSL_new(is_client ? server_context.get() : client_context.get()));
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    CHECK(SSL_set_ciphersuites(peer_.get(), suite) == 1);
    if (is_client) {
      CHECK(stream_->start_client_tls(client_context.get(), "127.0.0.1"));
      SSL_set_accept_state(peer_.get());
      SSL_set_num_tickets(peer_.get(), 2);  // etcd sends tickets too.
    } else {
      stream_->start_server_tls(server_context.get());
      SSL_set_connect_state(peer_.get());
    }
  }

  void finish_handshake() {
    for (int round = 0; round < 4; ++round) {
      CHECK(stream_->advance_handshake());
      deliver_to_peer();
      SSL_do_handshake(peer_.get());
      deliver_to_stream(take_peer_output());
    }
    CHECK(stream_->advance_handshake() == IoState::kDone && SSL_is_init_finished(peer_.get()) == 1);
  }

  void deliver_to_peer() {
    std::array<char, 4096> bytes{};
    for (ssize_t count = 0; (count = recv(peer_socket_.descriptor(), bytes.data(), bytes.size(), 0)) > 0;) {
      BIO_write(SSL_get_rbio(peer_.get()), bytes.data(), count);
    }
  }

  void deliver_to_stream(std::string_view bytes) {
    CHECK(send(peer_socket_.descriptor(), bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  }

  std::string take_peer_output() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer_.get())), '\0');
    BIO_read(SSL_get_wbio(peer_.get()), bytes.data(), bytes.size());
    return bytes;
  }

  std::string encrypt_text(std::string_view text) {
    CHECK(SSL_write(peer_.get(), text.data(), text.size()) == std::ssize(text));
    return take_peer_output();
  }

  std::unique_ptr<Stream> stream_;
  File peer_socket_;
  OpenSslPointer<SSL, SSL_free> peer_;
};

}  // namespace sparsefs::net
