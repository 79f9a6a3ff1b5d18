#include "net/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "net/http_fixture.h"

namespace sparsefs::net {
namespace {

std::string get_congestion_control(const File& socket) {
  std::array<char, 17> name{};
  socklen_t length = name.size() - 1;
  EXPECT_EQ(getsockopt(socket.descriptor(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &length), 0);
  return name.data();
}

TEST(SocketTest, LoopbackSocketsDoNotPace) {
  const File listener = get_value(open_listener("127.0.0.2:0"));
  const auto addresses = get_value(resolve_address({"127.0.0.2", get_value(get_local_port(listener))}));
  EXPECT_EQ(get_congestion_control(listener), "reno");
  EXPECT_EQ(get_congestion_control(get_value(start_connect(addresses.front()))), "reno");
}

}  // namespace
}  // namespace sparsefs::net
