#pragma once

#include <string>
#include <vector>

#include "net/tls.h"

namespace sparsefs::net {

// Writes ca.pem and ca.key (mode 0600) into `ca_directory`. Fails with kExists rather than replace a CA.
Status create_certificate_authority(const std::filesystem::path& ca_directory);

// Writes ca.pem, node.pem and node.key (mode 0600) into `output_directory`. The certificate is valid as a client, and
// as a server at each DNS name or IP address in `hosts`.
Result<TlsOptions> issue_certificate(const std::filesystem::path& ca_directory, const std::string& common_name,
                                     const std::vector<std::string>& hosts,
                                     const std::filesystem::path& output_directory);

}  // namespace sparsefs::net
