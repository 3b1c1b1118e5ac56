#include "tests/guard/guard_fixture.h"

#include <unistd.h>

#include <array>

#include "filter/filter.h"
#include "platform/datagram_batch.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

void require_condition(asio::io_context& io_context, const std::function<bool()>& predicate) {
  if (!wait_until(io_context, predicate)) throw std::runtime_error("wait_until timed out");
}

template <typename Value, typename Call>
Value await_result(asio::io_context& io_context, const Call& call) {
  std::optional<Value> result;
  call([&](const Value& value) { result.emplace(value); });
  require_condition(io_context, [&] { return result.has_value(); });
  return *result;
}

}  // namespace

void TestSocket::send_bytes(ByteView data) {
  require_condition(*io_context_, [&] {
    const SocketResult<std::size_t> length = send_some(get_descriptor(), data);
    data.remove_prefix(length.value_or(0));
    return length && data.empty();
  });
}

Bytes TestSocket::receive_bytes(std::size_t length) {
  Bytes data(length, '\0');
  std::size_t offset = 0;
  require_condition(*io_context_, [&] {
    const auto count = receive_some(get_descriptor(), std::span(data).subspan(offset));
    offset += count.value_or(0);
    return offset == length || (count ? *count == 0 : count.error() != SocketError::WouldBlock);
  });
  return data.substr(0, offset);
}

Bytes TestSocket::receive_until_end() {
  Bytes data;
  require_condition(*io_context_, [&] {
    std::array<char, 65536> buffer{};
    SocketResult<std::size_t> count;
    while ((count = receive_some(get_descriptor(), buffer)).value_or(0) > 0) {
      data.append(buffer.data(), *count);
    }
    if (!count && count.error() == SocketError::WouldBlock) return false;
    if (!count) data += "<reset>";
    return true;
  });
  return data;
}

Bytes TestSocket::receive_datagram() {
  require_condition(*io_context_, [&] { return has_input(); });
  Bytes data(65536, '\0');
  return data.substr(0, receive_some(get_descriptor(), data).value());
}

bool TestSocket::has_input() const {
  return wait_until_readable(get_descriptor(), Duration::zero());
}

void TestConnection::exchange_messages(ByteView request, ByteView reply) {
  client.send_bytes(request);
  EXPECT_EQ(service.receive_bytes(request.size()), request);
  service.send_bytes(reply);
  EXPECT_EQ(client.receive_bytes(reply.size()), reply);
}

void GuardFixture::start_guard() {
  start_closed_guard();
  guard_->set_backend(settings_.name, backend_);
  open_gate();
}

void GuardFixture::start_closed_guard() {
  if (backend_.port == 0) backend_ = allocate_endpoint(settings_.protocol);
  service_socket_ = require_value(open_listener(settings_.protocol, *to_socket_address(backend_)));
  if (settings_.listen.port == 0) settings_.listen = allocate_endpoint(settings_.protocol);
  create_agent();
  require_value(configure_guard({settings_}));
}

void GuardFixture::create_agent() {
  GuardClient::Handlers handlers{
      [this](const std::string&, const ObservedSession& session,
             const GuardClient::VerdictSender& send_verdict) {
        send_verdict(classifier_(session));
      },
      [this](const std::string&, ObservedSession session) {
        shadow_samples_.push_back(std::move(session));
      },
      [this](const std::string&, const BlockEvent& event) { block_events_.push_back(event); },
      [this](const Error& reason) { guard_losses_.push_back(reason); }};
  handlers.load_filter = [this](const std::string&, const BugId&) { return encoded_filter_; };
  handlers.start_screener = [this](const std::string&) -> Result<FileDescriptor> {
    auto [own_socket, guard_socket] = require_value(create_socket_pair());
    if (!should_start_screener_()) {
      unready_screener_sockets_.push_back(std::move(own_socket));
      return std::move(guard_socket);
    }
    screeners_.emplace_back(io_context_, std::move(own_socket), [this](ReplicaRun run) {
      if (are_isolated_replicas_stalled_ && !run.is_shared) return;
      if (is_screening_automatic_ || !run.is_shared) return run.send_result(replica_model_(run));
      shared_runs_.push_back(std::move(run));
    });
    return std::move(guard_socket);
  };
  guard_.reset();
  guard_ = std::make_unique<GuardClient>(io_context_, options_, std::move(handlers));
}

Result<> GuardFixture::configure_guard(const std::vector<GuardServiceSettings>& services) {
  return await_result<Result<>>(io_context_,
                                [&](auto handler) { guard_->configure(services, handler); });
}

void GuardFixture::open_gate() {
  guard_->set_lease_deadline(get_current_time() + std::chrono::hours(1));
  get_status();
}

void GuardFixture::close_gate() {
  guard_->set_lease_deadline({});
  get_status();
}

void GuardFixture::add_exact_filter(const Session& session) {
  const Filter filter =
      make_exact_match_filter(ViolationType::ExecutionControl, "toy+0x1", session);
  encoded_filter_ = encode_filter(filter);
  require_value(await_result<Result<>>(io_context_, [&](auto handler) {
    guard_->add_filter(settings_.name, kTestBugId, encoded_filter_, handler);
  }));
}

GuardServiceStatus GuardFixture::get_status() {
  return require_value(await_result<Result<std::vector<GuardServiceStatus>>>(
                           io_context_, [&](auto handler) { guard_->get_status(handler); }))
      .at(0);
}

std::vector<ObservedSession> GuardFixture::get_recent_sessions() {
  return await_result<std::vector<ObservedSession>>(
      io_context_, [&](auto handler) { guard_->get_recent_sessions(settings_.name, handler); });
}

std::size_t GuardFixture::count_guard_descriptors() {
  return count_open_descriptors(guard_->get_guard_pid().value());
}

TestSocket GuardFixture::connect_client(const std::string& source_address) {
  const SocketAddress destination = require_value(to_socket_address(settings_.listen));
  FileDescriptor descriptor = open_socket(settings_.protocol, destination);
  if (!source_address.empty()) {
    const SocketAddress source = require_value(to_socket_address({source_address, 0}));
    EXPECT_EQ(bind(descriptor.get(), source.data(), source.size()), 0);
  }
  EXPECT_TRUE(connect(descriptor.get(), destination.data(), destination.size()) == 0 ||
              kIsWindows || errno == EINPROGRESS);
  return {io_context_, std::move(descriptor)};
}

TestSocket GuardFixture::accept_from_guard(SocketAddress* peer) {
  SocketResult<FileDescriptor> descriptor;
  run_until([&] { return (descriptor = accept_client(service_socket_.get(), peer)).has_value(); });
  return {io_context_, std::move(*descriptor)};
}

TestConnection GuardFixture::open_connection(const std::string& source_address) {
  return {connect_client(source_address), accept_from_guard()};
}

Bytes GuardFixture::echo_datagram(SocketAddress* peer) {
  DatagramReceiver receiver(1);
  std::span<const Datagram> datagrams;
  run_until(
      [&] { return !(datagrams = receiver.receive_datagrams(service_socket_.get())).empty(); });
  DatagramSender sender;
  sender.add_datagram(datagrams[0]);
  EXPECT_EQ(sender.send_datagrams(service_socket_.get()).dropped_count, 0U);
  if (peer != nullptr) *peer = datagrams[0].addresses.peer;
  return Bytes(datagrams[0].data);
}

ReplicaRun GuardFixture::take_shared_run() {
  run_until([&] { return !shared_runs_.empty(); });
  ReplicaRun run = std::move(shared_runs_.front());
  shared_runs_.pop_front();
  return run;
}

void GuardFixture::run_until(const std::function<bool()>& predicate) {
  require_condition(io_context_, predicate);
}

Endpoint GuardFixture::allocate_endpoint(Protocol protocol) {
  const asio::ip::address_v4 address(0x7f400000 | getpid());
  const FileDescriptor socket = require_value(open_listener(protocol, {address, 0}));
  return to_endpoint(get_local_address(socket.get()));
}

screening_wire::Result make_run_result(screening_wire::Outcome outcome) {
  screening_wire::Result result;
  result.set_outcome(outcome);
  result.set_has_reply(true);
  result.set_is_attributed(outcome != screening_wire::CLEAN);
  result.set_has_replica_ended(outcome == screening_wire::CRASH ||
                               outcome == screening_wire::TIMEOUT);
  result.set_is_incomplete(result.has_replica_ended());
  if (outcome == screening_wire::HIT) result.set_bug_id(Bytes(kTestBugId.as_bytes()));
  return result;
}

screening_wire::Result run_marker_replica(const ReplicaRun& run) {
  return make_run_result(run.completes_text("TRIGGER") ? screening_wire::HIT
                                                       : screening_wire::CLEAN);
}

ScreeningVerdict classify_by_marker(const ObservedSession& session) {
  Bytes bytes;
  for (const Bytes& message : session.messages) bytes += message;
  if (bytes.find("TRIGGER") == Bytes::npos) return {ScreeningOutcome::Pass};
  return {ScreeningOutcome::Block, kTestBugId};
}

}  // namespace tocsin
