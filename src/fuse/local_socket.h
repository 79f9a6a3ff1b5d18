#pragma once

// SOCK_SEQPACKET sockets between the processes of one mount, whose messages can carry descriptors.

#include <sys/socket.h>

#include <vector>

#include "base/call_context.h"
#include "base/file.h"

namespace sparsefs::fuse {

struct LocalMessage {
  std::string text;
  std::vector<File> files;
};

// An address is a path of any length, or an abstract name if it starts with '@'. A listener replaces an existing file.
Result<File> open_local_listener(const std::filesystem::path& address);
// These two fail with kPermissionDenied if the peer belongs to another user.
Result<File> accept_local_connection(const File& listener);
// Fails with kWouldBlock if the listener's backlog is full.
Result<File> connect_local_socket(const std::filesystem::path& address);

// `text` must not be empty, and is truncated to 4 KiB. Takes at most 16 descriptors.
Status send_local_message(const File& socket, std::string_view text, const std::vector<int>& descriptors = {});
// Fails with kIo if the peer has closed the socket, and with kUnavailable once `context` expires. `flags` are those of
// recvmsg(2).
Result<LocalMessage> receive_local_message(const File& socket, const CallContext& context, int flags = 0);
Result<ucred> get_peer_credentials(const File& socket);
// False after a mere shutdown().
bool has_peer_closed(int socket_descriptor);

// Returns an empty file that is in memory, and has no name.
Result<File> create_memory_file(const char* label);
Result<std::string> read_memory_file(const File& file);

}  // namespace sparsefs::fuse
