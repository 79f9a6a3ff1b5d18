#include <iostream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/progress_line.h"
#include "base/thread_pool.h"
#include "cli/command.h"
#include "cli/output.h"
#include "deploy/plan.h"
#include "local_cluster/credentials.h"
#include "net/certificates.h"

namespace sparsefs::cli {
namespace {

// Writing a machine's files mostly waits for fsync.
constexpr size_t kWriterThreadCount = 32;

Status write_host_directory(const deploy::DeploymentPlan& plan, const std::string& host,
                            const std::filesystem::path& output, bool renews_certificates) {
  const std::filesystem::path directory = output / "hosts" / host;
  TRY(create_private_directory(directory));
  if (std::error_code error; renews_certificates || !exists(directory / "tls/node.pem", error)) {
    TRY(local_cluster::issue_host_certificate(output / "ca", {host}, directory / "tls"));
  }
  TRY(write_file(directory / local_cluster::kClusterConfigName, plan.shared_config));
  local_cluster::ClusterState state;
  for (const deploy::PlannedProcess& node : plan.nodes_by_host.at(host)) {
    state.nodes.push_back({.name = node.name, .role = node.role, .config_file = node.name + ".toml"});
    const std::filesystem::path path = directory / state.nodes.back().config_file;
    TRY(write_file(path, TRY(local_cluster::merge_config(plan.shared_config, path, node.settings))));
  }
  if (state.count_nodes(Role::kMount) > 0) {
    TRY(write_file(directory / local_cluster::kFormatRequestName, std::to_string(plan.store_node_count)));
  }
  return local_cluster::save_cluster_state(directory, state);
}

// Returns the code of the deployment that an earlier run wrote to `output`, if there is one.
Result<std::optional<store::ErasureScheme>> read_current_code(const std::filesystem::path& output) {
  std::error_code error;
  if (!exists(output / "hosts.txt", error)) return std::nullopt;
  const std::string host_list = TRY(read_file(output / "hosts.txt"));
  for (const auto host : std::views::split(host_list, '\n')) {
    const std::filesystem::path path = output / "hosts" / std::string_view(host) / local_cluster::kClusterConfigName;
    if (exists(path, error)) return local_cluster::parse_code(TRY(read_file(path)));
  }
  return std::nullopt;
}

// In the format of Prometheus's file-based service discovery.
std::string format_scrape_targets(const deploy::DeploymentPlan& plan) {
  nlohmann::json groups = nlohmann::json::array();
  for (const auto& [host, nodes] : plan.nodes_by_host) {
    for (const deploy::PlannedProcess& node : nodes) {
      groups.push_back(
          {{"targets", nlohmann::json::array({node.metrics_address})}, {"labels", {{"node_role", node.role}}}});
    }
  }
  return groups.dump(2) + "\n";
}

class DeployCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("-c,--config", &config_path_, "Config file with a [deploy] section that lists the machines");
    arguments.add_required("--output", &output_, "Directory to create or update; it holds the CA's key");
    arguments.add_optional("--set", &overrides_, "Overrides one key of the config file: section.key=value");
    arguments.add_optional("--renew-certificates", &renews_certificates_, "Replace existing host certificates too");
  }

  Status run(const std::stop_token& stop_token) override {
    ConfigReader reader = TRY(ConfigReader::load(config_path_, overrides_));
    const std::optional<store::ErasureScheme> current_code = TRY(read_current_code(output_));
    const deploy::DeploymentPlan plan = TRY(deploy::plan_deployment(reader, current_code));
    if (std::error_code error; exists(output_ / "hosts.txt", error) && !exists(output_ / "ca/ca.pem", error)) {
      return make_error(
          ErrorCode::kNotFound,
          "{} is missing, and a new certificate authority would cut off the deployed machines: put it back",
          (output_ / "ca/ca.pem").string());
    }
    TRY(local_cluster::ensure_certificate_authority(output_ / "ca"));
    std::vector<std::string> hosts;
    std::string host_list;
    for (const auto& [host, nodes] : plan.nodes_by_host) host_list += hosts.emplace_back(host) + "\n";
    TRY(write_host_directories(plan, hosts, stop_token));
    TRY(write_file(output_ / "hosts.txt", host_list, 0644));
    TRY(write_file(output_ / "prometheus-targets.json", format_scrape_targets(plan), 0644));
    std::cout << std::format(
        "Wrote the configs and certificates of {} machines. Copy {}/hosts/HOST/ to /etc/sparsefs/ on each, and run\n"
        "  sparsefs cluster up --dir /etc/sparsefs\nthere, or enable the systemd units. Keep {} private.\n",
        hosts.size(), output_.string(), (output_ / "ca/ca.key").string());
    return {};
  }

 private:
  Status write_host_directories(const deploy::DeploymentPlan& plan, const std::vector<std::string>& hosts,
                                const std::stop_token& stop_token) const {
    Mutex progress_mutex;
    ProgressLine progress;
    ThreadPool pool("deploy", kWriterThreadCount);
    return pool.run_parallel(hosts.size(), kWriterThreadCount, [&](size_t index) -> Status {
      if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
      TRY(write_host_directory(plan, hosts[index], output_, renews_certificates_));
      const MutexLock lock(progress_mutex);
      progress.update(std::format("Writing machine {} of {}", index + 1, hosts.size()));
      return {};
    });
  }

  std::filesystem::path config_path_;
  std::filesystem::path output_;
  std::vector<std::string> overrides_;
  bool renews_certificates_ = false;
};

class IssueCertificateCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("--ca", &ca_directory_, "Directory with ca.pem and ca.key");
    arguments.add_required("--output", &output_, "Directory for ca.pem, node.pem and node.key");
    arguments.add_required("HOST", &hosts_, "Each DNS name or IP address at which the machine is reached");
  }

  Status run(const std::stop_token&) override {
    return local_cluster::issue_host_certificate(ca_directory_, hosts_, output_);
  }

 private:
  std::filesystem::path ca_directory_;
  std::filesystem::path output_;
  std::vector<std::string> hosts_;
};

class CreateAuthorityCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("--ca", &ca_directory_, "Directory for ca.pem and ca.key");
  }

  Status run(const std::stop_token&) override { return net::create_certificate_authority(ca_directory_); }

 private:
  std::filesystem::path ca_directory_;
};

const CommandRegistration<DeployCommand> deploy_registration("deploy",
                                                             "Write configs and certificates for a list of machines");
const CommandRegistration<IssueCertificateCommand> issue_registration("certificate issue",
                                                                      "Issue a certificate for a machine");
const CommandRegistration<CreateAuthorityCommand> authority_registration("certificate create-ca",
                                                                         "Create a certificate authority");

}  // namespace
}  // namespace sparsefs::cli
