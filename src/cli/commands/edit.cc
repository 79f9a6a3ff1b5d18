#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <iostream>

#include "base/process.h"
#include "base/spawn.h"
#include "cli/command.h"
#include "cli/edit_client.h"
#include "cli/output.h"

namespace sparsefs::cli {
namespace {

constexpr std::string_view kPlaceholder = "{}";
constexpr int kSignalExitStatusBase = 128;

// A path or an option's value, and not part of a script: `{}`, `{}/shard`, `of={}` or `--output={}/shard`.
bool is_path_argument(const std::string& argument) {
  const size_t position = argument.find(kPlaceholder);
  if (position == std::string::npos) return false;
  const size_t end = position + kPlaceholder.size();
  const auto is_name_character = [](unsigned char letter) {
    return std::isalnum(letter) || std::strchr("-_.", letter);
  };
  return (end == argument.size() || argument[end] == '/') &&
         (position == 0 ||
          (argument[position - 1] == '=' && std::ranges::all_of(argument.substr(0, position - 1), is_name_character)));
}

// A script may use `{}` for itself, so it is changed only if no other argument takes the path. It would interpret most
// other characters of a path.
Result<std::vector<std::string>> insert_path(std::vector<std::string> command, const std::string& path) {
  const bool has_path_argument = std::ranges::any_of(command, is_path_argument);
  const auto is_plain = [](unsigned char letter) { return std::isalnum(letter) || std::strchr("-_./+@:,=", letter); };
  for (std::string& argument : command) {
    if (has_path_argument) {
      if (is_path_argument(argument)) argument.replace(argument.find(kPlaceholder), kPlaceholder.size(), path);
      continue;
    }
    for (size_t position = 0; (position = argument.find(kPlaceholder, position)) != std::string::npos;) {
      if (!std::ranges::all_of(path, is_plain)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the path has special characters, so {{}} must be a separate argument, as in "
                          "sh -c 'command \"$1\"' sh {{}}");
      }
      argument.replace(position, kPlaceholder.size(), path);
    }
  }
  return command;
}

// A job that is told to stop often exits with 0 in the middle of its edit. The handler runs before waitpid() can
// return that status, which the stop token of the command does not guarantee.
std::atomic<int> received_signal = 0;
std::atomic<pid_t> child_pid = 0;

void forward_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  const pid_t pid = child_pid;
  // A scheduler sends these to ask a running job for a last save.
  const bool is_warning = pid != 0 && (signal_number == SIGUSR1 || signal_number == SIGUSR2);
  if (!is_warning) received_signal = signal_number;
  // A terminal signals the child too.
  if (pid != 0 && information->si_code != SI_KERNEL) ::kill(pid, signal_number);
}

void install_signal_handlers() {
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2}) {
    struct sigaction action = {};
    ::sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;
    action.sa_sigaction = forward_signal;
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    ::sigaction(signal_number, &action, nullptr);
  }
  std::signal(SIGPIPE, SIG_DFL);
  std::signal(SIGCHLD, SIG_DFL);
}

// Returns the status as a shell would, and 0 only if this process has received no stop signal either.
Result<int> run_child(std::vector<std::string> command) {
  if (received_signal != 0) return kSignalExitStatusBase + received_signal;
  const pid_t pid = child_pid = TRY(spawn_process(std::move(command)));
  if (received_signal != 0) ::kill(pid, received_signal);
  int wait_status = 0;
  const pid_t result = TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0));
  child_pid = 0;
  if (result < 0) return make_system_error("waitpid");
  if (WIFSIGNALED(wait_status)) return kSignalExitStatusBase + WTERMSIG(wait_status);
  return WEXITSTATUS(wait_status) == 0 && received_signal != 0 ? kSignalExitStatusBase + received_signal
                                                               : WEXITSTATUS(wait_status);
}

class EditCommand : public Command {
 public:
  void define_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", &path_, "A file, a directory or a new name on a mount");
    arguments.add_required("COMMAND", &command_, "After --: the command, in which {} stands for the working copy");
    arguments.add_optional("--replace", &replaces_head_, "Publish even if PATH has changed, and drop that change");
  }

  Status run(const std::stop_token& /*stop_token*/) override {
    install_signal_handlers();
    auto edit = TRY(EditClient::create(path_, replaces_head_));
    const int exit_status = TRY(run_child(TRY(insert_path(command_, TRY(edit->start())))));
    if (exit_status == 0) return edit->publish();
    edit.reset();
    std::cerr << kErrorPrefix
              << replace_control_characters(
                     std::format("the edit ended with status {}, so {} is unchanged", exit_status, path_.string()))
              << '\n';
    ::_exit(exit_status);
  }

 private:
  std::filesystem::path path_;
  std::vector<std::string> command_;
  bool replaces_head_ = false;
};

const CommandRegistration<EditCommand> registration("edit", "Run a command on a working copy, and publish it whole");

}  // namespace
}  // namespace sparsefs::cli
