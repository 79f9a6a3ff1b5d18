#include <nlohmann/json.hpp>

#include "base/config_reader.h"
#include "cli/author_columns.h"
#include "cli/output.h"
#include "cli/tree_query.h"

namespace sparsefs::cli {
namespace {

class DraftsCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("DIRECTORY", &directory_, "A directory on a mount");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    nlohmann::json drafts = nlohmann::json::array();
    TableRows rows{{"PATH", "SEQUENCE", "SIZE", "HOST", "TIME", "USER", "JOB", "COMMAND"}};
    const auto add_drafts = [&](const std::filesystem::path& path, const struct stat&, const nlohmann::json& history) {
      for (const nlohmann::json& entry : history) {
        if (entry.at("was_head").get<bool>() || entry.value("published_sequence", nlohmann::json()).is_number())
          continue;
        drafts.push_back(entry);
        drafts.back()["path"] = path.string();
        const auto [user, job, command] = format_author_columns(entry);
        rows.push_back({path.string(), entry.at("sequence").dump(), format_byte_size(entry.at("size").get<uint64_t>()),
                        entry.at("host").get<std::string>(), entry.at("time").get<std::string>(), user, job, command});
      }
    };
    const uint64_t denied_count = TRY(query_tree(directory_, {{"command", "log"}}, add_drafts, stop_token));
    output_.print(drafts, format_table(rows));
    return check_denied_count(denied_count);
  }

 private:
  std::filesystem::path directory_;
  OutputFormat output_;
};

const CommandRegistration<DraftsCommand> registration("drafts", "List the unpublished drafts below a directory");

}  // namespace
}  // namespace sparsefs::cli
