// bookingsd PORT: the booking API. POST /v1/bookings, /v1/routes and /v1/documents take JSON.

#include <cmath>
#include <cstdio>
#include <ctime>

#include "services/json_server.h"

namespace {

using httplib::Request;
using httplib::Response;
using toy::HttpError;
using toy::Json;

constexpr std::size_t kLabelBytes = 64;
constexpr std::size_t kMaxStopCount = 32;
constexpr std::uint32_t kDepotsPerRegion = 1000;
constexpr double kKilogramsPerCubicMetre = 250;

// Planted bug 1: nothing limits the length of `consignee`.
TOY_OWN_FRAME std::uint32_t compute_label_code(const char* country, const char* consignee) {
  std::array<char, kLabelBytes> label;
  const int length = std::sprintf(label.data(), "%.2s/%s", country, consignee);
  return toy_compute_checksum(label.data(), length);
}

// Planted bug 2: nothing limits the number of stops. -O3 vectorises the loop.
TOY_OWN_FRAME std::uint32_t compute_route_code(const std::vector<std::uint32_t>& stops,
                                               std::uint32_t region) {
  std::array<std::uint32_t, kMaxStopCount> depots;
  std::transform(stops.begin(), stops.end(), depots.begin(),
                 [region](std::uint32_t stop) { return region * kDepotsPerRegion + stop; });
  return toy_compute_checksum(depots.data(), stops.size() * sizeof depots[0]);
}

std::time_t parse_timestamp(const std::string& text) {
  std::tm fields{};
  if (strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields) == nullptr) {
    throw HttpError{422, "pickup_at is not an ISO 8601 time"};
  }
  return timegm(&fields);
}

Json create_booking(const Json& body, const Request& /*request*/, Response& /*response*/) {
  const std::string consignee = body.at("consignee");
  const std::string country = body.value("/address/country"_json_pointer, "NL");
  const double weight = body.at("weight_kg");
  if (weight <= 0) throw HttpError{422, "weight_kg must be positive"};
  if (TOY_PATCHED && consignee.size() + 4 > kLabelBytes) throw HttpError{422, "consignee too long"};
  const double volume_weight = body.value("volume_m3", 0.0) * kKilogramsPerCubicMetre;
  const double chargeable_weight = std::ceil(std::max(weight, volume_weight) * 2) / 2;
  Json reply{{"label_code", compute_label_code(country.c_str(), consignee.c_str())},
             {"consignee", consignee},
             {"chargeable_kg", chargeable_weight},
             {"price_eur", chargeable_weight * (body.value("express", false) ? 1.5 : 0.75)}};
  if (body.contains("pickup_at")) reply["pickup_unix"] = parse_timestamp(body["pickup_at"]);
  return reply;
}

Json plan_route(const Json& body, const Request& /*request*/, Response& /*response*/) {
  const std::vector<std::uint32_t> stops = body.at("stops");
  if (TOY_PATCHED && stops.size() > kMaxStopCount) throw HttpError{422, "too many stops"};
  return {{"route_code", compute_route_code(stops, body.value("region", 0U))},
          {"stop_count", stops.size()}};
}

Json store_document(const Json& body, const Request& /*request*/, Response& /*response*/) {
  const auto& content = body.at("content").get_ref<const std::string&>();
  return {{"checksum", toy::compute_checksum(content)}, {"size", content.size()}};
}

}  // namespace

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "bookingsd PORT");
  httplib::Server server;
  toy::add_json_route(server, "/v1/bookings", create_booking);
  toy::add_json_route(server, "/v1/routes", plan_route);
  toy::add_json_route(server, "/v1/documents", store_document);
  return toy::run_server(server, arguments[1]);
}
