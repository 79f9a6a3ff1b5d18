#pragma once

#include <array>
#include <format>
#include <optional>
#include <string_view>
#include <utility>

namespace sparsefs {

// The kinds of server process, in the order in which a cluster starts them.
enum class Role { kMeta, kStore, kMaintenance, kMount };

inline constexpr std::array kRoles = {Role::kMeta, Role::kStore, Role::kMaintenance, Role::kMount};

// Also the subcommand that runs the process.
constexpr std::string_view get_role_name(Role role) {
  return std::array<std::string_view, kRoles.size()>{"meta", "store", "maintenance", "mount"}[std::to_underlying(role)];
}

constexpr std::optional<Role> parse_role(std::string_view name) {
  for (const Role role : kRoles) {
    if (get_role_name(role) == name) return role;
  }
  return std::nullopt;
}

// For nlohmann::json.
void to_json(auto& json, Role role) { json = get_role_name(role); }
void from_json(const auto& json, Role& role) { role = parse_role(json.template get<std::string>()).value(); }

}  // namespace sparsefs

template <>
struct std::formatter<sparsefs::Role> : std::formatter<std::string_view> {
  auto format(sparsefs::Role role, auto& context) const {
    return std::formatter<std::string_view>::format(sparsefs::get_role_name(role), context);
  }
};
