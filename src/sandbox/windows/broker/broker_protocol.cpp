#include "sandbox/windows/broker/broker_protocol.h"

#include <cstring>
#include <nlohmann/json.hpp>

#include "common/digest.h"
#include "platform/local_socket.h"
#include "platform/message_framing.h"

namespace tocsin {

// These go only from the broker to the worker.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BrokerSetup, account_sid, staging_directory, secret_paths)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ContainerGrant, index, package_name, desktop_name)

namespace {

using Words = std::vector<std::uint16_t>;

constexpr std::size_t kMaxRequestBytes = (1 + kMaxContainerPortCount) * sizeof(std::uint16_t);
constexpr std::size_t kMaxPayloadBytes = std::size_t{1} << 30;

Result<> send_request(int channel, BrokerOperation operation, Words operands) {
  operands.insert(operands.begin(), static_cast<std::uint16_t>(operation));
  return send_message(channel, {reinterpret_cast<const char*>(operands.data()),
                                operands.size() * sizeof(std::uint16_t)});
}

// Returns no words once the channel has closed.
Result<Words> receive_request(int channel) {
  const Result<Bytes> header = receive_exactly(channel, kMessageHeaderBytes);
  if (!header) return Words();
  TOCSIN_ASSIGN_OR_RETURN(length, decode_message_header(*header, kMaxRequestBytes));
  Words words(length / sizeof(std::uint16_t));
  if (words.size() < 2 || length % sizeof(std::uint16_t) != 0)
    return make_error("request_bytes={} is not an operation with operands", length);
  TOCSIN_ASSIGN_OR_RETURN(request, receive_exactly(channel, length));
  std::memcpy(words.data(), request.data(), length);
  return words;
}

// A JSON string stands for an error.
template <typename Value>
Result<> send_reply(int channel, const Result<Value>& value) {
  const auto reply = value ? nlohmann::json(*value) : nlohmann::json(value.error().message);
  return send_message(channel,
                      reply.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

template <typename Value>
Result<Value> receive_reply(int channel) {
  TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(channel));
  const auto reply = nlohmann::json::parse(payload);
  if (reply.is_string()) return make_error("{}", reply.template get<std::string>());
  return reply.template get<Value>();
}

}  // namespace

std::string make_package_name(const Path& staging_directory, std::size_t index) {
  const std::string text =
      fmt::format("{}|{}", staging_directory.lexically_normal().string(), index);
  return "tocsin.replica." + compute_sha256(text).to_hex().substr(0, 32);
}

Result<> BrokerServer::serve_worker(BrokerSetup setup) {
  // A failure means that the worker has ended, which the next receive reports.
  std::ignore = send_message(channel_, std::exchange(setup.payload, {}));
  std::ignore = send_reply<BrokerSetup>(channel_, setup);
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(words, receive_request(channel_));
    if (words.empty()) return {};
    const auto operation = static_cast<BrokerOperation>(words.front());
    if (operation == BrokerOperation::OpenContainer) {
      std::ignore = send_reply(
          channel_, open_container(setup.staging_directory, {words.begin() + 1, words.end()}));
    } else if (operation != BrokerOperation::CloseContainer || words.size() != 2 ||
               containers_.erase(words[1]) == 0) {
      return make_error("operation={} with operand_count={} and first_operand={} is invalid",
                        words[0], words.size() - 1, words[1]);
    }
  }
}

Result<ContainerGrant> BrokerServer::open_container(const std::string& staging_directory,
                                                    const std::set<std::uint16_t>& ports) {
  if (containers_.size() == kMaxContainerCount)
    return make_error("the worker has max_container_count={} containers", kMaxContainerCount);
  std::uint16_t index = 0;
  while (containers_.contains(index)) ++index;
  const std::string name = make_package_name(staging_directory, index);
  TOCSIN_ASSIGN_OR_RETURN(resources, make_container_(name, ports));
  return ContainerGrant{index, name, (containers_[index] = std::move(resources)).desktop_name};
}

Result<BrokerSetup> BrokerClient::receive_setup() {
  TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(channel_, kMaxPayloadBytes));
  TOCSIN_ASSIGN_OR_RETURN(setup, receive_reply<BrokerSetup>(channel_));
  setup.payload = std::move(payload);
  account_sid_ = setup.account_sid;
  return setup;
}

Result<ContainerGrant> BrokerClient::open_container(const std::set<std::uint16_t>& ports) {
  if (ports.empty() || ports.size() > kMaxContainerPortCount) {
    return make_error("a replica has port_count={}, expected 1 to {}", ports.size(),
                      kMaxContainerPortCount);
  }
  const std::lock_guard lock(mutex_);
  TOCSIN_RETURN_IF_ERROR(
      send_request(channel_, BrokerOperation::OpenContainer, {ports.begin(), ports.end()}));
  return receive_reply<ContainerGrant>(channel_);
}

void BrokerClient::close_container(std::uint16_t index) {
  const std::lock_guard lock(mutex_);
  std::ignore = send_request(channel_, BrokerOperation::CloseContainer, {index});
}

}  // namespace tocsin
