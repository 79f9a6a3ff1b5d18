#pragma once

#include "net/http_server.h"

namespace sparsefs::net {

// Serves GET /metrics in the Prometheus text format over plain HTTP, until the returned server is destroyed.
Result<std::unique_ptr<HttpServer>> start_metrics_server(const std::string& listen_address);

}  // namespace sparsefs::net
