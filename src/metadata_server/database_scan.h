#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace sparsefs::metadata_server {

inline std::filesystem::path get_database_path(const std::filesystem::path& etcd_directory) {
  return etcd_directory / "member" / "snap" / "db";
}

// Returns the index of the last log entry that the database of a stopped etcd includes, or nothing if it is unreadable.
std::optional<uint64_t> read_applied_index(const std::filesystem::path& etcd_directory);

// Reads the database of an etcd that does not run, and returns the key of a record that is current and does not match
// its checksum. etcd builds its index from the stored keys at its start, so it would report the original of a corrupt
// key as absent. Returns nothing if the file is missing or its own structure is unreadable, which is left to etcd.
std::optional<std::string> find_corrupt_record(const std::filesystem::path& etcd_directory);

}  // namespace sparsefs::metadata_server
