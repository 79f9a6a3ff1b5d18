#include <iostream>
#include <map>

#include "cli/command.h"

// The man page and the shell completion are generated from the registered subcommands, so they cannot go stale.
namespace sparsefs::cli {
namespace {

std::vector<Arguments::Argument> list_arguments(Command& command) {
  Arguments arguments;
  command.define_arguments(arguments);
  return arguments.list;
}

std::string escape_roff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char character : text) {
    escaped += character == '\\' ? "\\e" : character == '-' ? "\\-" : std::string(1, character);
  }
  return escaped;
}

constexpr std::string_view kManualHeader = R"(.TH SPARSEFS 1
.SH NAME
sparsefs \- shared filesystem for editing very large files in place
.SH SYNOPSIS
.B sparsefs
.I command
.RI [ arguments ]
.SH DESCRIPTION
sparsefs is a FUSE filesystem. Each fsync or close commits a host's writes to a file as one atomic revision, and
uploads only the bytes that were written. Across hosts, the last commit wins as a whole.
.SH COMMANDS
)";

constexpr std::string_view kManualFooter = R"(.SH EXIT STATUS
0 on success, 1 on failure, 2 for a command line that does not parse.
.SH ENVIRONMENT
.TP
.B SPARSEFS_LOG_LEVEL
debug, info (the default), warn or error.
.SH FILES
.TP
.I /etc/sparsefs/sparsefs.toml
The default config file.
.TP
.I /usr/share/doc/sparsefs/
The manual, with every config key.
)";

class ManualCommand : public Command {
 public:
  void define_arguments(Arguments&) override {}

  Status run(const std::stop_token&) override {
    std::cout << kManualHeader;
    for (const auto& [name, description, command] : get_registered_commands()) {
      std::cout << std::format(".SS sparsefs {}\n{}.\n", escape_roff(name), escape_roff(description));
      for (const Arguments::Argument& argument : list_arguments(*command)) {
        const bool takes_value = argument.name.starts_with('-') && !std::holds_alternative<bool*>(argument.target);
        std::cout << std::format(".TP\n\\fB{}\\fR{}\n{}{}\n", escape_roff(argument.name),
                                 takes_value ? " \\fIvalue\\fR" : "", escape_roff(argument.help),
                                 argument.is_required ? " (required)" : "");
      }
    }
    std::cout << kManualFooter;
    return {};
  }
};

class CompletionCommand : public Command {
 public:
  void define_arguments(Arguments&) override {}

  Status run(const std::stop_token&) override {
    // The candidates after each sequence of command words. A positional argument falls back to file names.
    std::map<std::string, std::string, std::greater<>> candidates;
    for (const auto& [name, description, command] : get_registered_commands()) {
      const size_t separator = name.find(' ');
      const std::string first_word = name.substr(0, separator) + " ";
      if (!candidates.contains(first_word)) candidates[""] += first_word;
      if (separator != std::string::npos) candidates[first_word] += name.substr(separator + 1) + " ";
      candidates[name + " "] += "--help ";
      for (const Arguments::Argument& argument : list_arguments(*command)) {
        if (argument.name.contains("--"))
          candidates[name + " "] += argument.name.substr(argument.name.find("--")) + " ";
      }
    }
    std::cout << "_sparsefs() {\n  local words current=${COMP_WORDS[COMP_CWORD]}\n"
                 "  case \"${COMP_WORDS[*]:1:COMP_CWORD-1} \" in\n";
    for (const auto& [prefix, words] : candidates) {
      const char* condition = words.starts_with('-') ? "[[ $current == -* ]] && " : "";
      std::cout << std::format("    '{}'*) {}words='{}' ;;\n", prefix, condition, words);
    }
    std::cout << "  esac\n  mapfile -t COMPREPLY < <(compgen -W \"$words\" -- \"$current\")\n}\n"
                 "complete -o default -F _sparsefs sparsefs\n";
    return {};
  }
};

const CommandRegistration<ManualCommand> manual_registration("manual", "Print the man page");
const CommandRegistration<CompletionCommand> completion_registration("completion", "Print the bash completion script");

}  // namespace
}  // namespace sparsefs::cli
