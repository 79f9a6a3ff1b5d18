#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/units.h"
#include "cli/command.h"

namespace sparsefs::cli {

// Bytes that are not UTF-8 become U+FFFD.
void print_json(const nlohmann::json& value);

// The --json argument of a query.
struct OutputFormat {
  bool is_json = false;

  void define(Arguments& arguments);
  // Prints one of two forms of the same result.
  void print(const nlohmann::json& value, std::string_view text) const;
};

using TableRows = std::vector<std::vector<std::string>>;
// Aligns the columns, and replaces control characters, which a terminal would interpret.
std::string format_table(const TableRows& rows);

// Replaces each byte of a control character by '?', so that a file name cannot forge a line or control the terminal.
std::string replace_control_characters(std::string text, bool keeps_line_breaks = false);

}  // namespace sparsefs::cli
