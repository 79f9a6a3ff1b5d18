#include "cli/output.h"
#include "cli/tree_entry.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

class HoldersCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file in a mount");
    output_.define(arguments);
  }

  // The query goes to the file's directory, because an open of the file would make this host a holder.
  Status run(const std::stop_token&) override {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(path_, error);
    if (error) return make_error(ErrorCode::kNotFound, "cannot resolve {}: {}", path_.string(), error.message());
    const OpenDirectory directory = TRY(OpenDirectory::open(path.parent_path()));
    const struct stat attributes = TRY(directory.read_entry_attributes(path.filename()));
    if (!S_ISREG(attributes.st_mode)) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path_.string());
    }
    const nlohmann::json holders =
        TRY(fuse::query_open_file(directory.file, path_, {{"command", "holders"}, {"inode", attributes.st_ino}}));
    TableRows rows{{"HOST", "OPEN", "LOCK"}};
    for (const nlohmann::json& holder : holders) {
      std::string locks;
      for (const nlohmann::json& kind : holder.at("locks"))
        locks += (locks.empty() ? "" : ",") + kind.get<std::string>();
      rows.push_back({holder.at("host").get<std::string>(), holder.at("is_open").get<bool>() ? "yes" : "no",
                      locks.empty() ? "-" : locks});
    }
    output_.print(holders, format_table(rows));
    return {};
  }

 private:
  std::filesystem::path path_;
  OutputFormat output_;
};

const CommandRegistration<HoldersCommand> registration("holders", "List the hosts that have a file open or locked");

}  // namespace
}  // namespace sparsefs::cli
