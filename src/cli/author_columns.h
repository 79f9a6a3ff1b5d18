#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace sparsefs::cli {

// An unknown value is "-".
struct AuthorColumns {
  std::string user = "-";  // The name that this host has for the user ID, or else the number.
  std::string job = "-";
  std::string command = "-";
};

// `entry` is from the reply to a "log" query.
AuthorColumns format_author_columns(const nlohmann::json& entry);

}  // namespace sparsefs::cli
