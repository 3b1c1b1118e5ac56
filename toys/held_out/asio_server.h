// An asynchronous JSON server on Asio, http-parser and RapidJSON. Request bodies may use gzip.
#pragma once

// clang-format off
#include <utility>  // Asio 1.22 uses std::exchange without this.
#include <asio.hpp>
// clang-format on
#include <http_parser.h>
#include <rapidjson/document.h>
#include <rapidjson/writer.h>

#include <map>

#include "services/gzip.h"
#include "services/support.h"

namespace toy {

struct Request {
  std::string target;
  std::map<std::string, std::string> headers;  // The names are in lower case.
  std::string body;
};

struct Response {
  http_status status = HTTP_STATUS_OK;
  std::string headers{};  // Each line ends with CRLF.
  std::map<std::string, std::uint64_t> fields{};
};

using RequestHandler = Response (*)(Request& request, const rapidjson::Value& object);

// Returns the last string member of that name, or an empty string.
inline std::string get_string(const rapidjson::Value& object, const char* name) {
  std::string text;
  for (const auto& member : object.GetObject()) {
    if (member.name == name && member.value.IsString()) text = member.value.GetString();
  }
  return text;
}

// Turns one connection's input into its output. Performs no I/O.
class HttpProtocol {
 public:
  explicit HttpProtocol(RequestHandler handler) : handler_(handler) {
    http_parser_init(&parser_, HTTP_REQUEST);
    settings_.on_url = forward_text<&HttpProtocol::add_target>;
    settings_.on_header_field = forward_text<&HttpProtocol::add_header_name>;
    settings_.on_header_value = forward_text<&HttpProtocol::add_header_value>;
    settings_.on_body = forward_text<&HttpProtocol::add_body>;
    settings_.on_message_complete = [](http_parser* parser) {
      static_cast<HttpProtocol*>(parser->data)->finish_request();
      return 0;
    };
  }

  // Replaces the output. Returns false if the connection must be closed.
  bool parse_input(const char* data, std::size_t size) {
    output_.clear();
    parser_.data = this;
    return http_parser_execute(&parser_, &settings_, data, size) == size &&
           request_.body.size() <= kMaxBodyBytes;
  }

  const std::string& get_output() const { return output_; }

 private:
  static constexpr std::size_t kMaxBodyBytes = 8 << 20;

  template <auto method>
  static int forward_text(http_parser* parser, const char* data, std::size_t size) {
    (static_cast<HttpProtocol*>(parser->data)->*method)({data, size});
    return 0;
  }

  void add_target(std::string_view text) { request_.target += text; }
  void add_body(std::string_view text) { request_.body += text; }

  void add_header_name(std::string_view text) {
    if (std::exchange(has_header_value_, false)) header_name_.clear();
    for (const unsigned char letter : text) header_name_ += static_cast<char>(std::tolower(letter));
  }

  void add_header_value(std::string_view text) {
    has_header_value_ = true;
    request_.headers[header_name_] += text;
  }

  Response run_handler(Request& request) const {
    if (request.target == "/status") return {.headers = "X-Status: " + format_status() + "\r\n"};
    if (request.headers["content-encoding"] == "gzip") {
      request.body = decompress_gzip(request.body, kMaxBodyBytes);
    }
    rapidjson::Document document;
    document.ParseInsitu<rapidjson::kParseIterativeFlag>(request.body.data());
    return document.IsObject() ? handler_(request, document) : Response{HTTP_STATUS_BAD_REQUEST};
  }

  void finish_request() {
    const Response response = run_handler(request_);
    request_ = {};
    rapidjson::StringBuffer body;
    rapidjson::Writer writer(body);
    writer.StartObject();
    for (const auto& [name, number] : response.fields) {
      writer.Key(name.c_str());
      writer.Uint64(number);
    }
    writer.EndObject();
    body.Put('\n');
    output_ +=
        "HTTP/1.1 " + std::to_string(response.status) + " " + http_status_str(response.status) +
        "\r\n" + response.headers +
        "Content-Type: application/json\r\nContent-Length: " + std::to_string(body.GetSize()) +
        "\r\n\r\n" + body.GetString();
  }

  RequestHandler handler_;
  http_parser parser_{};
  http_parser_settings settings_{};
  Request request_;
  std::string header_name_;
  bool has_header_value_ = false;
  std::string output_;
};

// Its one pending operation owns it, and may complete on any thread.
template <typename Stream>
struct HttpConnection : std::enable_shared_from_this<HttpConnection<Stream>> {
  HttpConnection(Stream connected_stream, RequestHandler handler)
      : stream(std::move(connected_stream)), protocol(handler) {}

  void read_requests() {
    auto self = this->shared_from_this();
    stream.async_read_some(asio::buffer(input), [self](std::error_code error, std::size_t size) {
      if (error || !self->protocol.parse_input(self->input.data(), size)) return;
      asio::async_write(self->stream, asio::buffer(self->protocol.get_output()),
                        [self](std::error_code write_error, std::size_t /*size*/) {
                          if (!write_error) self->read_requests();
                        });
    });
  }

  Stream stream;
  HttpProtocol protocol;
  std::array<char, 16384> input{};
};

using SocketHandler = std::function<void(asio::ip::tcp::socket)>;

inline void accept_clients(asio::ip::tcp::acceptor& acceptor, const SocketHandler& handler) {
  acceptor.async_accept([&](std::error_code error, asio::ip::tcp::socket socket) {
    accept_clients(acceptor, handler);
    if (!error) handler(std::move(socket));
  });
}

inline void run_thread_pool(const char* port_text, const SocketHandler& handler) {
  constexpr std::size_t kThreadCount = 8;
  asio::thread_pool pool(kThreadCount);
  asio::ip::tcp::acceptor acceptor(pool, asio::ip::tcp::v4(),
                                   toy_open_socket(port_text, SOCK_STREAM));
  accept_clients(acceptor, handler);
  pool.join();
}

}  // namespace toy
