#include "fuse/control_client.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include "base/file.h"
#include "base/hash.h"
#include "fuse/control_protocol.h"

namespace sparsefs::fuse {
namespace {

// A handover of the mount loses a token.
constexpr int kMaxTokenCount = 3;

Result<std::string> exchange_messages(const File& file, const std::filesystem::path& path,
                                      const nlohmann::json& request) {
  ControlMessage message{};
  message.length = request.dump().copy(message.text, sizeof message.text);
  if (ioctl(file.descriptor(), kQueryIoctl, &message) != 0) {
    if (errno != ENOTTY && errno != ENOSYS && errno != EINVAL)
      return make_system_error("cannot query " + path.string());
    return make_error(ErrorCode::kInvalidArgument, "{} is not on a sparsefs mount", path.string());
  }
  std::string text;
  do {
    message.offset = text.size();
    if (ioctl(file.descriptor(), kReadReplyIoctl, &message) != 0) {
      return make_system_error("cannot query " + path.string());
    }
    text.append(message.text, message.length);
  } while (message.length > 0);
  return text;
}

}  // namespace

Result<nlohmann::json> query_mount(const std::filesystem::path& path, const nlohmann::json& request, int access_mode) {
  const File file = TRY(File::open(path, access_mode | O_NONBLOCK));
  return query_open_file(file, path, request);
}

Result<nlohmann::json> exchange_query(const File& file, const std::filesystem::path& path,
                                      const nlohmann::json& request) {
  auto reply = nlohmann::json::parse(TRY(exchange_messages(file, path, request)), nullptr, false);
  if (reply.is_object()) return reply;
  return make_error(ErrorCode::kIo, "{}: the mount's reply is not a JSON object", path.string());
}

Result<nlohmann::json> query_open_file(const File& file, const std::filesystem::path& path,
                                       const nlohmann::json& request) {
  nlohmann::json reply = TRY(exchange_query(file, path, request));
  for (int attempt = 0; attempt < kMaxTokenCount && reply.contains("needs_write_token"); ++attempt) {
    nlohmann::json change = request;
    const std::string token = generate_random_id();
    change["write_token"] = token;
    if (fsetxattr(file.descriptor(), kWriteTokenAttributeName, token.data(), token.size(), 0) != 0) {
      return make_system_error("cannot change " + path.string());
    }
    reply = TRY(exchange_query(file, path, change));
  }
  if (reply.contains("result")) return std::move(reply["result"]);
  return make_error(ErrorCode::kIo, "{}: {}", path.string(), reply.value("error", ""));
}

}  // namespace sparsefs::fuse
