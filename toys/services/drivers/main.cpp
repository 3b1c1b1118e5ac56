// driversd PORT: the driver directory, on libevent's HTTP server and JsonCpp. POST /login sets a
// hexadecimal cookie and returns a base64 CSRF token. POST /profile needs both, on any connection.

#include <event2/buffer.h>
#include <event2/event.h>
#include <event2/http.h>
#include <json/json.h>

#include <cstring>

#include "services/login_store.h"
#include "services/support.h"

namespace {

constexpr std::size_t kBadgeBytes = 80;
constexpr int kForbiddenStatus = 403;

toy::LoginStore logins;

// Planted bug: nothing limits the length of `name`.
TOY_OWN_FRAME std::uint32_t print_badge(const char* name) {
  std::array<char, kBadgeBytes> badge;
  std::strcpy(badge.data(), name);  // NOLINT(clang-analyzer-security.insecureAPI.strcpy)
  return toy::compute_checksum(badge.data());
}

// Both handlers return null to refuse the request.
Json::Value log_in(evhttp_request* request, const Json::Value& body) {
  Json::Value reply;
  if (!toy::check_password(body["user"].asString(), body["password"].asString())) return reply;
  const std::string cookie = "sid=" + toy::generate_token(toy::TokenEncoding::Hexadecimal);
  reply["csrf"] = toy::generate_token(toy::TokenEncoding::Base64);
  logins.add_login(cookie, reply["csrf"].asString());
  evhttp_add_header(evhttp_request_get_output_headers(request), "Set-Cookie",
                    (cookie + "; HttpOnly").c_str());
  return reply;
}

Json::Value update_profile(evhttp_request* request, const Json::Value& body) {
  Json::Value reply;
  const char* cookie = evhttp_find_header(evhttp_request_get_input_headers(request), "Cookie");
  if (cookie == nullptr || logins.find_login(cookie) != body["csrf"].asString()) return reply;
  const std::string name = body["name"].asString();
  if (TOY_PATCHED && name.size() >= kBadgeBytes) return reply;
  reply["badge"] = print_badge(name.c_str());
  reply["notes"] = toy::compute_checksum(body["notes"].asString());
  return reply;
}

Json::Value route_request(evhttp_request* request) {
  const std::string_view path = evhttp_request_get_uri(request);
  if (path == "/status") return toy::format_status();
  evbuffer* input = evhttp_request_get_input_buffer(request);
  const auto* text = reinterpret_cast<const char*>(evbuffer_pullup(input, -1));
  Json::Value body;
  try {
    if (!Json::Reader().parse(text, text + evbuffer_get_length(input), body)) return {};
    if (path == "/login") return log_in(request, body);
    return path == "/profile" ? update_profile(request, body) : Json::Value();
  } catch (const Json::Exception&) {
    return {};
  }
}

void handle_request(evhttp_request* request, void* /*context*/) {
  const Json::Value reply = route_request(request);
  const std::string text = Json::FastWriter().write(reply);
  evbuffer_add(evhttp_request_get_output_buffer(request), text.data(), text.size());
  evhttp_send_reply(request, reply.isNull() ? kForbiddenStatus : HTTP_OK, nullptr, nullptr);
}

}  // namespace

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "driversd PORT");
  const int listener = toy_open_socket(arguments[1], SOCK_STREAM);
  evutil_make_socket_nonblocking(listener);
  event_base* loop = event_base_new();
  evhttp* server = evhttp_new(loop);
  evhttp_set_default_content_type(server, "application/json");
  evhttp_set_max_body_size(server, 1 << 20);
  evhttp_set_gencb(server, handle_request, nullptr);
  evhttp_accept_socket(server, listener);
  return event_base_dispatch(loop);
}
