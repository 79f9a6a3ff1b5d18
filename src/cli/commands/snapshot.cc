#include "base/config_reader.h"
#include "cli/output.h"
#include "cli/snapshot_argument.h"
#include "etcd/etcd_gateway.h"

namespace sparsefs::cli {
namespace {

using nlohmann::json;

json encode_snapshot(const SnapshotDirectory& directory, json snapshot) {
  snapshot.update({{"name", etcd::decode_base64(snapshot["name"].get<std::string>())},
                   {"directory", directory.get_directory_path(snapshot).string()},
                   {"path", directory.get_contents_path(snapshot).string()}});
  snapshot.erase("qualified_name");
  return snapshot;
}

class CreateCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("DIRECTORY", &path_, "A directory on a mount");
    arguments.add_required("NAME", &name_, "Any file name");
    output_.define(arguments);
  }

  Status run(const std::stop_token&) override {
    const SnapshotDirectory directory(path_);
    if (directory.is_removed()) return make_error(ErrorCode::kNotFound, "{} does not exist", path_.string());
    const json snapshot = encode_snapshot(directory, TRY(directory.run_query("create", name_)));
    const std::string text = std::format("created {}: {} entries, {}", snapshot["path"].get<std::string>(),
                                         snapshot["entries"].get<uint64_t>(), format_byte_size(snapshot["size"]));
    output_.print(snapshot, format_table({{text}}));
    return {};
  }

 private:
  std::filesystem::path path_;
  std::string name_;
  OutputFormat output_;
};

class ListCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_optional("DIRECTORY", &path_, "A directory on a mount, which may have been removed");
    output_.define(arguments);
  }

  Status run(const std::stop_token&) override {
    const SnapshotDirectory directory(path_);
    json snapshots = TRY(directory.run_query("list"));
    TableRows rows{{"NAME", "ID", "TIME", "UID", "ENTRIES", "SIZE", "DIRECTORY", "PATH"}};
    for (json& snapshot : snapshots) {
      snapshot = encode_snapshot(directory, snapshot);
      rows.push_back({snapshot["name"], snapshot["id"].dump(), snapshot["time"], snapshot["uid"].dump(),
                      snapshot["entries"].dump(), format_byte_size(snapshot["size"]), snapshot["directory"],
                      snapshot["path"]});
    }
    output_.print(snapshots, format_table(rows));
    return {};
  }

 private:
  std::filesystem::path path_ = ".";
  OutputFormat output_;
};

class DeleteCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("DIRECTORY", &path_, "A directory on a mount, which may have been removed");
    arguments.add_required("NAME", &name_, "The snapshot's name, or NAME@ID");
  }

  Status run(const std::stop_token&) override {
    TRY(SnapshotDirectory(path_).run_query("delete", name_));
    return {};
  }

 private:
  std::filesystem::path path_;
  std::string name_;
};

const CommandRegistration<CreateCommand> create_registration("snapshot create", "Retain a directory tree as it is now");
const CommandRegistration<ListCommand> list_registration("snapshot list",
                                                         "List the snapshots at and below a directory");
const CommandRegistration<DeleteCommand> delete_registration("snapshot delete", "Delete a snapshot");

}  // namespace
}  // namespace sparsefs::cli
