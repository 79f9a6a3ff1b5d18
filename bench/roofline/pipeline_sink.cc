// The least work of a store node, for pipeline_fs: it decrypts, checksums and acknowledges fragments, and stores none.
// Usage: pipeline_sink [--drop], with a listening socket as the standard input. With --drop it only acknowledges them,
// which leaves the cores to the sender, as nodes on other machines do.
#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "fragment_channel.h"

namespace sparsefs::roofline {
namespace {

void receive_fragments(File socket, bool drops_bytes) {
  FragmentChannel channel(std::move(socket), FragmentChannel::Direction::kReceive);
  const Buffer fragment = Buffer::allocate(FragmentChannel::kMaxFragmentSize);
  while (drops_bytes ? channel.drop_fragment() : channel.receive_fragment(fragment.span())) {
  }
}

}  // namespace
}  // namespace sparsefs::roofline

int main(int argc, char** argv) {
  const bool drops_bytes = argc > 1 && std::string_view(argv[1]) == "--drop";
  for (int socket = 0; (socket = accept(STDIN_FILENO, nullptr, nullptr)) >= 0;) {
    std::thread(sparsefs::roofline::receive_fragments, sparsefs::File(socket), drops_bytes).detach();
  }
  std::perror("pipeline_sink: accept on the standard input");
  return 1;
}
