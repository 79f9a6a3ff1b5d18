#pragma once

#include "maintenance/log/metadata_log.h"

namespace sparsefs::maintenance {

struct LogServiceOptions {
  std::string listen_address;  // Port 0 picks a free one.
  std::string advertised_host;
  net::TlsOptions tls;
};

// Until a stop is requested, confirms the records of other processes. It announces its address in etcd while it can
// reach the log. The primary service also appends the records that nobody waits for, and compacts the log. The function
// starts while etcd or the store is down, and returns early only if it cannot listen.
void run_log_service(const std::stop_token& stop_token, const LogServiceOptions& options, net::HttpClient& http,
                     etcd::KeyValueStore& etcd, MetadataLog& log);

}  // namespace sparsefs::maintenance
