#include "base/config_reader.h"
#include "cli/author_columns.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/revision_argument.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

std::string make_note(const nlohmann::json& entry) {
  const auto base = entry.at("base_sequence").get<uint64_t>();
  const auto replaced = entry.at("replaced_sequence").get<uint64_t>();
  if (const auto sequence = entry.value("published_sequence", nlohmann::json()); sequence.is_number()) {
    return "draft: published as " + sequence.dump();
  }
  if (!entry.at("was_head").get<bool>()) return "draft: never the head";
  if (base == replaced) return "";
  return std::format("replaced {}, but was based on {}", replaced, base == 0 ? "the empty file" : std::to_string(base));
}

class LogCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file in a mount");
    output_.define(arguments);
  }

  Status run(const std::stop_token&) override {
    const nlohmann::json history = TRY(fuse::query_mount(path_, {{"command", "log"}}));
    TableRows rows{{"SEQUENCE", "REVISION", "SIZE", "HOST", "TIME", "SYNCED", "USER", "JOB", "COMMAND", "NOTE"}};
    for (const nlohmann::json& entry : history) {
      const bool is_synced = entry.value("is_synced", entry.at("was_head").get<bool>());  // A 0.2.0 mount omits it.
      const auto [user, job, command] = format_author_columns(entry);
      rows.push_back(
          {entry.at("sequence").dump(), entry.at("revision").get<std::string>().substr(0, kShortRevisionLength),
           format_byte_size(entry.at("size").get<uint64_t>()), entry.at("host").get<std::string>(),
           entry.at("time").get<std::string>(), is_synced ? "yes" : "no", user, job, command, make_note(entry)});
    }
    output_.print(history, format_table(rows));
    return {};
  }

 private:
  std::filesystem::path path_;
  OutputFormat output_;
};

const CommandRegistration<LogCommand> registration("log", "Print a file's revisions, newest first");

}  // namespace
}  // namespace sparsefs::cli
