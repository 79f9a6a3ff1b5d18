#include <nlohmann/json.hpp>

#include "cli/connection.h"
#include "cli/output.h"
#include "deploy/plan.h"

namespace sparsefs::cli {
namespace {

class CheckConfigCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    output_.define(arguments);
  }

  Status run(const std::stop_token&) override {
    ConfigReader reader = TRY(config_arguments_.load());
    if (reader.has_section("deploy")) {
      TRY(deploy::plan_deployment(reader));
    } else {
      TRY(config::parse_config(reader));
    }
    TableRows rows;
    for (const auto& [key, value] : reader.get_effective_values()) rows.push_back({key, value});
    output_.print(reader.get_effective_values(), format_table(rows));
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  OutputFormat output_;
};

const CommandRegistration<CheckConfigCommand> registration("check-config",
                                                           "Check a config file, and print the value of every key");

}  // namespace
}  // namespace sparsefs::cli
