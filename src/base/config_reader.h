#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace sparsefs {

// Accept what people type: "4GiB", "4 gib", "4096"; "5m", "300 s", "250ms".
Result<uint64_t> parse_byte_size(std::string_view text);
Result<Duration> parse_duration(std::string_view text);
// For display: "1.5 GiB", "5m".
std::string format_byte_size(uint64_t byte_count);
std::string format_duration(Duration duration);

// Reads a TOML file by dotted key ("mount.staging_size"). Each module reads its own keys into its own options.
// A read leaves `value`, the default, unchanged if the key is absent or invalid; finish() reports every problem.
class ConfigReader {
 public:
  // Each of `overrides` is "key=value", and replaces that key of the file.
  static Result<ConfigReader> load(const std::filesystem::path& path, const std::vector<std::string>& overrides = {});
  // Reads `text` as if it were the file at `path`.
  static Result<ConfigReader> parse(std::string_view text, const std::filesystem::path& path,
                                    const std::vector<std::string>& overrides = {});
  ConfigReader(ConfigReader&&) noexcept;
  ~ConfigReader();

  void read_string(std::string_view key, std::string& value);
  void read_string_list(std::string_view key, std::vector<std::string>& value);
  // A relative path is relative to the directory of the config file.
  void read_path(std::string_view key, std::filesystem::path& value);
  void read_boolean(std::string_view key, bool& value);
  void read_integer(std::string_view key, uint64_t& value, uint64_t minimum, uint64_t maximum);
  // For a key without a default.
  void read_integer(std::string_view key, std::optional<uint64_t>& value, uint64_t minimum, uint64_t maximum);
  void read_byte_size(std::string_view key, uint64_t& value, uint64_t minimum, uint64_t maximum);
  void read_duration(std::string_view key, Duration& value, Duration minimum, Duration maximum);
  // Records a problem that only the owner of `key` can detect.
  void reject(std::string_view key, std::string_view reason);

  // Fails with the file, line and name of each invalid value and of each key that nothing read.
  Status finish() const;

  // Returns every key that a read has asked for, with the value that the read left, defaults included.
  const std::map<std::string, std::string>& get_effective_values() const;
  // Returns the file with its overrides applied, as TOML.
  std::string format_toml() const;
  bool has_section(std::string_view name) const;
  void erase_section(std::string_view name);

 private:
  struct State;
  explicit ConfigReader(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace sparsefs
