#include <print>

#include "base/config_reader.h"
#include "cli/command.h"
#include "cli/revision_argument.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

class DiffCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file on a mount");
    arguments.add_optional("FROM", &from_, std::format("The first revision: {}", kRevisionArgumentHelp));
    arguments.add_optional("TO", &to_, "The second revision");
    arguments.add_optional("--json", &is_json_, "Print an array of {offset, length}");
  }

  Status run(const std::stop_token&) override {
    const etcd::Sequence from = TRY(resolve_revision_argument(path_, from_));
    const etcd::Sequence to = TRY(resolve_revision_argument(path_, to_));
    const nlohmann::json ranges = TRY(fuse::query_mount(path_, {{"command", "diff"}, {"from", from}, {"to", to}}));
    if (is_json_) {
      std::println("{}", ranges.dump());
      return {};
    }
    uint64_t changed_bytes = 0;
    std::println("{:>16} {:>16}", "OFFSET", "LENGTH");
    for (const nlohmann::json& range : ranges) {
      changed_bytes += range["length"].get<uint64_t>();
      std::println("{:>16} {:>16}", range["offset"].get<uint64_t>(), range["length"].get<uint64_t>());
    }
    std::println("{} in {} range(s) between sequences {} and {}", format_byte_size(changed_bytes), ranges.size(), from,
                 to);
    return {};
  }

 private:
  std::filesystem::path path_;
  std::string from_ = "head~1";
  std::string to_ = "head";
  bool is_json_ = false;
};

const CommandRegistration<DiffCommand> registration("diff", "List the ranges that changed between two revisions");

}  // namespace
}  // namespace sparsefs::cli
