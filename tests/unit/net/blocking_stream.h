#pragma once

#include <poll.h>

#include "net/http_fixture.h"
#include "net/stream.h"

namespace sparsefs::net {

inline void wait_for_socket(const File& socket, IoState need) {
  pollfd entry{socket.descriptor(), static_cast<short>(need == IoState::kNeedsRead ? POLLIN : POLLOUT)};
  if (poll(&entry, 1, 60'000) != 1) throw std::runtime_error("the socket was not ready within 60 s");
}

inline File connect_socket(const std::string& address) {
  File socket = get_value(start_connect(get_value(resolve_address(get_value(parse_address(address)))).front()));
  wait_for_socket(socket, IoState::kNeedsWrite);
  get_value(check_connected(socket));
  return socket;
}

// Exchanges literal bytes, for input that HttpClient and HttpServer never produce.
class BlockingStream : public Stream {
 public:
  using Stream::Stream;

  void finish_handshake() {
    for (IoState need; (need = get_value(advance_handshake())) != IoState::kDone;) wait_for_socket(get_socket(), need);
  }

  void send_text(std::string_view text) {
    while (!text.empty()) {
      const size_t count = get_value(write(as_byte_span(text)));
      if (count == 0) wait_for_socket(get_socket(), IoState::kNeedsWrite);
      text.remove_prefix(count);
    }
    while (get_value(flush()) != IoState::kDone) wait_for_socket(get_socket(), IoState::kNeedsWrite);
  }

  // Reads until the text ends with a non-empty `suffix`, or until the connection closes.
  std::string receive_text(std::string_view suffix = "") {
    std::string text;
    for (std::array<uint8_t, 16384> bytes{}; suffix.empty() || !text.ends_with(suffix);) {
      const Result<size_t> count = read(bytes);
      if (!count) break;
      if (*count == 0) wait_for_socket(get_socket(), IoState::kNeedsRead);
      text += as_string_view({bytes.data(), *count});
    }
    return text;
  }
};

}  // namespace sparsefs::net
