#include <fcntl.h>

#include <print>

#include "base/file.h"
#include "cli/command.h"
#include "cli/revision_argument.h"
#include "fuse/control_client.h"

namespace sparsefs::cli {
namespace {

class RestoreCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file on a mount");
    arguments.add_required("REVISION", &revision_, std::format("The revision to restore: {}", kRevisionArgumentHelp));
  }

  Status run(const std::stop_token&) override {
    const etcd::Sequence sequence = TRY(resolve_revision_argument(path_, revision_));
    const etcd::Sequence new_sequence =
        TRY(fuse::query_mount(path_, {{"command", "restore"}, {"sequence", sequence}}, O_RDWR));
    // An open replaces the attributes that this host has cached.
    std::ignore = File::open(path_, O_RDONLY);
    std::println("restored sequence {} of {} as sequence {}", sequence, path_.string(), new_sequence);
    return {};
  }

 private:
  std::filesystem::path path_;
  std::string revision_;
};

const CommandRegistration<RestoreCommand> registration("restore", "Commit a retained revision of a file again");

}  // namespace
}  // namespace sparsefs::cli
