#include "drill/client.h"

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <memory>

#include "toys/freight/messages.h"

namespace tocsin::drill {
namespace {

using asio::ip::tcp;

constexpr std::uint32_t kMaxReplyBytes = 4096;

class ClientSession : public std::enable_shared_from_this<ClientSession> {
 public:
  ClientSession(asio::io_context& io_context, SessionRequest request, SessionHandler handler)
      : socket_(io_context),
        timer_(io_context),
        request_(std::move(request)),
        handler_(std::move(handler)) {}

  void connect_socket() {
    timer_.expires_after(request_.timeout);
    timer_.async_wait([weak_self = weak_from_this()](std::error_code error) {
      if (const auto self = weak_self.lock(); self && !error) self->finish_session("timeout");
    });
    if (!request_.source_address.empty()) {
      std::error_code ignored;  // The source address only labels the traffic.
      socket_.open(tcp::v4(), ignored);
      socket_.bind({asio::ip::make_address(request_.source_address), 0}, ignored);
    }
    socket_.async_connect({asio::ip::make_address(request_.server.address), request_.server.port},
                          Continuation{shared_from_this(), &ClientSession::send_request});
  }

 private:
  // A completion handler that runs the next step, or ends the session after an error.
  struct Continuation {
    std::shared_ptr<ClientSession> self;
    void (ClientSession::*next_step)();

    void operator()(std::error_code error, std::size_t /*byte_count*/ = 0) const {
      if (error) return self->finish_session(error.message());
      std::invoke(next_step, *self);
    }
  };

  void send_request() {
    if (result_.replies.size() == request_.exchanges.size()) return finish_session("");
    asio::async_write(socket_, asio::buffer(request_.exchanges[result_.replies.size()].request),
                      Continuation{shared_from_this(), &ClientSession::read_header});
  }

  void read_header() {
    buffer_.resize(freight::kHeaderBytes);
    asio::async_read(socket_, asio::buffer(buffer_),
                     Continuation{shared_from_this(), &ClientSession::read_payload});
  }

  void read_payload() {
    buffer_.resize(std::min(load_big_endian<std::uint32_t>(buffer_), kMaxReplyBytes));
    asio::async_read(socket_, asio::buffer(buffer_),
                     Continuation{shared_from_this(), &ClientSession::check_reply});
  }

  void check_reply() {
    const std::optional<Bytes>& expected =
        request_.exchanges[result_.replies.size()].expected_reply;
    result_.replies.push_back(buffer_);
    if (!expected || *expected == buffer_) return send_request();
    result_.has_wrong_reply = true;
    finish_session(fmt::format("reply=\"{}\", expected \"{}\"", escape_bytes(buffer_), *expected));
  }

  void finish_session(std::string error) {
    if (!handler_) return;
    std::error_code ignored;
    socket_.close(ignored);
    result_.error = std::move(error);
    std::exchange(handler_, nullptr)(result_);
  }

  tcp::socket socket_;
  asio::steady_timer timer_;
  SessionRequest request_;
  SessionHandler handler_;
  SessionResult result_;
  Bytes buffer_;
};

}  // namespace

void start_session(asio::io_context& io_context, SessionRequest request, SessionHandler handler) {
  std::make_shared<ClientSession>(io_context, std::move(request), std::move(handler))
      ->connect_socket();
}

}  // namespace tocsin::drill
