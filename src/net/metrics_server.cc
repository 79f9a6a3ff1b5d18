#include "net/metrics_server.h"

#include "base/metrics.h"

namespace sparsefs::net {
namespace {

HttpResponse make_metrics_response(const HttpRequest& request) {
  if (request.target != "/metrics" && !request.target.starts_with("/metrics?")) return {.status = 404};
  if (request.method != "GET" && request.method != "HEAD") return {.status = 405, .headers = {{"allow", "GET, HEAD"}}};
  return {.headers = {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
          .body = {Buffer::copy_from(as_byte_span(format_prometheus_metrics()))}};
}

}  // namespace

Result<std::unique_ptr<HttpServer>> start_metrics_server(const std::string& listen_address) {
  const HttpServerOptions options{
      .listen_address = listen_address, .max_body_size = 0, .max_connection_count = 64, .max_thread_count = 1};
  return HttpServer::start(options, [](std::unique_ptr<PendingRequest> pending) {
    pending->accept([](const HttpRequest& request, HttpResponder respond) { respond(make_metrics_response(request)); });
  });
}

}  // namespace sparsefs::net
