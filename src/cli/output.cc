#include "cli/output.h"

#include <algorithm>
#include <cctype>
#include <format>
#include <iostream>
#include <nlohmann/json.hpp>

namespace sparsefs::cli {

void print_json(const nlohmann::json& value) {
  std::cout << value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
}

void OutputFormat::define(Arguments& arguments) { arguments.add_optional("--json", &is_json, "Print JSON"); }

void OutputFormat::print(const nlohmann::json& value, std::string_view text) const {
  if (is_json) return print_json(value);
  std::cout << text << std::flush;
}

std::string replace_control_characters(std::string text, bool keeps_line_breaks) {
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    if (byte == 0xc2 && (text[index + 1] & 0xe0) == 0x80) text.replace(index, 2, "??");  // U+0080 to U+009F.
    if (std::iscntrl(byte) && (byte != '\n' || !keeps_line_breaks)) text[index] = '?';
  }
  return text;
}

std::string format_table(const TableRows& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += row[column] + std::string(widths[column] + 2 - row[column].size(), ' ');
    }
    line = replace_control_characters(std::move(line));
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

}  // namespace sparsefs::cli
