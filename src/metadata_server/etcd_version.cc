#include "metadata_server/etcd_version.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/file.h"
#include "base/spawn.h"
#include "etcd/version.h"

namespace sparsefs::metadata_server {
namespace {

constexpr Duration kExitPollInterval{5};
constexpr Duration kPeerTimeout{2000};
constexpr size_t kMaxLineLength = 100;

Result<std::string> read_version_line(const std::filesystem::path& program, const CallContext& context) {
  const File output(memfd_create("etcd-version", MFD_CLOEXEC));
  if (output.descriptor() < 0) return make_system_error("memfd_create");
  const pid_t pid =
      TRY(spawn_process({program, "--version"}, {.environment = std::vector<std::string>(),
                                                 .redirections = {{output.descriptor(), STDOUT_FILENO}}}));
  while (waitpid(pid, nullptr, WNOHANG) == 0) {
    if (sleep_unless_stopped(kExitPollInterval, context.stop_token) && !context.is_expired()) continue;
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    return make_error(ErrorCode::kUnavailable, "meta_node.etcd_program: `{} --version` did not exit", program.string());
  }
  std::string text(kMaxLineLength, '\n');
  if (pread(output.descriptor(), text.data(), text.size(), 0) < 0) return make_system_error("pread");
  return text.substr(0, text.find('\n'));
}

}  // namespace

Result<std::string> check_etcd_version(const std::filesystem::path& program, const CallContext& context) {
  if (access(program.c_str(), X_OK) != 0) {
    return make_system_error("meta_node.etcd_program: cannot run " + program.string());
  }
  const std::string line = TRY(read_version_line(program, context));
  std::string version = line.substr(line.rfind(' ') + 1);
  if (line.starts_with("etcd Version: 3.5.") && etcd::has_fix(version, {{3, 5, 5}})) return version;
  return make_error(ErrorCode::kUnsupported,
                    "meta_node.etcd_program must be etcd 3.5.5 or a later 3.5, but `{} --version` prints \"{}\"",
                    program.string(), line);
}

Status check_peer_version(const std::string& version, net::HttpClient& http, const std::string& peer_address,
                          const CallContext& context) {
  if (!etcd::has_fix(version, {{3, 5, 33}})) return {};
  const auto response =
      http.send(peer_address, {.method = "GET", .target = "/version"}, context.with_timeout(kPeerTimeout));
  if (!response || response->body.empty() ||
      !as_string_view(response->body.front().span()).contains(R"("etcdserver":"3.4.)"))
    return {};
  return make_error(ErrorCode::kUnsupported,
                    "etcd {} can diverge from the etcd 3.4 at {}: stop every metadata node before you upgrade them, or "
                    "set meta_node.etcd_program to an etcd from 3.5.5 to 3.5.32 until none runs 3.4",
                    version, peer_address);
}

}  // namespace sparsefs::metadata_server
