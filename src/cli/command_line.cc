#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <cmath>
#include <iostream>
#include <map>

#include "base/config_reader.h"
#include "base/process.h"
#include "cli/command.h"
#include "cli/output.h"

namespace sparsefs::cli {
namespace {

constexpr int kUsageExitStatus = 2;

template <typename Number>
Result<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end() && std::isfinite(number) && !std::signbit(number)) return number;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a non-negative {}", text,
                    std::is_integral_v<Number> ? "integer" : "number");
}

// Adds one argument to a subcommand, according to the type of its target.
struct OptionBuilder {
  CLI::App& app;
  const Arguments::Argument& argument;

  template <typename Value, typename Parser>
  CLI::Option* add_parsed(Value* value, Parser parser, const char* type_name, const std::string& default_text) const {
    const auto assign = [value, parser, name = argument.name](const std::string& text) {
      auto parsed = parser(text);
      if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
      *value = *std::move(parsed);
    };
    CLI::Option* option = app.add_option_function<std::string>(argument.name, assign, argument.help);
    return option->type_name(type_name)->default_str(*value == Value() ? "" : default_text);
  }

  CLI::Option* operator()(bool* value) const { return app.add_flag(argument.name, *value, argument.help); }
  CLI::Option* operator()(uint64_t* value) const {
    return add_parsed(value, parse_number<uint64_t>, "N", std::to_string(*value));
  }
  CLI::Option* operator()(std::optional<uint64_t>* value) const {
    return add_parsed(value, parse_number<uint64_t>, "N", "");
  }
  CLI::Option* operator()(double* value) const {
    return add_parsed(value, parse_number<double>, "NUMBER", std::format("{}", *value));
  }
  CLI::Option* operator()(std::string* value) const {
    return app.add_option(argument.name, *value, argument.help)->capture_default_str();
  }
  CLI::Option* operator()(std::filesystem::path* value) const {
    const auto parse_path = [](const std::string& text) -> Result<std::filesystem::path> {
      if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
      return text;
    };
    return add_parsed(value, parse_path, "PATH", value->string());
  }
  CLI::Option* operator()(std::vector<std::string>* value) const {
    // Takes the raw strings: CLI11's own vector conversion would split a file named "[a,b]".
    const auto assign = [value](const CLI::results_t& texts) {
      *value = texts;
      return true;
    };
    CLI::Option* option = app.add_option(argument.name, assign, argument.help)->type_name("TEXT");
    if (!argument.name.starts_with('-')) option->expected(1, CLI::detail::expected_max_vector_size)->allow_extra_args();
    return option->take_all();
  }
  CLI::Option* operator()(Duration* value) const {
    return add_parsed(value, parse_duration, "DURATION", format_duration(*value));
  }
  CLI::Option* operator()(ByteSizeArgument size) const {
    return add_parsed(size.value, parse_byte_size, "SIZE", format_byte_size(*size.value));
  }
};

// Returns the command of each subcommand. A group such as "cluster" is described by its members' names.
std::map<const CLI::App*, Command*> add_subcommands(CLI::App& root) {
  std::map<const CLI::App*, Command*> commands;
  std::ranges::sort(get_registered_commands(), {}, &RegisteredCommand::name);
  for (const auto& [name, description, command] : get_registered_commands()) {
    CLI::App* parent = &root;
    const size_t separator = name.find(' ');
    const std::string last_word = name.substr(separator + 1);
    if (separator != std::string::npos) {
      parent = root.get_subcommand_no_throw(name.substr(0, separator));
      if (!parent) parent = root.add_subcommand(name.substr(0, separator));
      const std::string& group_description = parent->get_description();
      if (!commands.contains(parent)) {
        parent->description(
            std::format("{}{}{}", group_description, group_description.empty() ? "Subcommands: " : ", ", last_word));
      }
    }
    CLI::App* app = parent->add_subcommand(last_word, description);
    Arguments arguments;
    command->define_arguments(arguments);
    for (const Arguments::Argument& argument : arguments.list) {
      std::visit(OptionBuilder{*app, argument}, argument.target)->required(argument.is_required);
    }
    commands[app] = command.get();
  }
  return commands;
}

}  // namespace

std::vector<RegisteredCommand>& get_registered_commands() {
  static std::vector<RegisteredCommand> commands;
  return commands;
}

int run_command_line(int argc, char** argv, const std::stop_token& stop_token) {
  CLI::App root("A shared filesystem for editing very large files in place.", "sparsefs");
  root.set_version_flag("--version", "sparsefs " SPARSEFS_VERSION);
  root.require_subcommand(0, 1);
  root.failure_message([](const CLI::App* app, const CLI::Error& error) {
    return CLI::FailureMessage::simple(app, CLI::Error(error.get_name(), replace_control_characters(error.what())));
  });
  const auto commands = add_subcommands(root);
  try {
    root.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return root.exit(error) == 0 ? 0 : kUsageExitStatus;
  }

  const CLI::App* selected = &root;
  while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
  if (!commands.contains(selected)) {
    std::cerr << root.help();
    return kUsageExitStatus;
  }
  Status status = commands.at(selected)->run(stop_token);
  if (status && !std::cout.flush() && errno != EPIPE) status = make_system_error("cannot write to standard output");
  if (status) return 0;
  // Only the problems of a config and the logs of a cluster's processes have several lines.
  const bool keeps_line_breaks =
      selected->get_option_no_throw("--set") != nullptr || selected->get_option_no_throw("--dir") != nullptr;
  std::cerr << kErrorPrefix << replace_control_characters(status.error().message, keeps_line_breaks) << '\n';
  return 1;
}

}  // namespace sparsefs::cli
