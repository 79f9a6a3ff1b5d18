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

Result<bool> check_etcd_version(const std::filesystem::path& program, const CallContext& context) {
  if (access(program.c_str(), X_OK) != 0) {
    return make_system_error("meta_node.etcd_program: cannot run " + program.string());
  }
  const std::string line = TRY(read_version_line(program, context));
  if (line.starts_with("etcd Version: 3.4.")) return false;
  if (line.starts_with("etcd Version: 3.5.")) return true;
  return make_error(ErrorCode::kUnsupported,
                    "meta_node.etcd_program must be etcd 3.4 or 3.5, but `{} --version` prints \"{}\"",
                    program.string(), line);
}

Status check_single_voter_support(const std::filesystem::path& program, const CallContext& context) {
  const std::string line = TRY(read_version_line(program, context));
  const std::string version = line.substr(line.rfind(' ') + 1);
  if (etcd::has_fix(version, {{3, 4, 21}, {3, 5, 5}})) return {};
  return make_error(ErrorCode::kUnsupported,
                    "{} is etcd {}, which as the only voter acknowledges a write before it is on disk: set "
                    "meta_node.etcd_program to etcd 3.5.5 or a later 3.5",
                    program.string(), version);
}

bool has_cluster_version(net::HttpClient& http, const std::string& peer_address, std::string_view version,
                         const CallContext& context) {
  const auto response = http.send(peer_address, {.method = "GET", .target = "/version"}, context);
  const std::string field = std::format(R"("etcdcluster":"{})", version.substr(0, version.rfind('.') + 1));
  return response && !response->body.empty() && as_string_view(response->body.front().span()).contains(field);
}

Status check_no_downgrade(const std::filesystem::path& program, net::HttpClient& http, const std::string& peer_address,
                          const CallContext& context) {
  if (!TRY(read_version_line(program, context)).starts_with("etcd Version: 3.4.")) return {};
  if (!has_cluster_version(http, peer_address, "3.5.0", context.with_timeout(kPeerTimeout))) return {};
  return make_error(
      ErrorCode::kUnsupported,
      "{} is etcd 3.4, to which a cluster of version 3.5 cannot return: set meta_node.etcd_program to etcd 3.5",
      program.string());
}

}  // namespace sparsefs::metadata_server
