// payrolld PORT CERTIFICATE KEY: drivers' expense claims, as JSON with gzip over Asio's TLS stream.
//
//   POST /login     {"user", "password"}        -> a base64 cookie
//   POST /expenses  {"payee", "receipt"}, cookie -> {"receipt", "transfer"}

#include "held_out/asio_server.h"
// Asio's headers must follow asio_server.h.
#include <iconv.h>

#include <asio/ssl.hpp>

#include "services/login_store.h"

namespace {

constexpr std::size_t kPayeeBytes = 70;
constexpr std::string_view kCookiePrefix = "payroll=";

toy::LoginStore logins;

// The bank needs Latin-1. Planted bug: the output's capacity is taken from the input.
TOY_OWN_FRAME std::uint32_t encode_transfer(std::string& payee) {
  thread_local iconv_t converter = iconv_open("ISO-8859-1//TRANSLIT", "UTF-8");
  if (converter == reinterpret_cast<iconv_t>(-1)) toy_exit_with_errno("iconv_open");
  std::array<char, kPayeeBytes> record;
  char* input = payee.data();
  char* output = record.data();
  std::size_t input_bytes = payee.size();
  std::size_t capacity = TOY_PATCHED ? record.size() : payee.size();
  iconv(converter, &input, &input_bytes, &output, &capacity);
  return toy_compute_checksum(record.data(), output - record.data());
}

toy::Response log_in(const std::string& user, const std::string& password) {
  if (!toy::check_password(user, password)) return {HTTP_STATUS_UNAUTHORIZED};
  const auto cookie = std::string(kCookiePrefix) + toy::generate_token(toy::TokenEncoding::Base64);
  logins.add_login(cookie, user);
  return {.headers = "Set-Cookie: " + cookie + "; Path=/; Secure; HttpOnly\r\n"};
}

bool is_logged_in(const std::string& cookies) {
  const std::size_t start = cookies.find(kCookiePrefix);
  return start != std::string::npos &&
         logins.find_login(cookies.substr(start, cookies.find(';', start) - start));
}

toy::Response handle_request(toy::Request& request, const rapidjson::Value& object) {
  if (request.target == "/login") {
    return log_in(toy::get_string(object, "user"), toy::get_string(object, "password"));
  }
  if (request.target != "/expenses") return {HTTP_STATUS_NOT_FOUND};
  if (!is_logged_in(request.headers["cookie"])) return {HTTP_STATUS_UNAUTHORIZED};
  std::string payee = toy::get_string(object, "payee");
  return {.fields = {{"transfer", encode_transfer(payee)},
                     {"receipt", toy::compute_checksum(toy::get_string(object, "receipt"))}}};
}

}  // namespace

int main(int argument_count, char** arguments) {
  using Stream = asio::ssl::stream<asio::ip::tcp::socket>;
  toy_check_usage(argument_count == 4, "payrolld PORT CERTIFICATE KEY");
  asio::ssl::context context(asio::ssl::context::tls_server);
  context.use_certificate_chain_file(arguments[2]);
  context.use_private_key_file(arguments[3], asio::ssl::context::pem);
  toy::run_thread_pool(arguments[1], [&context](asio::ip::tcp::socket socket) {
    const auto connection = std::make_shared<toy::HttpConnection<Stream>>(
        Stream(std::move(socket), context), handle_request);
    connection->stream.async_handshake(Stream::server, [connection](std::error_code error) {
      if (!error) connection->read_requests();
    });
  });
}
