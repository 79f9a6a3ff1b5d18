#include "deploy/host_list.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "net/socket.h"

namespace sparsefs::deploy {
namespace {

constexpr size_t kMaxNodeCountPerRole = 10000;

std::optional<uint32_t> parse_range_bound(std::string_view text) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// Appends "gpu-08", "gpu-09" and "gpu-10" for "gpu-[08-10]".
Status expand_ranges(const std::string& pattern, std::vector<std::string>& output) {
  if (output.size() == kMaxNodeCountPerRole) {
    return make_error(ErrorCode::kTooLarge, "more than {} entries", kMaxNodeCountPerRole);
  }
  const size_t open = pattern.find('[');
  if (open == std::string::npos) {
    output.push_back(pattern);
    return {};
  }
  const size_t dash = pattern.find('-', open);
  const size_t close = pattern.find(']', dash);
  const auto first = parse_range_bound(pattern.substr(open + 1, dash - open - 1));
  const auto last = parse_range_bound(pattern.substr(dash + 1, close - dash - 1));
  if (close == std::string::npos || !first || !last || *first > *last) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' has no valid range such as [01-12]", pattern);
  }
  for (uint64_t number = *first; number <= *last; ++number) {
    const std::string digits = std::format("{:0{}}", number, dash - open - 1);
    TRY(expand_ranges(pattern.substr(0, open) + digits + pattern.substr(close + 1), output));
  }
  return {};
}

Status check_host(const std::string& host, const std::string& name) {
  if (net::is_ip_address(host)) return {};
  const auto is_name_byte = [](unsigned char byte) {
    return std::isalnum(byte) || byte == '-' || byte == '.' || byte == '_';
  };
  // The resolver reads "29" and "10.0.0.010" as other addresses, and no top-level domain is a number.
  const std::string last_label = host.substr(host.rfind('.') + 1);
  const bool is_numeric = !last_label.empty() && last_label.find_first_not_of("0123456789") == std::string::npos;
  if (std::isalnum(static_cast<unsigned char>(host[0])) && std::ranges::all_of(host, is_name_byte) && !is_numeric)
    return {};
  return make_error(ErrorCode::kInvalidArgument, "'{}' is no host name or IP address{}{}", host,
                    host == name ? "" : std::format(", in '{}'", name),
                    is_numeric ? ": write addresses as in 10.0.0.[8-13], with no leading zero or prefix length" : "");
}

Result<HostEntry> parse_host_entry(const std::string& name, const std::string& pattern) {
  const size_t slash = name.find('/');
  HostEntry entry{name.substr(slash + 1), slash == std::string::npos ? "" : name.substr(0, slash), pattern};
  TRY(check_host(entry.host, name));
  if (!std::ranges::all_of(entry.rack, [](unsigned char byte) { return std::isgraph(byte); })) {
    return make_error(ErrorCode::kInvalidArgument, "the rack of '{}' must be printable ASCII, without spaces", name);
  }
  return entry;
}

std::string normalize_name(std::string name) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (in6_addr address{}; inet_pton(AF_INET6, name.c_str(), &address) == 1)
    return inet_ntop(AF_INET6, &address, text.data(), text.size());
  if (name.ends_with('.')) name.pop_back();
  std::ranges::transform(name, name.begin(), [](unsigned char byte) { return std::tolower(byte); });
  return name;
}

}  // namespace

Result<std::vector<HostEntry>> parse_host_entries(const std::vector<std::string>& patterns, size_t max_instance_count) {
  std::vector<std::string> names;
  std::vector<HostEntry> entries;
  for (const std::string& pattern : patterns) {
    TRY(expand_ranges(pattern, names));
    while (entries.size() < names.size()) entries.push_back(TRY(parse_host_entry(names[entries.size()], pattern)));
  }
  std::map<std::string, size_t> instance_counts;
  for (HostEntry& entry : entries) {
    entry.instance = instance_counts[entry.host]++;
    if (entry.instance == max_instance_count) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is listed {} times; the limit is {}", entry.host,
                        entry.instance + 1, max_instance_count);
    }
  }
  for (HostEntry& entry : entries) entry.instance_count = instance_counts[entry.host];
  return entries;
}

Status check_unique_spellings(std::span<const std::string> names) {
  std::map<std::string, std::string_view> spellings;
  for (const std::string& name : names) {
    const std::string_view first = spellings.try_emplace(normalize_name(name), name).first->second;
    if (first != name)
      return make_error(ErrorCode::kInvalidArgument, "'{}' and '{}' are two spellings of one name", first, name);
  }
  return {};
}

Status check_disjoint_patterns(std::span<const HostEntry> entries) {
  std::map<std::string_view, std::string_view> patterns_by_host;
  for (const HostEntry& entry : entries) {
    const std::string_view first = patterns_by_host.try_emplace(entry.host, entry.pattern).first->second;
    if (first == entry.pattern) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is in both '{}' and '{}'. To run several nodes on it, repeat one identical element",
                      entry.host, first, entry.pattern);
  }
  return {};
}

}  // namespace sparsefs::deploy
