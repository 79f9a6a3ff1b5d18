#include "local_cluster/credentials.h"

#include "net/certificates.h"

namespace sparsefs::local_cluster {

Status ensure_certificate_authority(const std::filesystem::path& ca_directory) {
  const Status status = net::create_certificate_authority(ca_directory);
  return has_error_code(status, ErrorCode::kExists) ? Status() : status;
}

Status issue_host_certificate(const std::filesystem::path& ca_directory, std::vector<std::string> hosts,
                              const std::filesystem::path& output_directory) {
  constexpr size_t kMaxCommonNameLength = 64;
  // Connections to any loopback address come from 127.0.0.1, and etcd checks its peers' source addresses.
  if (hosts.front().starts_with("127.")) hosts.emplace_back("127.0.0.1");
  TRY(net::issue_certificate(ca_directory, hosts.front().substr(0, kMaxCommonNameLength), hosts, output_directory));
  return {};
}

}  // namespace sparsefs::local_cluster
