// The least work of a store node, for pipeline_fs: it decrypts, checksums and acknowledges fragments, and stores none.
// Usage: pipeline_sink, with a listening socket as the standard input.
#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "fragment_channel.h"

namespace sparsefs::roofline {
namespace {

void receive_fragments(File socket) {
  FragmentChannel channel(std::move(socket), FragmentChannel::Direction::kReceive);
  const Buffer fragment = Buffer::allocate(FragmentChannel::kMaxFragmentSize);
  while (channel.receive_fragment(fragment.span())) {
  }
}

}  // namespace
}  // namespace sparsefs::roofline

int main() {
  for (int socket = 0; (socket = accept(STDIN_FILENO, nullptr, nullptr)) >= 0;) {
    std::thread(sparsefs::roofline::receive_fragments, sparsefs::File(socket)).detach();
  }
  std::perror("pipeline_sink: accept on the standard input");
  return 1;
}
