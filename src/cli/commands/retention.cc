#include "metadata/history/retention.h"

#include <nlohmann/json.hpp>

#include "cli/connection.h"
#include "cli/output.h"

namespace sparsefs::cli {
namespace {

class RetentionCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    config_arguments_.define(arguments);
    arguments.add_optional("--keep", &keep_count_, "Sets the revisions to keep per file, from the next collection on");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    if (keep_count_) TRY(metadata::validate_keep_revisions(*keep_count_, "--keep"));
    const config::Config config = TRY(load_config(config_arguments_));
    const Connection connection = TRY(connect_to_metadata(config, stop_token));
    const CallContext context{make_deadline(config.connect_timeout), Priority::kCommit, stop_token};
    if (keep_count_) TRY(metadata::set_retention(*connection.etcd, *keep_count_, context));
    const auto setting = TRY(metadata::read_retention(*connection.etcd, context));
    if (!setting) {
      output_.print({{"keep_revisions", nullptr}, {"source", nullptr}},
                    "The cluster has no retention yet. Maintenance stores its own when it starts.\n");
      return {};
    }
    const std::string_view source = metadata::get_source_name(setting->source);
    output_.print(
        {{"keep_revisions", setting->keep_revisions}, {"source", source}},
        std::format("The cluster keeps {} revisions per file (source: {}).\n", setting->keep_revisions, source));
    return {};
  }

 private:
  ConfigArguments config_arguments_;
  std::optional<uint64_t> keep_count_;
  OutputFormat output_;
};

const CommandRegistration<RetentionCommand> registration("retention", "Show or set the revisions kept per file");

}  // namespace
}  // namespace sparsefs::cli
