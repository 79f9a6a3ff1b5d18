#include "cli/command.h"
#include "cli/edit_client.h"

namespace sparsefs::cli {
namespace {

class MergeCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("TARGET", &target_path_, "A file on a mount");
    arguments.add_required("CLONE", &clone_paths_, "Files that `sparsefs clone` has made of the head of TARGET");
    arguments.add_optional("--replace", &replaces_head_, "Commit even if the head has moved, and drop its changes");
  }

  Status run(const std::stop_token& stop_token) override {
    const auto edit = TRY(EditClient::create(target_path_, replaces_head_));
    TRY(edit->start_merge(clone_paths_));
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "interrupted");
    return edit->publish();
  }

 private:
  std::filesystem::path target_path_;
  std::vector<std::string> clone_paths_;
  bool replaces_head_ = false;
};

const CommandRegistration<MergeCommand> registration("merge", "Commit the changes of clones to their origin at once");

}  // namespace
}  // namespace sparsefs::cli
