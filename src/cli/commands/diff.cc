#include <print>

#include "base/config_reader.h"
#include "cli/output.h"
#include "cli/revision_argument.h"
#include "cli/snapshot_argument.h"
#include "cli/tree_diff.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

class DiffCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file or directory on a mount");
    arguments.add_optional(
        "FROM", &from_,
        std::format("Of a file: {} (default: head~1). Of a directory: a snapshot's name, or a path with a slash",
                    kRevisionArgumentHelp));
    arguments.add_optional("TO", &to_, "As FROM (default: head, or the directory itself)");
    arguments.add_optional("--json", &is_json_,
                           "Print an array of {offset, length}, or for a directory of {path, change}");
  }

  Status run(const std::stop_token& stop_token) override {
    if (is_directory_argument(path_)) return print_tree_changes(stop_token);
    const etcd::Sequence from = TRY(resolve_revision_argument(path_, from_.empty() ? "head~1" : from_));
    const etcd::Sequence to = TRY(resolve_revision_argument(path_, to_.empty() ? "head" : to_));
    const nlohmann::json ranges = TRY(query_ranges(from, to));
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
  Result<nlohmann::json> query_ranges(etcd::Sequence from, etcd::Sequence to) const {
    const File file = TRY(File::open(path_, O_RDONLY | O_NONBLOCK));
    nlohmann::json ranges = nlohmann::json::array();
    for (uint64_t offset = 0;;) {
      const nlohmann::json page = TRY(
          fuse::query_open_file(file, path_, {{"command", "diff"}, {"from", from}, {"to", to}, {"offset", offset}}));
      // A mount of 0.3.0 ignores the offset, and returns every range each time.
      if (page.empty() || page.front()["offset"].get<uint64_t>() < offset) return ranges;
      ranges.insert(ranges.end(), page.begin(), page.end());
      offset = page.back()["offset"].get<uint64_t>() + page.back()["length"].get<uint64_t>();
    }
  }

  Status print_tree_changes(const std::stop_token& stop_token) const {
    if (from_.empty()) return make_error(ErrorCode::kInvalidArgument, "for a directory, give a snapshot as FROM");
    const SnapshotDirectory directory(path_);
    const std::filesystem::path from = TRY(directory.resolve_snapshot_argument(from_));
    std::filesystem::path to = path_;
    if (!to_.empty()) to = TRY(directory.resolve_snapshot_argument(to_));
    nlohmann::json changes = nlohmann::json::array();
    TableRows rows;
    for (const TreeChange& change : TRY(compare_trees(from, to, /*may_be_removed=*/to_.empty(), stop_token))) {
      changes.push_back({{"path", change.path.string()}, {"change", change.kind}});
      rows.push_back({std::string(change.kind), change.path.string()});
    }
    OutputFormat{is_json_}.print(changes, format_table(rows));
    return {};
  }

  std::filesystem::path path_;
  std::string from_;
  std::string to_;
  bool is_json_ = false;
};

const CommandRegistration<DiffCommand> registration("diff", "List what changed between two revisions or snapshots");

}  // namespace
}  // namespace sparsefs::cli
