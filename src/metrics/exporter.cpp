#include "metrics/exporter.h"

#include <prometheus/text_serializer.h>

#include "http/http_server.h"
#include "metrics/status_metrics.h"

namespace tocsin {

std::string format_metrics(const StatusSource& get_status) {
  return prometheus::TextSerializer().Serialize(convert_status_to_metrics(get_status()));
}

Result<> serve_metrics(const Endpoint& listen_endpoint, const StatusSource& get_status) {
  return serve_http(listen_endpoint, "metrics.listen", [&](const HttpRequest& request) {
    if (request.path != "/metrics") return make_http_error(404, "the only path is /metrics");
    return HttpResponse{200, "text/plain; version=0.0.4; charset=utf-8",
                        format_metrics(get_status)};
  });
}

}  // namespace tocsin
