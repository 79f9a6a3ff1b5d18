#include "fuse/control_protocol.h"
#include "fuse/request.h"

namespace sparsefs::fuse {
namespace {

Status handle_ioctl(Server& server, fuse_req_t request, fuse_ino_t, unsigned command, void*, fuse_file_info* info,
                    unsigned, const void* input, size_t input_size, size_t) {
  ControlMessage message{};
  if ((command != kQueryIoctl && command != kReadReplyIoctl) || input_size != sizeof message) {
    fuse_reply_err(request, ENOTTY);
    return {};
  }
  std::memcpy(&message, input, sizeof message);
  auto& handle = get_handle<vfs::Handle>(info);
  if (command == kQueryIoctl) {
    if (handle.get_watch() != nullptr) {
      const auto wait = std::bind_front(&vfs::WatchQueries::wait_for_event, std::ref(handle));
      TRY(server.gate.run_suspendable_wait(wait, get_caller(request).stop_token));
    }
    const std::string_view query(message.text, std::min(message.length, sizeof message.text));
    handle.set_control_reply(server.filesystem.get_control_queries().answer_query(handle, query, get_caller(request)));
  } else {
    message.length =
        handle.read_control_reply({message.offset, sizeof message.text}).copy(message.text, sizeof message.text);
  }
  fuse_reply_ioctl(request, 0, &message, command == kQueryIoctl ? 0 : sizeof message);
  return {};
}

}  // namespace

void register_control_handlers(fuse_lowlevel_ops& operations) { operations.ioctl = dispatch<handle_ioctl>; }

}  // namespace sparsefs::fuse
