#include <sys/stat.h>

#include <print>

#include "base/config_reader.h"
#include "cli/output.h"
#include "cli/tree_entry.h"
#include "etcd/etcd_gateway.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

constexpr Duration kRetryDelay{200};

// A handle of the file itself would hold the host at its revision, and that of its parent would not follow an edit of
// that directory. So the query goes to the highest directory of the same mount that the caller can open.
Result<std::filesystem::path> find_query_directory(const std::filesystem::path& target) {
  std::optional<std::filesystem::path> directory;
  if (std::error_code error; is_directory(target, error)) directory = target;
  for (std::filesystem::path path = target; path.has_relative_path();) {
    const OpenDirectory parent{TRY(File::open(path.parent_path(), O_PATH)), path.parent_path()};
    if (TRY(parent.is_mount_point(path.filename()))) break;
    path = parent.path;
    if (access(path.c_str(), R_OK) == 0) directory = path;
  }
  if (directory) return *directory;
  return make_error(ErrorCode::kInvalidArgument, "{} has no readable directory above it on its mount", target.string());
}

class WatchCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file, or a directory for all files below it");
    arguments.add_optional("--since", &since_, "Continue after the line with this cursor (default: now)");
    arguments.add_optional("--json", &is_json_, "Print one JSON object for each commit");
  }

  Status run(const std::stop_token& stop_token) override {
    std::error_code error;
    const std::filesystem::path target = canonical(path_, error);
    if (error) return make_error(ErrorCode::kIo, "cannot watch {}: {}", path_.string(), error.message());
    directory_path_ = TRY(find_query_directory(target));
    for (const std::filesystem::path& name : target.lexically_relative(directory_path_)) {
      if (name != ".") query_["names"].push_back(etcd::encode_base64(name.string()));
    }
    if (since_) query_["position"]["since"] = *since_;
    for (bool has_started = false, has_failed = false; !stop_token.stop_requested();) {
      const Result<nlohmann::json> reply = send_query();
      if (reply) {
        if (!std::exchange(has_started, true) || std::exchange(has_failed, false)) {
          std::println(stderr, "watching {}", replace_control_characters(path_.string()));
        }
        TRY(print_events(reply->at("events")));
        query_["position"] = reply->at("position");
        continue;
      }
      if (!has_started || !is_transient_) return std::unexpected(reply.error());
      if (!std::exchange(has_failed, true)) {
        std::println(stderr, "retrying: {}", replace_control_characters(reply.error().message));
      }
      directory_ = {};
      sleep_unless_stopped(kRetryDelay, stop_token);
    }
    return {};
  }

 private:
  // While the mount restarts, the directory can be missing, or be that of another filesystem.
  Result<nlohmann::json> send_query() {
    is_transient_ = true;
    if (directory_.descriptor() < 0) directory_ = TRY(File::open(directory_path_, O_RDONLY | O_DIRECTORY));
    nlohmann::json reply = TRY(fuse::exchange_query(directory_, path_, query_));
    if (reply.contains("result")) return std::move(reply["result"]);
    const std::string code = reply.value("code", "io");
    is_transient_ = code == "unavailable" || code == "io" || code == "conflict";
    if (!reply.contains("code") && !query_["position"].contains("reply_id")) {
      return make_error(ErrorCode::kUnsupported, "a watch needs a mount of sparsefs 0.5.0 or later");
    }
    return make_error(ErrorCode::kIo, "{}: {}", path_.string(), reply.value("error", ""));
  }

  Status print_events(const nlohmann::json& events) const {
    for (nlohmann::json event : events) {
      const std::string suffix = etcd::decode_base64(event["path"].get<std::string>());
      const std::string path = (suffix.empty() ? path_ : path_ / suffix.substr(1)).string();
      event["path"] = path;
      const std::string line = is_json_ ? format_json_line(std::move(event), path) : format_text_line(event, path);
      if (std::fputs((line + "\n").c_str(), stdout) < 0 || std::fflush(stdout) != 0) {
        return make_system_error("cannot write to the standard output");
      }
    }
    return {};
  }

  static std::string format_json_line(nlohmann::json event, const std::string& path) {
    const auto format = [](const nlohmann::json& value) {
      return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    };
    if (nlohmann::json::parse(format(path)) != path) event["path_base64"] = etcd::encode_base64(path);
    return format(event);
  }

  static std::string format_text_line(const nlohmann::json& event, const std::string& path) {
    uint64_t changed_bytes = 0;
    for (const nlohmann::json& range : event["ranges"]) changed_bytes += range["length"].get<uint64_t>();
    const std::string change =
        event["needs_full_read"] == true
            ? "read the whole file"
            : std::format("{} in {} range(s)", format_byte_size(changed_bytes), event["ranges"].size());
    return std::format("{}: sequence {}, cursor {}, size {}, {}", replace_control_characters(path),
                       event["sequence"].dump(), event["cursor"].dump(), format_byte_size(event["size"]), change);
  }

  std::filesystem::path path_;
  std::optional<uint64_t> since_;
  bool is_json_ = false;
  std::filesystem::path directory_path_;
  File directory_;
  nlohmann::json query_{
      {"command", "watch"}, {"names", nlohmann::json::array()}, {"position", nlohmann::json::object()}};
  bool is_transient_ = false;  // Of the last error of send_query().
};

const CommandRegistration<WatchCommand> registration("watch", "Print each commit of a file or directory as it happens");

}  // namespace
}  // namespace sparsefs::cli
