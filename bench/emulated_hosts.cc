// Runs the metadata clients of many hosts in one process, for bench/time_bursts.py. Each host has connections of its
// own. Usage: emulated_hosts CONFIG FIRST_HOST_INDEX HOST_COUNT
//
// Each input line is "OPERATION HOST_LIMIT START_NANOSECONDS". The hosts with an index below the limit then run that
// operation at that time of the monotonic clock, and one line of JSON reports their latencies and the counters.

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/hash.h"
#include "base/metrics.h"
#include "cache/peer/tracker_list.h"
#include "config/config.h"
#include "maintenance/log/log_service_client.h"
#include "metadata/namespace/namespace.h"
#include "metadata/session/etcd_session.h"
#include "metadata/session/live_peers.h"
#include "net/retry.h"

namespace sparsefs {
namespace {

constexpr Duration kOperationTimeout = std::chrono::seconds(60);

// A client has an event loop for each usable core, and the descriptors of a process do not suffice for that.
Result<std::unique_ptr<net::HttpClient>> create_client_with_one_loop(const net::TlsOptions& tls) {
  cpu_set_t all_cores;
  cpu_set_t one_core;
  CPU_ZERO(&one_core);
  CPU_SET(sched_getcpu(), &one_core);
  CHECK(sched_getaffinity(0, sizeof(all_cores), &all_cores) == 0);
  CHECK(sched_setaffinity(0, sizeof(one_core), &one_core) == 0);
  auto http = net::HttpClient::create(tls);
  CHECK(sched_setaffinity(0, sizeof(all_cores), &all_cores) == 0);
  return http;
}

// Makes the requests of a mount. Its commits have no chunks, and it never appends to the metadata log by itself.
class EmulatedHost {
 public:
  EmulatedHost(std::unique_ptr<net::HttpClient> http, const etcd::EtcdOptions& options, size_t index)
      : name_(std::format("host-{}", index)), http_(std::move(http)), etcd_(*http_, options) {
    etcd_.set_log_confirmer([this](const etcd::AwaitedRecord& record, const CallContext& context) {
      return net::retry_while_unavailable(context, [&]() -> Status {
        if (TRY(log_services_.confirm_record(record, context))) return {};
        get_counter("unserved_confirmations", "Confirmations that a mount would append by itself").Increment();
        return make_error(ErrorCode::kUnavailable, "no log service has confirmed sequence {}",
                          record.position.sequence);
      });
    });
  }

  Status run_operation(const std::string& operation, const CallContext& context) {
    if (operation == "register") return register_host(context);
    if (operation == "list-trackers") return list_trackers(context);
    if (operation == "open-own") return open_file(name_, /*pins_head=*/true, context);
    if (operation == "open-shared") return open_file("shared", /*pins_head=*/true, context);
    if (operation == "read-shared") return open_file("shared", /*pins_head=*/false, context);
    if (operation == "commit") return commit_revision(context);
    if (operation == "check-commit") return check_commit(context);
    if (operation != "close") return make_error(ErrorCode::kInvalidArgument, "unknown operation {}", operation);
    file_ = {};
    return {};
  }

 private:
  Status register_host(const CallContext& context) {
    names_ = TRY(metadata::Namespace::open(etcd_, context));
    session_ = TRY(metadata::start_session(etcd_, {name_, name_ + ".invalid:1"}, context));
    return {};
  }

  Status list_trackers(const CallContext& context) {
    if (!TRY(metadata::list_live_peers(etcd_, cache::kMaxTrackerCount, context)).empty()) return {};
    return make_error(ErrorCode::kNotFound, "{} found no tracker", name_);
  }

  Status open_file(const std::string& name, bool pins_head, const CallContext& context) {
    const metadata::InodeId directory_id = TRY(names_->lookup({metadata::kRootInodeId, "checkpoints"}, context)).id;
    const metadata::EntryName entry{directory_id, name};
    file_ = {.inode = TRY(names_->lookup(entry, context))};
    if (pins_head) file_ = TRY(session_->pin_head(file_.inode.id, {&entry, 1}, context));
    return {};
  }

  Status commit_revision(const CallContext& context) {
    const metadata::CommitRequest request{.commit_id = generate_random_id(),
                                          .base_pin = file_.pin,
                                          .revision = {.size = file_.inode.head.revision.size + 1},
                                          .mtime = get_wall_time(),
                                          .upload_pins = {TRY(session_->create_upload_pin(context))},
                                          .kind = metadata::CommitKind::kSync};
    commit_sequence_ = TRY(session_->commit(request, context)).sequence;
    return {};
  }

  Status check_commit(const CallContext& context) {
    const etcd::Sequence head_sequence = TRY(names_->get_inode(file_.inode.id, context)).head.sequence;
    if (head_sequence >= commit_sequence_) return {};
    return make_error(ErrorCode::kCorrupt, "head {} is older than commit {}", head_sequence, commit_sequence_);
  }

  const std::string name_;
  const std::unique_ptr<net::HttpClient> http_;
  etcd::EtcdClient etcd_;
  maintenance::LogServiceClient log_services_{*http_, etcd_};
  std::unique_ptr<metadata::Namespace> names_;
  std::unique_ptr<metadata::Session> session_;
  metadata::PinnedInode file_;
  etcd::Sequence commit_sequence_ = 0;
};

// Returns the seconds from `start_time` to the end of each host's operation.
Result<std::vector<double>> run_burst(std::span<const std::unique_ptr<EmulatedHost>> hosts,
                                      const std::string& operation, Deadline start_time) {
  std::vector<double> latencies(hosts.size());
  std::vector<Status> statuses(hosts.size());
  std::vector<std::jthread> threads;
  threads.reserve(hosts.size());
  for (size_t index = 0; index < hosts.size(); ++index) {
    threads.emplace_back([&, index] {
      std::this_thread::sleep_until(start_time);
      statuses[index] = hosts[index]->run_operation(operation, {make_deadline(kOperationTimeout)});
      latencies[index] = std::chrono::duration<double>(SteadyClock::now() - start_time).count();
    });
  }
  threads.clear();
  for (const Status& status : statuses) TRY(status);
  return latencies;
}

Status run_hosts(const std::filesystem::path& config_path, size_t first_index, size_t host_count) {
  ConfigReader reader = TRY(ConfigReader::load(config_path, {}));
  const config::Config config = TRY(config::parse_config(reader));
  std::vector<std::unique_ptr<EmulatedHost>> hosts;
  hosts.reserve(host_count);
  for (size_t index = first_index; index < first_index + host_count; ++index) {
    hosts.push_back(std::make_unique<EmulatedHost>(TRY(create_client_with_one_loop(config.tls)), config.etcd, index));
  }
  std::cout << "{}\n" << std::flush;
  std::string operation;
  size_t host_limit = 0;
  for (int64_t nanoseconds = 0; std::cin >> operation >> host_limit >> nanoseconds;) {
    const size_t count = std::clamp(host_limit, first_index, first_index + host_count) - first_index;
    const std::vector<double> latencies =
        TRY(run_burst(std::span(hosts).first(count), operation, Deadline(std::chrono::nanoseconds(nanoseconds))));
    std::cout << nlohmann::json{{"latencies", latencies}, {"counters", collect_metric_totals()}} << '\n' << std::flush;
  }
  std::_Exit(0);  // The hosts would unregister one after another.
}

}  // namespace
}  // namespace sparsefs

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::cerr << "usage: emulated_hosts CONFIG FIRST_HOST_INDEX HOST_COUNT\n";
    return 2;
  }
  spdlog::set_level(spdlog::level::off);
  const auto status = sparsefs::run_hosts(arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]));
  if (!status) std::cerr << status.error().message << '\n';
  return status ? 0 : 1;
}
