// shipmentsd PORT: a JSON API for draft shipments, on an Asio thread pool.
//
//   POST /drafts            -> 201, a hexadecimal ETag and {"draft": a number of 6 to 16 digits}
//   POST /labels?draft=N    {"revision": the ETag, "consignee", "goods"} -> {"goods", "label"}

#include <fmt/format.h>

#include "held_out/asio_server.h"
#include "services/handles.h"

namespace {

constexpr std::size_t kLabelBytes = 104;
constexpr std::size_t kMaxConsigneeBytes = 100;
constexpr std::string_view kLabelTarget = "/labels?draft=";

std::string format_revision(std::uint64_t draft) {
  static const std::uint32_t secret = arc4random();
  return fmt::format("{:016X}", std::hash<std::string>()(fmt::format("{}/{}", secret, draft)));
}

// Planted bug: format_to takes no capacity.
TOY_OWN_FRAME std::uint32_t print_label(const std::string& consignee) {
  std::array<char, kLabelBytes> label;
  const char* end = fmt::format_to(label.data(), "TO: {}", consignee);
  return toy_compute_checksum(label.data(), end - label.data());
}

toy::Response handle_request(toy::Request& request, const rapidjson::Value& object) {
  if (request.target == "/drafts") {
    const std::uint64_t draft = issue_handle(19 + arc4random_uniform(35));
    return {
        HTTP_STATUS_CREATED, "ETag: \"" + format_revision(draft) + "\"\r\n", {{"draft", draft}}};
  }
  if (!request.target.starts_with(kLabelTarget)) return {HTTP_STATUS_NOT_FOUND};
  const std::uint64_t draft = std::strtoull(&request.target[kLabelTarget.size()], nullptr, 10);
  if (!is_valid_handle(draft)) return {HTTP_STATUS_NOT_FOUND};
  if (toy::get_string(object, "revision") != format_revision(draft)) return {HTTP_STATUS_CONFLICT};
  const std::string consignee = toy::get_string(object, "consignee");
  if (TOY_PATCHED && consignee.size() > kMaxConsigneeBytes) return {HTTP_STATUS_BAD_REQUEST};
  return {.fields = {{"label", print_label(consignee)},
                     {"goods", toy::compute_checksum(toy::get_string(object, "goods"))}}};
}

}  // namespace

int main(int argument_count, char** arguments) {
  using Socket = asio::ip::tcp::socket;
  toy_check_usage(argument_count == 2, "shipmentsd PORT");
  toy::run_thread_pool(arguments[1], [](Socket socket) {
    std::make_shared<toy::HttpConnection<Socket>>(std::move(socket), handle_request)
        ->read_requests();
  });
}
