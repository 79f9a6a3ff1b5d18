#pragma once

#include "metadata_server/supervisor.h"

namespace sparsefs::metadata_server {

// etcd binds only IP addresses, so a host name in `address` means every interface.
std::string get_listen_address(const MetadataServerOptions& options, const std::string& address);

// The arguments for a start from the log in `etcd_directory`, or with a `bootstrap_token` other than 0 for the first
// start of a new cluster.
std::vector<std::string> make_etcd_arguments(const MetadataServerOptions& options, const net::TlsOptions& tls,
                                             const std::filesystem::path& etcd_directory, uint64_t bootstrap_token);

}  // namespace sparsefs::metadata_server
