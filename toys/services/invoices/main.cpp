// invoicesd PORT CERTIFICATE KEY: HTTPS on GnuTLS, with a thread for each connection.
//
//   POST /signin    {"user", "password"}    sets the cookie auth=EXPIRY.HMAC; no session is stored
//   POST /invoices  {"reference", "memo"}   -> {"memo", "reference"}: their checksums
//   GET /status
//
// A body needs Content-Length and may have Content-Encoding: gzip. Each process has its own HMAC
// key.
//
// Planted bug: hash_reference bounds strncpy by the size of the source.

#include <gnutls/gnutls.h>
#include <sodium.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>
#include <istream>
#include <map>
#include <thread>

#include "services/gzip.h"
#include "services/jsoncpp.h"
#include "services/support.h"

namespace {

constexpr std::size_t max_body_bytes = 4 << 20;
constexpr std::time_t cookie_lifetime_seconds = 3600;

std::array<unsigned char, crypto_auth_KEYBYTES> cookie_key;

struct Request {
  std::string start_line;
  std::map<std::string, std::string> headers;  // The names are in lower case.
  std::string body;
};

class TlsInputBuffer : public std::streambuf {
 public:
  explicit TlsInputBuffer(gnutls_session_t session) : session_(session) {}

 private:
  int_type underflow() override {
    ssize_t size = GNUTLS_E_AGAIN;
    while (size == GNUTLS_E_AGAIN || size == GNUTLS_E_INTERRUPTED) {
      size = gnutls_record_recv(session_, record_.data(), record_.size());
    }
    if (size <= 0) return traits_type::eof();
    setg(record_.data(), record_.data(), record_.data() + size);
    return traits_type::to_int_type(record_[0]);
  }

  gnutls_session_t session_;
  std::array<char, 16384> record_{};
};

bool read_request(std::istream& input, Request& request) {
  std::getline(input, request.start_line);
  for (std::string line; std::getline(input, line) && line != "\r";) {
    const std::size_t colon = line.find(": ");
    if (colon == std::string::npos) return false;
    std::string name = line.substr(0, colon);
    std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
    request.headers[name] = line.substr(colon + 2, line.size() - colon - 3);
  }
  const std::size_t size = std::strtoul(request.headers["content-length"].c_str(), nullptr, 10);
  if (size > max_body_bytes) return false;
  request.body.resize(size);
  return input.read(request.body.data(), static_cast<std::streamsize>(size)).good();
}

std::string sign_cookie(std::time_t expiry) {
  const std::string prefix = "auth=" + std::to_string(expiry) + ".";
  std::array<unsigned char, crypto_auth_BYTES> mac{};
  crypto_auth(mac.data(), reinterpret_cast<const unsigned char*>(prefix.data()), prefix.size(),
              cookie_key.data());
  std::array<char, 2 * crypto_auth_BYTES + 1> hex{};
  return prefix + sodium_bin2hex(hex.data(), hex.size(), mac.data(), mac.size());
}

bool has_valid_cookie(const std::string& cookies) {
  const std::size_t start = cookies.find("auth=");
  if (start == std::string::npos) return false;
  const std::time_t expiry = std::strtol(&cookies[start + std::strlen("auth=")], nullptr, 10);
  return expiry > std::time(nullptr) && cookies.substr(start).starts_with(sign_cookie(expiry));
}

TOY_OWN_FRAME std::uint32_t hash_reference(const std::string& reference) {
  char field[141] = "";
  std::strncpy(field, reference.c_str(), TOY_PATCHED ? sizeof field - 1 : reference.size() + 1);
  return toy::compute_checksum(field);
}

std::string build_response(Request& request) {
  if (request.start_line.starts_with("GET /status ")) {
    return toy::format_json_response("200 OK", toy::format_status());
  }
  if (request.headers["content-encoding"] == "gzip") {
    request.body = toy::decompress_gzip(request.body, max_body_bytes);
  }
  const Json::Value fields = toy::parse_json_object(request.body);
  Json::Value reply;
  if (request.start_line.starts_with("POST /signin ") && fields["password"] == "toy-password") {
    reply["user"] = fields["user"];
    const std::string cookie = sign_cookie(std::time(nullptr) + cookie_lifetime_seconds);
    return toy::format_json_response("200 OK", reply, "Set-Cookie: " + cookie + "; HttpOnly\r\n");
  }
  if (!request.start_line.starts_with("POST /invoices ") ||
      !has_valid_cookie(request.headers["cookie"])) {
    return toy::format_json_response("403 Forbidden", "unknown path or invalid cookie");
  }
  reply["reference"] = hash_reference(fields["reference"].asString());
  reply["memo"] = toy::compute_checksum(fields["memo"].asString());
  return toy::format_json_response("201 Created", reply);
}

void serve_requests(gnutls_session_t session) {
  TlsInputBuffer buffer(session);
  std::istream input(&buffer);
  for (Request request; read_request(input, request); request = {}) {
    std::string response;
    try {
      response = build_response(request);
    } catch (const Json::Exception& error) {
      response = toy::format_json_response("400 Bad Request", error.what());
    }
    gnutls_record_cork(session);
    gnutls_record_send(session, response.data(), response.size());
    if (gnutls_record_uncork(session, GNUTLS_RECORD_WAIT) < 0) return;
  }
}

void serve_client(int client, gnutls_certificate_credentials_t credentials,
                  gnutls_certificate_request_t request) {
  gnutls_session_t session = nullptr;
  gnutls_init(&session, GNUTLS_SERVER);
  gnutls_set_default_priority(session);
  gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials);
  gnutls_certificate_server_set_request(session, request);
  gnutls_transport_set_int(session, client);
  int status = GNUTLS_E_AGAIN;
  while (status < 0 && gnutls_error_is_fatal(status) == 0) status = gnutls_handshake(session);
  if (status == GNUTLS_E_SUCCESS) {
    serve_requests(session);
    gnutls_bye(session, GNUTLS_SHUT_WR);
  }
  gnutls_deinit(session);
  close(client);
}

}  // namespace

int main(int argc, char** argv) {
  toy_check_usage(argc == 4 || argc == 5, "invoicesd PORT CERTIFICATE KEY [mutual]");
  const auto request = argc == 5 ? GNUTLS_CERT_REQUIRE : GNUTLS_CERT_IGNORE;
  if (sodium_init() < 0) return 1;
  crypto_auth_keygen(cookie_key.data());
  gnutls_certificate_credentials_t credentials = nullptr;
  gnutls_certificate_allocate_credentials(&credentials);
  toy_check_usage(
      gnutls_certificate_set_x509_key_file(credentials, argv[2], argv[3], GNUTLS_X509_FMT_PEM) >= 0,
      "CERTIFICATE and KEY must be matching PEM files");
  const int listener = toy_open_socket(argv[1], SOCK_STREAM);
  for (;;) {
    const int client = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC);
    if (client >= 0) std::thread(serve_client, client, credentials, request).detach();
  }
}
