#include "metrics/exporter.h"

#include <prometheus/exposer.h>
#include <prometheus/text_serializer.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <optional>

#include "metrics/status_metrics.h"

namespace tocsin {
namespace {

class StatusCollector : public prometheus::Collectable {
 public:
  explicit StatusCollector(StatusSource get_status) : get_status_(std::move(get_status)) {}

  [[nodiscard]] std::vector<prometheus::MetricFamily> Collect() const override {
    return convert_status_to_metrics(get_status_());
  }

 private:
  StatusSource get_status_;
};

}  // namespace

std::string format_metrics(const StatusSource& get_status) {
  return prometheus::TextSerializer().Serialize(convert_status_to_metrics(get_status()));
}

Result<> serve_metrics(const Endpoint& listen_endpoint, StatusSource get_status) {
  asio::io_context io_context;
  asio::signal_set signals(io_context, SIGINT, SIGTERM);
  const auto collector = std::make_shared<StatusCollector>(std::move(get_status));
  std::optional<prometheus::Exposer> exposer;
  try {
    exposer.emplace(std::vector<std::string>{"listening_ports", to_string(listen_endpoint),
                                             "num_threads", "4", "request_timeout_ms", "2000"});
  } catch (const std::runtime_error&) {
    return make_error(
        "cannot listen on metrics.listen=\"{}\": the port is in use or privileged, or the address "
        "is not local",
        to_string(listen_endpoint));
  }
  exposer->RegisterCollectable(collector);
  signals.async_wait([](const std::error_code&, int) {});
  io_context.run();
  return {};
}

}  // namespace tocsin
