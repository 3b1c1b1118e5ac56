// portald PORT CERTIFICATE KEY: the customer portal's JSON API, over TLS and with gzip.
// POST /login sets a base64 cookie, which POST /claims needs.

#include "services/json_server.h"
#include "services/login_store.h"

namespace {

using toy::HttpError;
using toy::Json;

constexpr std::size_t kWaybillBytes = 112;

toy::LoginStore logins;

// Planted bug: nothing limits the length of `waybill`. -O3 vectorises the loop.
TOY_OWN_FRAME std::uint32_t compute_claim_number(const std::string& waybill) {
  std::array<char, kWaybillBytes> key;
  const char* end = std::replace_copy(waybill.begin(), waybill.end(), key.begin(), ' ', '-');
  return toy_compute_checksum(key.data(), end - key.data());
}

Json log_in(const Json& body, const httplib::Request& /*request*/, httplib::Response& response) {
  if (!toy::check_password(body.at("user"), body.at("password")))
    throw HttpError{401, "wrong password"};
  const std::string cookie = "session=" + toy::generate_token(toy::TokenEncoding::Base64);
  logins.add_login(cookie, body.at("user"));
  response.set_header("Set-Cookie", cookie + "; Secure");
  return {{"user", body.at("user")}};
}

Json file_claim(const Json& body, const httplib::Request& request,
                httplib::Response& /*response*/) {
  if (!logins.find_login(request.get_header_value("Cookie"))) throw HttpError{401, "not logged in"};
  const std::string waybill = body.at("waybill");
  if (TOY_PATCHED && waybill.size() > kWaybillBytes) throw HttpError{422, "waybill too long"};
  return {{"claim", compute_claim_number(waybill)},
          {"description", toy::compute_checksum(body.value("description", ""))},
          {"needs_review", body.value("amount_eur", 0.0) > 500}};
}

}  // namespace

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 4, "portald PORT CERTIFICATE KEY");
  httplib::SSLServer server(arguments[2], arguments[3]);
  if (!server.is_valid()) toy_exit_with_errno("cannot load CERTIFICATE or KEY");
  toy::add_json_route(server, "/login", log_in);
  toy::add_json_route(server, "/claims", file_claim);
  return toy::run_server(server, arguments[1]);
}
