#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace sparsefs::cli {

// Marks an argument that takes a size such as "4GiB".
struct ByteSizeArgument {
  uint64_t* value;
};

// The arguments of one subcommand. It keeps CLI11, which is slow to compile, inside command_line.cc.
struct Arguments {
  // A bool is a flag; a vector takes a repeated option, or all remaining positional arguments.
  using Target = std::variant<bool*, uint64_t*, std::optional<uint64_t>*, double*, std::string*, std::filesystem::path*,
                              std::vector<std::string>*, Duration*, ByteSizeArgument>;
  struct Argument {
    std::string name;  // "--option", "-o,--option" or "POSITIONAL".
    Target target;     // Its initial value is the default.
    std::string help;
    bool is_required = false;
  };

  void add_optional(std::string name, Target target, std::string help) {
    list.push_back({std::move(name), target, std::move(help), false});
  }
  void add_required(std::string name, Target target, std::string help) {
    list.push_back({std::move(name), target, std::move(help), true});
  }

  std::vector<Argument> list;
};

// A subcommand. Its file defines a subclass and a CommandRegistration at namespace scope.
class Command {
 public:
  virtual ~Command() = default;

  virtual void define_arguments(Arguments& arguments) = 0;
  // SIGTERM and SIGINT request a stop. An error is printed, and makes the exit status 1.
  virtual Status run(const std::stop_token& stop_token) = 0;
};

struct RegisteredCommand {
  std::string name;  // "stats" or "cluster up".
  std::string description;
  std::unique_ptr<Command> command;
};

std::vector<RegisteredCommand>& get_registered_commands();

template <typename CommandType>
struct CommandRegistration {
  CommandRegistration(const char* name, const char* description) noexcept {
    get_registered_commands().push_back({name, description, std::make_unique<CommandType>()});
  }
};

// Runs the subcommand that `argv` names, and returns the exit status: 0, 1 for a failure, 2 for bad arguments.
int run_command_line(int argc, char** argv, const std::stop_token& stop_token);

}  // namespace sparsefs::cli
