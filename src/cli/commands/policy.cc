#include "cli/output.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

void print_policy(const OutputFormat& output, const nlohmann::json& policy) {
  const nlohmann::json& own_keys = policy.at("own_keys");
  TableRows rows;
  for (const auto& [key, value] : policy.items()) {
    if (key == "own_keys") continue;
    std::string text = value.is_string() ? value.get<std::string>() : value.dump();
    if (value.is_null()) text = key == "keep_revisions" ? "the cluster's retention" : "none";
    rows.push_back({key, text});
    if (std::ranges::contains(own_keys, nlohmann::json(key))) rows.back().emplace_back("(set here)");
  }
  output.print(policy, format_table(rows));
}

class PolicySetCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("DIRECTORY", &directory_, "A directory on a mount");
    arguments.add_required(
        "SETTINGS", &settings_,
        "KEY=VALUE: commit=close|fsync|always, conflict=replace|refuse|append, visibility=host|open, "
        "locks=cluster|lmdb, keep_revisions=COUNT, keep_for=DURATION. The value inherit removes a key");
    output_.define(arguments);
  }

  Status run(const std::stop_token&) override {
    nlohmann::json values = nlohmann::json::object();
    for (const std::string& setting : settings_) {
      const size_t separator = setting.find('=');
      const bool is_printable = std::ranges::all_of(setting, [](char byte) { return byte >= ' ' && byte <= '~'; });
      if (separator == std::string::npos || !is_printable) {
        return make_error(ErrorCode::kInvalidArgument, "'{}' is not KEY=VALUE, such as commit=fsync", setting);
      }
      values[setting.substr(0, separator)] = setting.substr(separator + 1);
    }
    print_policy(output_, TRY(fuse::query_mount(directory_, {{"command", "set_policy"}, {"values", values}})));
    return {};
  }

 private:
  std::filesystem::path directory_;
  std::vector<std::string> settings_;
  OutputFormat output_;
};

class PolicyShowCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file or a directory on a mount");
    output_.define(arguments);
  }

  Status run(const std::stop_token&) override {
    print_policy(output_, TRY(fuse::query_mount(path_, {{"command", "policy"}})));
    return {};
  }

 private:
  std::filesystem::path path_;
  OutputFormat output_;
};

const CommandRegistration<PolicySetCommand> set_registration(
    "policy set", "Set the policy of a directory and of everything below it");
const CommandRegistration<PolicyShowCommand> show_registration("policy show", "Show the policy in effect for a path");

}  // namespace
}  // namespace sparsefs::cli
