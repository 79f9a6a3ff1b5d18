#include "cli/server_command.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/metrics.h"
#include "base/process.h"
#include "net/metrics_server.h"

namespace sparsefs::cli {

Status ServerCommand::run(const std::stop_token& stop_token) {
  const ReadinessNotifier notifier;
  const std::stop_callback log_stop(stop_token,
                                    [this] { spdlog::info("{} received SIGTERM or SIGINT", get_role_name(role_)); });
  const config::Config config = TRY(load_config(config_arguments_));
  TRY(prepare_start(config, notifier, stop_token));
  prometheus::Gauge& readiness =
      get_gauge("node_ready", "1 once the node serves requests", {{"role", std::string(get_role_name(role_))}});
  get_gauge("node_start_time_seconds", "Unix time at which the process started").SetToCurrentTime();
  std::unique_ptr<net::HttpServer> metrics_server;
  if (!config.metrics_listen_address.empty())
    metrics_server = TRY(net::start_metrics_server(config.metrics_listen_address));
  // glibc keeps the peak of each thread's arena, so large commits on changing threads would add up to gigabytes.
  const std::jthread heap_trimmer([](const std::stop_token& token) {
    while (sleep_unless_stopped(std::chrono::seconds(5), token)) {
      trim_buffer_pool();
      malloc_trim(0);
    }
  });
  const auto on_ready = [&] {
    spdlog::info("{} is ready", get_role_name(role_));
    readiness.Set(1);
    notifier.notify_ready();
  };
  return run_server(config, on_ready, stop_token);
}

}  // namespace sparsefs::cli
