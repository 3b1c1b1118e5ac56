#include "sandbox/linux/spec/tls_probe.h"

#include <algorithm>

#include "sandbox/linux/replay/replica_pool.h"
#include "sandbox/linux/spec/key_store_substitution.h"
#include "tls/hello_messages.h"
#include "tls/stream.h"

namespace tocsin {
namespace {

constexpr int kMaxRepetitionCount = 2;

// A plain-text service may crash or hang on a ClientHello, so each call uses a fresh replica.
Result<ReplayOutcome> replay_message(ReplicaPool& pool, std::uint8_t listener_index, Bytes message,
                                     bool is_repetition) {
  ReplayScript script{.messages = {std::move(message)}};
  if (listener_index != 0) script.layout.routes = {{.listener_index = listener_index}};
  // A runtime such as the JVM loads its TLS code in the first handshake.
  const ReplicaLimits& limits = pool.get_spec().settings.limits;
  const ReplayOptions options{
      .half_close = false,
      .timeout = is_repetition ? limits.startup_timeout : limits.replay_timeout,
      .cpu_limit = limits.replay_timeout,
      .extends_timeout = true,
      .uses_virtual_clock = is_repetition};
  TOCSIN_ASSIGN_OR_RETURN(replica, pool.acquire(ReplicaUse::Restorable));
  return replica.replay_script(script, options);
}

struct HelloResponse {
  Bytes reply;
  bool has_certificate_request = false;
};

Result<HelloResponse> send_client_hello(ReplicaPool& pool, std::uint8_t listener_index,
                                        bool is_repetition) {
  tls::Stream client = tls::Stream::connect({});
  client.advance_handshake();
  TOCSIN_ASSIGN_OR_RETURN(
      outcome, replay_message(pool, listener_index, client.take_ciphertext(), is_repetition));
  if (outcome.replies.empty()) return HelloResponse();
  client.add_ciphertext(outcome.replies.front());
  client.advance_handshake();
  return HelloResponse{outcome.replies.front(), client.has_certificate_request()};
}

// A certificate may be optional. Completes a handshake without one, and sends nothing else.
bool requires_client_certificate(const ReplicaSpec& spec,
                                 const std::vector<std::uint8_t>& listener_indices) {
  if (listener_indices.empty()) return false;
  const auto pool = ReplicaPool::create(spec, {.warm_count = 0});
  return pool && std::ranges::any_of(listener_indices, [&](std::uint8_t index) {
           const auto outcome = replay_message(**pool, index, {}, /*is_repetition=*/false);
           return outcome && outcome->has_certificate_refusal;
         });
}

}  // namespace

bool has_private_key(const ReplicaSpec& spec) {
  return std::ranges::any_of(spec.files, [](const auto& entry) {
    const Bytes& content = entry.second.content;
    return content.find("PRIVATE KEY-----") != Bytes::npos || is_key_store(content);
  });
}

ReplicaSpec mark_tls_listeners(ReplicaSpec spec) {
  const std::vector<PrivateListener> listeners = list_replica_listeners(spec);
  auto pool = ReplicaPool::create(spec, {.warm_count = 0});
  std::vector<std::uint8_t> requesting_indices;
  // A wrong negative would make replays refute every alert, and load can cause a silence.
  const int repetition_count = has_private_key(spec) ? kMaxRepetitionCount : 0;
  for (std::uint8_t index = 0; pool && index < std::min(listeners.size(), kMaxListenerCount);
       ++index) {
    if (listeners[index].protocol != Protocol::Tcp || listeners[index].uses_tls) continue;
    Result<HelloResponse> response = send_client_hello(**pool, index, false);
    for (int count = 0; count < repetition_count && (!response || response->reply.empty()); ++count)
      response = send_client_hello(**pool, index, true);
    if (!response) break;
    (index == 0 ? spec.settings.has_found_tls : spec.settings.extra_listeners[index - 1].uses_tls) =
        tls::is_server_response(response->reply);
    if (response->has_certificate_request) requesting_indices.push_back(index);
  }
  if (pool) pool->reset();
  spec.requires_client_certificate = requires_client_certificate(spec, requesting_indices);
  return spec;
}

}  // namespace tocsin
