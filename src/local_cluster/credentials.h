#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace sparsefs::local_cluster {

// Creates a CA in `ca_directory` unless there is one.
Status ensure_certificate_authority(const std::filesystem::path& ca_directory);
// Issues a certificate for `hosts`, which is not empty, and names it after the first.
Status issue_host_certificate(const std::filesystem::path& ca_directory, std::vector<std::string> hosts,
                              const std::filesystem::path& output_directory);

}  // namespace sparsefs::local_cluster
