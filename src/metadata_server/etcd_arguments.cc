#include "metadata_server/etcd_arguments.h"

#include "net/socket.h"

namespace sparsefs::metadata_server {
namespace {

std::string format_initial_cluster(const std::vector<MemberAddress>& members) {
  std::string text;
  for (const MemberAddress& member : members) {
    text += std::format("{}{}=https://{}", text.empty() ? "--initial-cluster=" : ",", member.name, member.peer_address);
  }
  return text;
}

}  // namespace

std::string get_listen_address(const MetadataServerOptions& options, const std::string& address) {
  const std::string port = address.substr(address.rfind(':'));
  if (options.listen_host.contains(':')) return std::format("[{}]{}", options.listen_host, port);
  if (!options.listen_host.empty()) return options.listen_host + port;
  return net::is_ip_address(net::parse_address(address).value_or(net::HostPort()).host) ? address : "0.0.0.0" + port;
}

std::vector<std::string> make_etcd_arguments(const MetadataServerOptions& options, const net::TlsOptions& tls,
                                             const std::filesystem::path& etcd_directory, uint64_t bootstrap_token) {
  std::vector<std::string> arguments = {
      "--name=" + options.name,
      "--data-dir=" + etcd_directory.string(),
      "--listen-client-urls=https://" + get_listen_address(options, options.client_address),
      "--advertise-client-urls=https://" + options.client_address,
      "--listen-peer-urls=https://" + get_listen_address(options, options.peer_address),
      "--initial-advertise-peer-urls=https://" + options.peer_address,
      format_initial_cluster(options.members),
      // With a log, etcd ignores the initial cluster; if the log has vanished, it must not start a new cluster.
      bootstrap_token == 0 ? "--initial-cluster-state=existing"
                           : std::format("--initial-cluster-token={}", bootstrap_token),
      "--pre-vote=true",
      std::format("--election-timeout={}", options.election_timeout.count()),
      // A negative quota turns off etcd's space alarm, under which releases differ in the entries that they apply.
      // kFullDatabaseKey enforces the quota instead, and EtcdAdmin::get_quota() reads its magnitude.
      std::format("--quota-backend-bytes=-{}", options.quota),
      std::format("--snapshot-count={}", options.snapshot_count),
      // etcd's check refuses changes for 5 s after any member connects; the supervisor checks the quorum itself.
      "--strict-reconfig-check=false",
      // A connection's source address need not be one that the certificate names.
      "--experimental-peer-skip-client-san-verification=true",
      "--logger=zap",
      "--log-level=error",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(
        arguments.end(),
        {prefix + "client-cert-auth=true", prefix + "trusted-ca-file=" + tls.ca_file.string(),
         prefix + "cert-file=" + tls.certificate_file.string(), prefix + "key-file=" + tls.key_file.string()});
  }
  return arguments;
}

}  // namespace sparsefs::metadata_server
