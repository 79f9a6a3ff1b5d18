#pragma once

// Lets a process listen on the ports of the process that it is about to replace. Thread-safe.

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "base/file.h"

namespace sparsefs::net {

// The listening TCP sockets of this process.
std::vector<int> list_listener_descriptors();
// Offers `listeners` to open_listener(), and closes those of the previous call that it has not taken.
void set_inherited_listeners(std::vector<File> listeners);
std::optional<File> take_inherited_listener(const sockaddr* address, socklen_t length);

}  // namespace sparsefs::net
