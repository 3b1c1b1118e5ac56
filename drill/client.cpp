#include "drill/client.h"

#include <fmt/format.h>
#include <poll.h>

#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>
#include <asio/post.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <regex>

#include "platform/clock.h"

namespace tocsin::drill {
namespace {

using asio::ip::tcp;
using asio::ip::udp;

constexpr std::size_t kMaxReadBytes = 16384;
constexpr std::size_t kMaxReplyBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxQuotedBytes = 200;
// Makes the receiver likely to read each segment separately. No result depends on it.
constexpr Duration kSegmentGap = std::chrono::milliseconds(1);

// It verifies no certificate: the toys have a self-signed one, and listen on loopback.
asio::ssl::context& get_tls_context() {
  static asio::ssl::context context(asio::ssl::context::tls_client);
  return context;
}

// During a session exactly one operation is pending, apart from the timeout. The timeout closes the
// socket, so that this operation fails.
class SocketClient : public Client, public std::enable_shared_from_this<SocketClient> {
 public:
  SocketClient(asio::io_context& io_context, ClientOptions options)
      : options_(std::move(options)),
        tcp_socket_(io_context),
        udp_socket_(io_context),
        timeout_timer_(io_context),
        segment_timer_(io_context),
        values_(options_.protocol.variables) {}

  void start_session(std::shared_ptr<const Exchanges> exchanges, SessionHandler handler) override {
    exchanges_ = std::move(exchanges);
    exchange_ = exchanges_->begin();
    handler_ = std::move(handler);
    values_ = SessionValues(options_.protocol.variables);
    timeout_timer_.expires_after(options_.timeout);
    timeout_timer_.async_wait([weak_self = weak_from_this()](std::error_code error) {
      const auto self = weak_self.lock();
      if (self && !error && self->handler_ && self->has_timed_out()) self->close_socket();
    });
    // An idle connection becomes readable only when the server closes it.
    pollfd idle_socket{.fd = tcp_socket_.native_handle(), .events = POLLIN};
    result_.has_reconnected = tcp_socket_.is_open() && poll(&idle_socket, 1, 0) > 0;
    if (result_.has_reconnected || !(tcp_socket_.is_open() || udp_socket_.is_open()))
      return open_connection();
    if (exchange_->request.empty() && exchanges_->size() > 1) ++exchange_;
    send_request();
  }

 private:
  // A completion handler that runs the next step, or ends the session after an error.
  struct Continuation {
    std::shared_ptr<SocketClient> self;
    void (SocketClient::*next_step)();

    void operator()(std::error_code error, std::size_t /*byte_count*/ = 0) const {
      if (error) return self->fail_session(error);
      std::invoke(next_step, *self);
    }
  };

  Continuation continue_with(void (SocketClient::*step)()) { return {shared_from_this(), step}; }
  bool is_udp() const { return options_.protocol.transport == Transport::Udp; }
  bool has_timed_out() const { return timeout_timer_.expiry() <= std::chrono::steady_clock::now(); }
  bool accepts_any_reply() const {
    return !exchange_->expected_reply && exchange_->reply_pattern.empty();
  }
  bool reads_to_end() const { return accepts_any_reply() && options_.protocol.half_closes; }

  void open_connection() {
    close_socket();
    if (is_udp()) return connect_socket(udp_socket_, udp::v4());
    connect_socket(tcp_socket_, tcp::v4());
  }

  template <typename Socket>
  void connect_socket(Socket& socket, typename Socket::protocol_type protocol) {
    std::error_code error;
    socket.open(protocol, error);
    if (!error && !is_udp()) socket.set_option(tcp::no_delay(true), error);
    if (!error && !options_.source_address.empty()) {
      // Leaves the choice of port to connect(), which can reuse ports that are in TIME_WAIT.
      const int enabled = 1;
      setsockopt(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled,
                 sizeof enabled);
      socket.bind({asio::ip::make_address(options_.source_address), 0}, error);
    }
    const Continuation next = continue_with(&SocketClient::start_tls);
    if (error) return asio::post(socket.get_executor(), [next, error] { next(error); });
    socket.async_connect({asio::ip::make_address(options_.server.address), options_.server.port},
                         next);
  }

  void start_tls() {
    if (options_.protocol.transport != Transport::Tls) return send_request();
    tls_stream_ = std::make_unique<asio::ssl::stream<tcp::socket&>>(tcp_socket_, get_tls_context());
    tls_stream_->async_handshake(asio::ssl::stream_base::client,
                                 continue_with(&SocketClient::send_request));
  }

  void send_request() {
    request_ = values_.fill_request(exchange_->request);
    reply_.clear();
    sent_bytes_ = 0;
    if (!is_udp()) return send_segment();
    udp_socket_.async_send(asio::buffer(request_),
                           continue_with(accepts_any_reply() ? &SocketClient::start_next_exchange
                                                             : &SocketClient::read_reply));
  }

  void send_segment() {
    const std::vector<std::size_t>& offsets = exchange_->split_offsets;
    const auto split = std::upper_bound(offsets.begin(), offsets.end(), sent_bytes_);
    const std::size_t end = std::min(request_.size(), split == offsets.end() ? SIZE_MAX : *split);
    const auto segment = asio::buffer(request_, end) + std::exchange(sent_bytes_, end);
    const Continuation next = continue_with(&SocketClient::finish_segment);
    if (tls_stream_) return asio::async_write(*tls_stream_, segment, next);
    asio::async_write(tcp_socket_, segment, next);
  }

  void finish_segment() {
    if (sent_bytes_ < request_.size()) {
      segment_timer_.expires_after(kSegmentGap);
      return segment_timer_.async_wait(continue_with(&SocketClient::send_segment));
    }
    std::error_code ignored;  // The read reports the same error.
    if (reads_to_end()) tcp_socket_.shutdown(tcp::socket::shutdown_send, ignored);
    read_reply();
  }

  void read_reply() {
    const auto buffer = asio::buffer(read_buffer_);
    auto handler = [self = shared_from_this()](std::error_code error, std::size_t byte_count) {
      self->reply_.append(self->read_buffer_.data(), byte_count);
      if (!error) return self->check_reply(self->match_reply());
      if (self->reads_to_end() && !self->reply_.empty() && !self->has_timed_out())
        return self->check_reply(ReplyMatch::Expected);
      self->fail_session(error);
    };
    if (is_udp()) return udp_socket_.async_receive(buffer, std::move(handler));
    if (tls_stream_) return tls_stream_->async_read_some(buffer, std::move(handler));
    tcp_socket_.async_read_some(buffer, std::move(handler));
  }

  ReplyMatch match_reply() {
    if (reply_.size() > kMaxReplyBytes) return ReplyMatch::Wrong;
    if (const auto& expected = exchange_->expected_reply)
      return values_.match_reply(*expected, reply_);
    if (accepts_any_reply()) return reads_to_end() ? ReplyMatch::Incomplete : ReplyMatch::Expected;
    std::smatch match;
    if (!std::regex_search(reply_, match, std::regex(exchange_->reply_pattern)))
      return ReplyMatch::Incomplete;
    reply_ = match.str();
    return ReplyMatch::Expected;
  }

  void check_reply(ReplyMatch match) {
    if (match == ReplyMatch::Incomplete && !is_udp()) return read_reply();
    result_.replies.push_back(reply_);
    if (match != ReplyMatch::Expected) {
      result_.has_wrong_reply = true;
      result_.has_reused_login =
          request_ != exchange_->request &&
          exchange_->connection_index != exchanges_->front().connection_index &&
          options_.protocol.is_login_refusal(reply_);
      return finish_session(
          fmt::format(R"(reply="{}", expected "{}")", escape_bytes(reply_, kMaxQuotedBytes),
                      escape_bytes(exchange_->expected_reply.value_or(exchange_->reply_pattern),
                                   kMaxQuotedBytes)));
    }
    result_.reply_times.push_back(get_current_time());
    start_next_exchange();
  }

  void start_next_exchange() {
    const std::size_t connection_index = exchange_->connection_index;
    if (++exchange_ == exchanges_->end()) return finish_session("");
    if (exchange_->connection_index != connection_index) return open_connection();
    send_request();
  }

  void close_socket() {
    std::error_code ignored;
    tcp_socket_.close(ignored);
    udp_socket_.close(ignored);
  }

  void fail_session(std::error_code error) {
    finish_session(has_timed_out() ? "timeout" : error.message());
  }

  void finish_session(std::string error) {
    timeout_timer_.cancel();
    if (!error.empty()) close_socket();
    result_.error = std::move(error);
    const SessionResult result = std::exchange(result_, {});
    std::exchange(handler_, nullptr)(result);
  }

  ClientOptions options_;
  tcp::socket tcp_socket_;
  udp::socket udp_socket_;
  std::unique_ptr<asio::ssl::stream<tcp::socket&>> tls_stream_;
  asio::steady_timer timeout_timer_;
  asio::steady_timer segment_timer_;

  std::shared_ptr<const Exchanges> exchanges_;
  Exchanges::const_iterator exchange_;
  SessionHandler handler_;
  SessionValues values_;
  SessionResult result_;
  Bytes request_;
  std::size_t sent_bytes_ = 0;
  Bytes reply_;
  std::array<char, kMaxReadBytes> read_buffer_{};
};

}  // namespace

std::shared_ptr<Client> Client::create(asio::io_context& io_context, ClientOptions options) {
  return std::make_shared<SocketClient>(io_context, std::move(options));
}

bool set_tls_group(const std::string& name) {
  return SSL_CTX_set1_groups_list(get_tls_context().native_handle(), name.c_str()) == 1;
}

}  // namespace tocsin::drill
