#include <boost/unordered/unordered_flat_set.hpp>
#include <nlohmann/json.hpp>

#include "base/config_reader.h"
#include "cli/output.h"
#include "cli/tree_query.h"

namespace sparsefs::cli {
namespace {

struct DirectoryUsage {
  uint64_t file_count = 0;
  uint64_t size = 0;
  uint64_t stored_bytes = 0;

  void add_file(uint64_t file_size, uint64_t file_stored_bytes) {
    ++file_count;
    size += file_size;
    stored_bytes += file_stored_bytes;
  }
};

class DiskUsageCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("DIRECTORY", &directory_, "A directory on a mount");
    arguments.add_optional("--depth", &max_depth_, "How many levels of subdirectories to list");
    output_.define(arguments);
  }

  Status run(const std::stop_token& stop_token) override {
    usage_by_directory_[directory_] = {};
    const uint64_t denied_count = TRY(query_tree(directory_, {{"command", "chunks"}},
                                                 std::bind_front(&DiskUsageCommand::add_file, this), stop_token));
    nlohmann::json directories = nlohmann::json::array();
    TableRows rows{{"STORED", "SIZE", "FILES", "PATH"}};
    for (const auto& [path, usage] : usage_by_directory_) {
      directories.push_back({{"path", path.string()},
                             {"file_count", usage.file_count},
                             {"size", usage.size},
                             {"stored_bytes", usage.stored_bytes}});
      rows.push_back({format_byte_size(usage.stored_bytes), format_byte_size(usage.size),
                      std::to_string(usage.file_count), path.string()});
    }
    output_.print(directories, format_table(rows));
    return check_denied_count(denied_count);
  }

 private:
  void add_file(const std::filesystem::path& path, const struct stat& attributes, const nlohmann::json& chunks) {
    const nlohmann::json& fingerprints = chunks.at("fingerprints");
    const nlohmann::json& lengths = chunks.at("lengths");
    uint64_t stored_bytes = 0;
    for (size_t index = 0; index < fingerprints.size(); ++index) {
      if (counted_fingerprints_.insert(fingerprints.at(index).get<uint64_t>()).second) {
        stored_bytes += lengths.at(index).get<uint64_t>();
      }
    }
    std::filesystem::path ancestor = directory_;
    usage_by_directory_[ancestor].add_file(attributes.st_size, stored_bytes);
    const std::filesystem::path relative_directory = path.lexically_relative(directory_).parent_path();
    for (uint64_t depth = 0; const std::filesystem::path& name : relative_directory) {
      if (++depth > max_depth_) break;
      ancestor /= name;
      usage_by_directory_[ancestor].add_file(attributes.st_size, stored_bytes);
    }
  }

  std::filesystem::path directory_;
  uint64_t max_depth_ = 1;
  OutputFormat output_;
  boost::unordered_flat_set<uint64_t> counted_fingerprints_;
  std::map<std::filesystem::path, DirectoryUsage> usage_by_directory_;
};

const CommandRegistration<DiskUsageCommand> registration(
    "du", "Show the stored bytes of each directory, with history and drafts");

}  // namespace
}  // namespace sparsefs::cli
