#pragma once

#include "base/process.h"
#include "base/role.h"
#include "cli/connection.h"

namespace sparsefs::cli {

// A subcommand that runs one node until a stop request. It loads the config, serves metrics and reports readiness.
class ServerCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override { config_arguments_.define(arguments); }
  Status run(const std::stop_token& stop_token) override;

 protected:
  explicit ServerCommand(Role role) : role_(role) {}

  // Precedes the start of any server. `notifier` lives until run_server() returns.
  virtual Status prepare_start(const config::Config&, const ReadinessNotifier& /*notifier*/, const std::stop_token&) {
    return {};
  }
  virtual Status run_server(const config::Config& config, const std::function<void()>& on_ready,
                            const std::stop_token& stop_token) = 0;

  ConfigArguments config_arguments_;

 private:
  const Role role_;
};

}  // namespace sparsefs::cli
