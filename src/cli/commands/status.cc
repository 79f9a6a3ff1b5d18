#include <spdlog/fmt/ranges.h>

#include <ranges>
#include <set>

#include "cli/anchor_health.h"
#include "cli/connection.h"
#include "cli/log_health.h"
#include "cli/metadata_health.h"
#include "cli/output.h"
#include "maintenance/audit/garbage_classifier.h"
#include "maintenance/audit/redundancy_check.h"
#include "maintenance/compaction/compactor.h"
#include "metadata/filesystem_binding.h"
#include "metadata/format_version.h"
#include "metadata/session/host_fencing.h"
#include "store/cluster/chunk_finder.h"

namespace sparsefs::cli {
namespace {

constexpr Duration kRedundancyScanTimeout = std::chrono::minutes(10);
constexpr Duration kMaxHeartbeatAge = std::chrono::seconds(20);  // Four heartbeats.

struct RedundancyFindings {
  std::string problem;  // Empty if the data has its full redundancy.
  bool has_scheme_with_too_few_racks = false;
};

Status check_diverged_members(etcd::KeyValueStore& etcd, const CallContext& context, HealthReport& report) {
  const std::string prefix = etcd::kDivergedMembers;
  const auto add_problem = [&](const etcd::KeyValue& key) {
    report.problems.push_back(std::format(
        "Metadata node {} had diverged, and may have given wrong answers before it copied the others' data. Check its "
        "disk, run `sparsefs fsck`, and delete etcd.diverged in its data directory.",
        key.key.substr(prefix.size())));
    return Status();
  };
  return etcd.scan(prefix, 0, add_problem, context);
}

std::string format_age(uint64_t seconds) {
  return seconds < 3600 ? std::format("{} s", seconds) : std::format("{:.1f} h", seconds / 3600.0);
}

void check_store_node(const store::NodeReport& node, HealthReport& report) {
  const std::string& name = node.member.name;
  nlohmann::json& entry =
      report.details["store"].emplace_back(nlohmann::json{{"name", name},
                                                          {"address", node.member.address},
                                                          {"state", store::get_member_state_name(node.member.state)},
                                                          {"up", node.status.has_value()}});
  if (!node.status) {
    report.problems.push_back(std::format("Store node {} is unreachable: {}", name, node.status.error().message));
    return;
  }
  entry["used_bytes"] = node.status->used_bytes;
  entry["available_bytes"] = node.status->available_bytes;
  entry["rebuild_reserve_bytes"] = node.status->rebuild_reserve_bytes;
  entry["scrub_age_seconds"] = node.status->scrub_age_seconds;
  if (node.status->is_scrub_overdue) {
    report.problems.push_back(std::format(
        "Store node {} has not read some of its data for {}, over twice store_node.scrub_interval. It now scrubs "
        "faster; `sparsefs fsck` checks the data at once.",
        name, format_age(node.status->scrub_age_seconds)));
  }
  if (!node.status->disk_error.empty()) {
    report.problems.push_back(std::format("Store node {} refuses writes: {}.", name, node.status->disk_error));
  } else if (!node.status->accepts_puts && node.member.state == store::ServerState::kActive) {
    const uint64_t reserve_bytes = node.status->rebuild_reserve_bytes;
    report.problems.push_back(std::format(
        "Store node {} refuses writes: its disk is full{}.", name,
        reserve_bytes == 0
            ? ""
            : std::format(", apart from {} that are reserved for rebuilds", format_byte_size(reserve_bytes))));
  }
  if (node.status->damaged_fragment_count > 0) {
    report.problems.push_back(std::format("Store node {} has {} damaged fragments that wait for repair.", name,
                                          node.status->damaged_fragment_count));
  }
}

Status check_bucket(const store::StoreOptions& options, const std::string& location, const Connection& connection,
                    const CallContext& context, HealthReport& report) {
  const auto store = store::open_chunk_store(options, *connection.http, *connection.etcd, context);
  report.details["s3"] = {{"location", location}, {"up", store.has_value()}};
  if (!store) return std::unexpected(store.error());
  report.summary.push_back(std::format("Store: {} is reachable.", location));
  return {};
}

Result<RedundancyFindings> find_redundancy_problem(const config::Config& config, const Connection& connection,
                                                   const store::PlacementMap& map, uint64_t etcd_token,
                                                   const std::stop_token& stop_token) {
  const auto make_context = [&] {
    return CallContext{make_deadline(kRedundancyScanTimeout), Priority::kDemandRead, stop_token};
  };
  store::PlacementCache placement(*connection.etcd, map, kRedundancyScanTimeout);
  store::NodeClient client(*connection.http, placement);
  const store::ErasureScheme scheme = config.store.get_scheme();
  const auto store = TRY(store::open_chunk_store(config.store, *connection.http, *connection.etcd, make_context()));
  const ContextFactory contexts{config.connect_timeout, Priority::kMaintenance, stop_token};
  maintenance::GarbageClassifier classifier(
      *connection.etcd, *store, contexts,
      read_log(connection, make_context()).value_or(maintenance::LogState()).list_upload_ids());
  const store::RedundancyScanReport scan =
      TRY(store::run_redundancy_scan(client, *connection.etcd, scheme, make_context(),
                                     std::bind_front(&maintenance::GarbageClassifier::are_garbage, &classifier)));
  const auto find_absent_chunks = [&](std::vector<format::ChunkRef> chunks) {
    return store::find_absent_chunks(client, std::move(chunks), make_context());
  };
  const auto find_unreadable_chunks = [&](const std::vector<format::ChunkRef>& chunks) {
    return store::find_unreadable_chunks(client, chunks, make_context());
  };
  std::string problem = TRY(maintenance::explain_redundancy_scan(
      scan, etcd_token, *connection.etcd, *store, {find_absent_chunks, find_unreadable_chunks}, contexts));
  return RedundancyFindings{std::move(problem), scan.has_scheme_with_too_few_racks};
}

// Finds a machine whose nodes are in several failure domains, and so can have more than `parity_count` fragments of one
// chunk. Nodes that joined before format version 5 without a rack are each their own domain.
std::optional<std::string> find_machine_without_rack(const store::PlacementMap& map, uint64_t parity_count) {
  std::map<std::string, std::set<uint32_t>> domains_by_machine;
  for (const store::NodeIndex node : map.list_serving_nodes())
    domains_by_machine[store::get_machine_name(map.members()[node])].insert(map.get_failure_domain(node));
  for (const auto& [machine, domains] : domains_by_machine) {
    if (domains.size() > std::max<uint64_t>(parity_count, 1) && domains_by_machine.size() > 1) return machine;
  }
  return std::nullopt;
}

// Too few racks are the operator's choice, which no repair can change, so they are no problem.
void describe_racks(const store::StoreOptions& options, const store::PlacementMap& map,
                    bool has_scheme_with_too_few_racks, HealthReport& report) {
  const bool suits_new_data = map.can_survive_rack_loss(options.data_fragments, options.parity_fragments);
  const bool has_enough_racks = suits_new_data && !has_scheme_with_too_few_racks;
  const std::optional<std::string> machine = find_machine_without_rack(map, options.parity_fragments);
  report.details["has_enough_racks"] = has_enough_racks && !machine;
  if (machine) {
    report.summary.push_back(std::format(
        "Racks: the store nodes on {} share no rack, so the loss of that machine can destroy data. Drain each, and add "
        "it under a new name.",
        *machine));
  }
  const auto has_rack = [&](store::NodeIndex node) { return !map.members()[node].rack.empty(); };
  if (has_enough_racks || std::ranges::none_of(map.list_serving_nodes(), has_rack)) return;
  report.summary.push_back(
      std::format("Racks: too few for {} to survive the loss of one. Take down nodes, not racks or machines.",
                  suits_new_data ? "the earlier code of some chunks"
                                 : std::format("{}+{}", options.data_fragments, options.parity_fragments)));
}

void report_redundancy(const Result<RedundancyFindings>& findings, HealthReport& report) {
  report.details["is_fully_redundant"] = findings && findings->problem.empty();
  if (!findings) {
    report.problems.push_back("The redundancy of the data is unknown: " + findings.error().message);
  } else if (findings->problem.empty()) {
    report.summary.emplace_back(
        "Data: every chunk has all its fragments. Before you erase a disk, have `sparsefs fsck` read them.");
  } else {
    report.problems.push_back(findings->problem);
  }
}

Status check_store(const config::Config& config, const Connection& connection, uint64_t etcd_token,
                   const CallContext& context, HealthReport& report) {
  if (config.store.s3)
    return check_bucket(config.store, config.store.s3->format_location(), connection, context, report);
  const std::vector<store::NodeReport> nodes =
      TRY(store::query_store_nodes(*connection.http, *connection.etcd, context));
  size_t up_count = 0;
  size_t writable_count = 0;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t reserve_bytes = 0;
  uint64_t scrub_age_seconds = 0;
  for (const store::NodeReport& node : nodes) {
    check_store_node(node, report);
    if (!node.status) continue;
    ++up_count;
    writable_count += node.status->accepts_puts;
    used_bytes += node.status->used_bytes;
    available_bytes += node.status->available_bytes;
    reserve_bytes += node.status->rebuild_reserve_bytes;
    scrub_age_seconds = std::max(scrub_age_seconds, node.status->scrub_age_seconds);
  }
  const uint64_t data_count = config.store.data_fragments;
  const uint64_t parity_count = config.store.parity_fragments;
  report.summary.push_back(std::format("Store: {} of {} nodes are up, with {} used and {} free. Redundancy is {}+{}.",
                                       up_count, nodes.size(), format_byte_size(used_bytes),
                                       format_byte_size(available_bytes), data_count, parity_count));
  if (reserve_bytes > 0)
    report.summary.back() += std::format(" Another {} are reserved for rebuilds.", format_byte_size(reserve_bytes));
  report.details["scrub_age_seconds"] = scrub_age_seconds;
  report.summary.push_back(
      std::format("Scrub: damage from the last {} may be unnoticed.", format_age(scrub_age_seconds)));
  if (const uint64_t required_count = 1 + std::min<uint64_t>(parity_count, 1); writable_count < required_count) {
    report.problems.push_back(std::format("Writes are blocked: they need {} writable store nodes, and have {}.",
                                          required_count, writable_count));
  } else if (writable_count < data_count + parity_count) {
    report.problems.push_back(std::format("New data has {}: only {} store nodes are writable.",
                                          writable_count > parity_count ? "fewer data fragments" : "reduced redundancy",
                                          writable_count));
  }
  if (nodes.size() - up_count > parity_count) {
    report.problems.push_back(
        std::format("More than {} store nodes are down, so some data may be unreadable.", parity_count));
  }
  const store::PlacementMap map = TRY(store::read_placement_map(*connection.etcd, context));
  const auto is_working = [](const store::NodeReport& node) { return node.status && node.status->disk_error.empty(); };
  if (up_count == nodes.size()) report.details["is_fully_redundant"] = false;
  Result<RedundancyFindings> findings;
  if (std::ranges::all_of(nodes, is_working)) {
    findings = find_redundancy_problem(config, connection, map, etcd_token, context.stop_token);
    report_redundancy(findings, report);
  }
  describe_racks(config.store, map, findings && findings->has_scheme_with_too_few_racks, report);
  return {};
}

bool has_low_parity(const metadata::HostRegistration& host, const store::StoreOptions& options) {
  return host.parity_count && *host.parity_count < options.parity_fragments;
}

// After a handover, a registration has the old parity count until the next heartbeat, so a low one is read again then.
Result<std::vector<metadata::HostRegistration>> list_current_hosts(const store::StoreOptions& options,
                                                                   etcd::KeyValueStore& etcd,
                                                                   const CallContext& context) {
  constexpr Duration kHeartbeatTimeout = std::chrono::seconds(6);
  constexpr Duration kPollInterval{200};
  std::vector<metadata::HostRegistration> hosts = TRY(metadata::list_hosts(etcd, context));
  etcd::Sequence last_heartbeat = 0;
  for (const metadata::HostRegistration& host : hosts) last_heartbeat = std::max(last_heartbeat, host.heartbeat);
  const auto is_unconfirmed = [&](const metadata::HostRegistration& host) {
    return has_low_parity(host, options) && host.heartbeat <= last_heartbeat &&
           host.heartbeat_time >= get_wall_time() - kMaxHeartbeatAge;
  };
  const CallContext wait_context = context.with_timeout(kHeartbeatTimeout);
  while (std::ranges::any_of(hosts, is_unconfirmed) && sleep_unless_stopped(kPollInterval, context.stop_token) &&
         !wait_context.is_expired()) {
    hosts = TRY(metadata::list_hosts(etcd, context));
  }
  return hosts;
}

Status check_clients(const store::StoreOptions& options, etcd::KeyValueStore& etcd, const CallContext& context,
                     HealthReport& report) {
  std::vector<metadata::HostRegistration> hosts = TRY(list_current_hosts(options, etcd, context));
  // A killed process stays registered until maintenance fences it, and a killed maintenance node fences nobody.
  const size_t stale_heartbeat_count =
      std::erase_if(hosts, [oldest_time = get_wall_time() - kMaxHeartbeatAge](const auto& host) {
        return host.heartbeat_time < oldest_time;
      });
  const size_t maintenance_count = std::ranges::count(hosts, Role::kMaintenance, &metadata::HostRegistration::role);
  report.details["mount_count"] = hosts.size() - maintenance_count;
  report.details["maintenance_count"] = maintenance_count;
  report.details["silent_client_count"] = stale_heartbeat_count;
  std::string& summary = report.summary.emplace_back(
      std::format("Clients: {} mount, {} maintenance.", hosts.size() - maintenance_count, maintenance_count));
  if (stale_heartbeat_count > 0) {
    summary += std::format(" {} more sent no heartbeat for {}, or have a slow clock.", stale_heartbeat_count,
                           format_duration(kMaxHeartbeatAge));
  }
  for (const metadata::HostRegistration& host : hosts) {
    for (const std::string& problem : host.problems) {
      report.problems.push_back(std::format("Host {}: {}", host.name, problem));
    }
    if (has_low_parity(host, options)) {
      report.problems.push_back(
          std::format("Host {} writes {} parity fragments, and store.parity_fragments is {}. Restart or reload it with "
                      "that setting.",
                      host.name, *host.parity_count, options.parity_fragments));
    }
  }
  if (maintenance_count == 0)
    report.problems.emplace_back("No maintenance node runs, so nothing is collected or repaired.");
  return {};
}

// Maintenance itself reports a backlog that is too old.
Status report_compaction(etcd::KeyValueStore& etcd, const CallContext& context, HealthReport& report) {
  const auto backlog = TRY(maintenance::read_work_backlog(etcd, maintenance::kCompactionTaskName, context));
  const auto max_age = std::chrono::floor<std::chrono::seconds>(backlog.max_age);
  report.details["compaction_backlog"] = {
      {"file_count", backlog.item_count}, {"bytes", backlog.byte_count}, {"age_seconds", max_age.count()}};
  if (backlog.item_count == 0) return {};
  report.summary.push_back(std::format("Compaction backlog: {} in {} files; the oldest has waited {}.",
                                       format_byte_size(backlog.byte_count), backlog.item_count,
                                       format_duration(max_age)));
  return {};
}

// An upgrade in progress is no problem: the operator restarts one node at a time, each once `status` succeeds.
Status check_format(etcd::KeyValueStore& etcd, const CallContext& context, HealthReport& report) {
  constexpr size_t kMaxListedCount = 5;
  const auto state = metadata::read_format_state(etcd, context);
  if (has_error_code(state, ErrorCode::kNotFound)) return {};
  if (!state) return std::unexpected(state.error());
  const std::vector<std::string>& outdated = state->outdated_processes;
  report.details["format"] = {{"version", state->version}, {"outdated_processes", outdated}};
  std::string& summary = report.summary.emplace_back(std::format("Format version: {}.", state->version));
  if (state->needs_anchor && outdated.empty()) {
    summary += " It rises once every store node has answered, or the bucket has shown that it obeys If-Match.";
  }
  if (outdated.empty()) return {};
  summary += fmt::format(" It rises to {} once {} more processes are upgraded: {}{}.", etcd::kSupportedFormatVersion,
                         outdated.size(), fmt::join(outdated | std::views::take(kMaxListedCount), ", "),
                         outdated.size() > kMaxListedCount ? " and others" : "");
  return {};
}

// The format version does not wait for metadata nodes.
void report_outdated_members(const MetadataHealth& members, net::HttpClient& http, const CallContext& context,
                             HealthReport& report) {
  const std::string prefix = etcd::format_member_version_prefix(etcd::kSupportedFormatVersion);
  const auto keys =
      etcd::EtcdAdmin(http, members.serving_address).list_keys(prefix, context.with_timeout(kMemberTimeout));
  if (!keys) {
    report.problems.push_back("The releases of the metadata nodes are unknown: " + keys.error().message);
    return;
  }
  std::vector<std::string> names;
  for (const etcd::EtcdMember& voter : members.voters) {
    // A member that does not answer is judged by its last announcement.
    std::string expected_prefix = prefix + voter.name + "/";
    if (members.start_times.contains(voter.id)) expected_prefix += std::to_string(members.start_times.at(voter.id));
    if (std::ranges::any_of(*keys, [&](const auto& key) { return key.key.starts_with(expected_prefix); })) continue;
    names.push_back(voter.name);
    if (report.details.contains("format"))
      report.details["format"]["outdated_processes"].push_back("metadata node " + voter.name);
  }
  if (!names.empty())
    report.summary.push_back(fmt::format("Metadata nodes of an earlier release: {}.", fmt::join(names, ", ")));
}

class StatusCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    const config::Config config = TRY(load_config(config_arguments_));
    const Connection connection = TRY(create_clients(config));
    const CallContext context{make_deadline(2 * kMemberTimeout + config.connect_timeout), Priority::kDemandRead,
                              stop_token};
    HealthReport report;
    Status status = make_error(ErrorCode::kUnavailable, "no metadata node has a leader");
    const MetadataHealth members = check_metadata(config.etcd.endpoints, *connection.http, context, report);
    if (!members.serving_address.empty()) status = check_clients(config.store, *connection.etcd, context, report);
    if (status) status = metadata::check_filesystem_not_replaced(*connection.etcd, context);
    if (status) status = check_diverged_members(*connection.etcd, context, report);
    if (status) status = check_format(*connection.etcd, context, report);
    if (status) status = report_compaction(*connection.etcd, context, report);
    if (status && !config.meta_node.members.empty())
      report_outdated_members(members, *connection.http, context, report);
    if (status) status = check_store(config, connection, members.etcd_token, context, report);
    if (status)
      status = check_metadata_log(connection, {make_deadline(config.connect_timeout), {}, stop_token}, report);
    if (!status) report.problems.push_back("Files cannot be opened or committed: " + status.error().message);
    if (report.details.contains("has_enough_racks")) check_anchor(config, connection, stop_token, report);
    print_report(report);
    if (!report.problems.empty()) return make_error(ErrorCode::kUnavailable, "the cluster is not healthy");
    return {};
  }

 private:
  void print_report(HealthReport& report) const {
    report.details["healthy"] = report.problems.empty();
    report.details["problems"] = report.problems;
    TableRows rows;
    for (const std::string& line : report.summary) rows.push_back({line});
    for (const std::string& problem : report.problems) rows.push_back({"Problem: " + problem});
    if (report.problems.empty()) rows.push_back({"The cluster is healthy."});
    output_.print(report.details, format_table(rows));
  }

  ConfigArguments config_arguments_;
  OutputFormat output_;
};

const CommandRegistration<StatusCommand> registration("status",
                                                      "Describe the cluster's health; exit with 1 if it has a problem");

}  // namespace
}  // namespace sparsefs::cli
