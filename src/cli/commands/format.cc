#include <print>

#include "cli/connection.h"
#include "cli/filesystem_creation.h"

namespace sparsefs::cli {
namespace {

class FormatCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("--stores", &store_node_count_,
                           "Wait until this many store nodes have joined (default: the fragments of a chunk)");
    arguments.add_optional("--if-requested", &needs_request_,
                           "Do nothing unless `sparsefs deploy` has left a request beside the config file");
  }

  Status run(const std::stop_token& stop_token) override {
    const config::Config config = TRY(load_config(config_arguments_));
    if (needs_request_) return create_requested_filesystem(config, config_arguments_.path.parent_path(), stop_token);
    const bool is_new = TRY(create_filesystem(
        config, store_node_count_.value_or(config.store.data_fragments + config.store.parity_fragments), stop_token));
    std::println("{}", is_new ? "Created an empty filesystem." : "The cluster has a filesystem; nothing was changed.");
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  std::optional<uint64_t> store_node_count_;
  bool needs_request_ = false;
};

const CommandRegistration<FormatCommand> registration("format", "Create the filesystem of a new cluster");

}  // namespace
}  // namespace sparsefs::cli
