#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace sparsefs::metadata_server {

// Reads the database of an etcd that does not run, and returns the key of a record that is current and does not match
// its checksum. etcd builds its index from the stored keys at its start, so it would report the original of a corrupt
// key as absent. Returns nothing if the file is missing or its own structure is unreadable, which is left to etcd.
std::optional<std::string> find_corrupt_record(const std::filesystem::path& etcd_directory);

}  // namespace sparsefs::metadata_server
