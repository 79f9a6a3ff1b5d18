#include "net/inherited_listeners.h"

#include <netinet/in.h>

#include <cstring>

#include "base/mutex.h"
#include "base/procfs.h"

namespace sparsefs::net {
namespace {

Mutex mutex;
std::vector<File> inherited_listeners GUARDED_BY(mutex);

int get_socket_option(int descriptor, int option) {
  int value = 0;
  socklen_t length = sizeof value;
  return getsockopt(descriptor, SOL_SOCKET, option, &value, &length) == 0 ? value : 0;
}

}  // namespace

std::vector<int> list_listener_descriptors() {
  std::vector<int> descriptors = procfs::list_descriptors(procfs::kSelf).value_or(std::vector<int>{});
  std::erase_if(descriptors, [](int descriptor) {
    return get_socket_option(descriptor, SO_ACCEPTCONN) == 0 ||
           get_socket_option(descriptor, SO_PROTOCOL) != IPPROTO_TCP;
  });
  return descriptors;
}

void set_inherited_listeners(std::vector<File> listeners) {
  const MutexLock lock(mutex);
  inherited_listeners = std::move(listeners);
}

std::optional<File> take_inherited_listener(const sockaddr* address, socklen_t length) {
  const MutexLock lock(mutex);
  for (File& listener : inherited_listeners) {
    sockaddr_storage bound_address{};
    socklen_t bound_length = sizeof bound_address;
    if (getsockname(listener.descriptor(), reinterpret_cast<sockaddr*>(&bound_address), &bound_length) == 0 &&
        bound_length == length && std::memcmp(&bound_address, address, length) == 0) {
      return std::move(listener);
    }
  }
  return std::nullopt;
}

}  // namespace sparsefs::net
