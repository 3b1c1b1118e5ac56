#include "guard/control/guard_wire.h"

#include <algorithm>

namespace tocsin {
namespace {

using TextList = google::protobuf::RepeatedPtrField<std::string>;

void encode_networks(const std::vector<IpNetwork>& networks, TextList* texts) {
  for (const IpNetwork& network : networks) texts->Add(to_string(network));
}

Result<std::vector<IpNetwork>> decode_networks(const TextList& texts) {
  std::vector<IpNetwork> networks;
  for (const std::string& text : texts) {
    TOCSIN_ASSIGN_OR_RETURN(network, parse_ip_network(text));
    networks.push_back(network);
  }
  return networks;
}

BugId decode_bug_id(ByteView bytes) { return BugId::from_bytes(bytes).value_or(BugId()); }

// The fields that a Listener shares with the first listener, which is a part of ServiceSettings.
template <typename Message>
void encode_listener(const ListenerSettings& settings, Message& message) {
  message.set_protocol(static_cast<std::uint32_t>(settings.protocol));
  *message.mutable_listen() = encode_message(settings.listen);
  message.set_framing(std::string(to_string(settings.framing)));
  message.set_length_offset(settings.length_prefix.offset);
  message.set_length_width(settings.length_prefix.width);
  message.set_is_length_big_endian(settings.length_prefix.is_big_endian);
  message.set_length_adjustment(settings.length_prefix.adjustment);
}

template <typename Message>
Result<ListenerSettings> decode_listener(const Message& message) {
  TOCSIN_ASSIGN_OR_RETURN(framing, parse_framing(message.framing()));
  const bool is_udp = message.protocol() == static_cast<std::uint32_t>(Protocol::Udp);
  return ListenerSettings{is_udp ? Protocol::Udp : Protocol::Tcp,
                          decode_message(message.listen()),
                          framing,
                          {message.length_offset(), message.length_width(),
                           message.is_length_big_endian(), message.length_adjustment()}};
}

}  // namespace

guard_wire::Endpoint encode_message(const Endpoint& endpoint) {
  guard_wire::Endpoint message;
  message.set_address(endpoint.address);
  message.set_port(endpoint.port);
  return message;
}

Endpoint decode_message(const guard_wire::Endpoint& message) {
  return {escape_bytes(message.address()), static_cast<std::uint16_t>(message.port())};
}

guard_wire::ServiceSettings encode_message(const GuardServiceSettings& settings) {
  guard_wire::ServiceSettings message;
  message.set_name(settings.name);
  encode_listener(settings.get_listener(0), message);
  for (const ListenerSettings& listener : settings.extra_listeners) {
    guard_wire::Listener& entry = *message.add_extra_listeners();
    encode_listener(listener, entry);
    entry.set_backend_port(listener.backend_port);
    entry.set_uses_tls(listener.uses_tls);
  }
  if (settings.tls) {
    message.set_tls_certificate(settings.tls->certificate);
    message.set_tls_key(settings.tls->key);
  }
  message.set_is_attached(settings.data_path == DataPath::Kernel);
  message.set_mode(std::string(to_string(settings.mode)));
  message.set_observe_expiry_unix_ms(settings.observe_expiry_unix_ms);
  message.set_gate_policy(std::string(to_string(settings.gate_policy)));
  message.set_skip_screening(std::string(to_string(settings.skip_screening)));
  message.set_client_address(std::string(to_string(settings.client_address)));
  encode_networks(settings.exempt_networks, message.mutable_exempt_networks());
  encode_networks(settings.allow, message.mutable_allow());
  encode_networks(settings.trusted_proxies, message.mutable_trusted_proxies());
  message.set_shadow_share(settings.shadow_share);
  message.set_max_connection_count(settings.max_connection_count);
  message.set_max_frame_bytes(settings.max_frame_bytes);
  message.set_max_session_bytes(settings.max_session_bytes);
  message.set_max_session_frame_count(settings.max_session_frame_count);
  message.set_hold_timeout(settings.hold_timeout.count());
  message.set_partial_frame_timeout(settings.partial_frame_timeout.count());
  message.set_half_close_timeout(settings.half_close_timeout.count());
  message.set_udp_flow_timeout(settings.udp_flow_timeout.count());
  return message;
}

Result<GuardServiceSettings> decode_message(const guard_wire::ServiceSettings& message) {
  TOCSIN_ASSIGN_OR_RETURN(first_listener, decode_listener(message));
  TOCSIN_ASSIGN_OR_RETURN(mode, parse_guard_mode(message.mode()));
  TOCSIN_ASSIGN_OR_RETURN(gate_policy, parse_gate_policy(message.gate_policy()));
  TOCSIN_ASSIGN_OR_RETURN(skip_screening, parse_screening_skip(message.skip_screening()));
  TOCSIN_ASSIGN_OR_RETURN(client_address, parse_client_address_mode(message.client_address()));
  TOCSIN_ASSIGN_OR_RETURN(exempt_networks, decode_networks(message.exempt_networks()));
  TOCSIN_ASSIGN_OR_RETURN(allow, decode_networks(message.allow()));
  TOCSIN_ASSIGN_OR_RETURN(trusted_proxies, decode_networks(message.trusted_proxies()));
  GuardServiceSettings settings{.name = message.name(),
                                .protocol = first_listener.protocol,
                                .listen = first_listener.listen,
                                .framing = first_listener.framing,
                                .length_prefix = first_listener.length_prefix,
                                .mode = mode,
                                .observe_expiry_unix_ms = message.observe_expiry_unix_ms(),
                                .gate_policy = gate_policy,
                                .skip_screening = skip_screening,
                                .client_address = client_address,
                                .exempt_networks = exempt_networks,
                                .allow = allow,
                                .trusted_proxies = trusted_proxies,
                                .shadow_share = message.shadow_share(),
                                .max_connection_count = message.max_connection_count(),
                                .max_frame_bytes = message.max_frame_bytes(),
                                .max_session_bytes = message.max_session_bytes(),
                                .max_session_frame_count = message.max_session_frame_count(),
                                .hold_timeout = Duration(message.hold_timeout()),
                                .partial_frame_timeout = Duration(message.partial_frame_timeout()),
                                .half_close_timeout = Duration(message.half_close_timeout()),
                                .udp_flow_timeout = Duration(message.udp_flow_timeout())};
  for (const guard_wire::Listener& entry : message.extra_listeners()) {
    TOCSIN_ASSIGN_OR_RETURN(listener, decode_listener(entry));
    listener.backend_port = static_cast<std::uint16_t>(entry.backend_port());
    listener.uses_tls = entry.uses_tls();
    settings.extra_listeners.push_back(std::move(listener));
  }
  if (message.is_attached()) settings.data_path = DataPath::Kernel;
  if (!message.tls_key().empty()) settings.tls = {message.tls_certificate(), message.tls_key()};
  TOCSIN_RETURN_IF_ERROR(validate_guard_settings(settings));
  return settings;
}

guard_wire::ScreeningVerdict encode_message(const ScreeningVerdict& verdict) {
  guard_wire::ScreeningVerdict message;
  message.set_outcome(static_cast<std::uint32_t>(verdict.outcome));
  message.set_bug_id(Bytes(verdict.bug_id.as_bytes()));
  return message;
}

ScreeningVerdict decode_message(const guard_wire::ScreeningVerdict& message) {
  if (message.outcome() > static_cast<std::uint32_t>(ScreeningOutcome::BlockAtEndOfInput))
    return {};
  return {static_cast<ScreeningOutcome>(message.outcome()), decode_bug_id(message.bug_id())};
}

guard_wire::ObservedSession encode_message(const ObservedSession& session) {
  guard_wire::ObservedSession message;
  message.set_session_id(session.session_id);
  for (const Bytes& bytes : session.replies) message.add_replies(bytes);
  message.set_greeting(session.greeting);
  message.set_listener_index(session.listener_index);
  message.set_socket_index(session.socket_index);
  message.set_server_name(session.tls.server_name);
  message.set_application_protocol(session.tls.application_protocol);
  message.set_is_closed(session.is_closed);
  encode_messages(session.sources, message.mutable_sources());
  for (const Bytes& bytes : session.messages) message.add_messages(bytes);
  for (const bool follows_reply : session.follows_reply) message.add_follows_reply(follows_reply);
  *message.mutable_client() = encode_message(session.client);
  message.set_start_time(session.start_time.time_since_epoch().count());
  message.set_last_input_time(session.last_input_time.time_since_epoch().count());
  message.set_is_answered(session.is_answered);
  message.set_is_truncated(session.is_truncated);
  message.set_is_filter_match(session.is_filter_match);
  message.set_gap_message_index(static_cast<std::uint32_t>(session.gap_message_index));
  message.set_gap_bytes(session.gap_bytes);
  return message;
}

ObservedSession decode_message(const guard_wire::ObservedSession& message) {
  std::vector<bool> follows_reply(message.follows_reply().begin(), message.follows_reply().end());
  follows_reply.resize(message.messages_size());
  std::vector<ObservedSession> sources;
  for (const auto& source : message.sources()) sources.push_back(decode_message(source));
  return {.session_id = message.session_id(),
          .messages = Session(message.messages().begin(), message.messages().end()),
          .follows_reply = std::move(follows_reply),
          .replies = {message.replies().begin(), message.replies().end()},
          .greeting = message.greeting(),
          .sources = std::move(sources),
          .listener_index = static_cast<std::uint8_t>(message.listener_index() % kMaxListenerCount),
          .socket_index = static_cast<std::uint8_t>(message.socket_index() % kMaxSocketCount),
          .tls = {message.server_name().substr(0, kMaxTlsParameterBytes),
                  message.application_protocol().substr(0, kMaxTlsParameterBytes)},
          .is_closed = message.is_closed(),
          .client = decode_message(message.client()),
          .start_time = TimePoint(Duration(message.start_time())),
          .last_input_time = TimePoint(Duration(message.last_input_time())),
          .is_answered = message.is_answered(),
          .is_truncated = message.is_truncated(),
          .is_filter_match = message.is_filter_match(),
          .gap_message_index = message.gap_message_index(),
          .gap_bytes = message.gap_bytes()};
}

guard_wire::ServiceStatus encode_message(const GuardServiceStatus& status) {
  guard_wire::ServiceStatus message;
  message.set_name(status.name);
  message.set_gate(static_cast<std::uint32_t>(status.gate));
  message.set_is_backend_set(status.has_backend);
  message.set_version(status.version);
  message.set_listen_error(status.listen_error);
  message.set_open_session_count(status.open_session_count);
  message.set_waiting_session_count(status.waiting_session_count);
  message.set_screening_session_count(status.screening_session_count);
  message.set_session_log_bytes(status.session_log_bytes);
  message.set_screener_count(status.screener_count);
  message.set_has_screener_failed(status.has_screener_failed);
  message.set_divergent_share(status.divergent_share);
  for (const std::string& text : status.screening_warnings) message.add_screening_warnings(text);
  for (const auto& field : kGuardCounterFields) message.add_counters(status.counters.*field.member);
  return message;
}

GuardServiceStatus decode_message(const guard_wire::ServiceStatus& message) {
  const std::uint32_t gate =
      std::min(message.gate(), static_cast<std::uint32_t>(GateState::Holding));
  GuardServiceStatus status{.name = escape_bytes(message.name()),
                            .gate = static_cast<GateState>(gate),
                            .has_backend = message.is_backend_set(),
                            .version = escape_bytes(message.version()),
                            .listen_error = escape_bytes(message.listen_error(), 512),
                            .open_session_count = message.open_session_count(),
                            .waiting_session_count = message.waiting_session_count(),
                            .screening_session_count = message.screening_session_count(),
                            .session_log_bytes = message.session_log_bytes(),
                            .screener_count = message.screener_count(),
                            .has_screener_failed = message.has_screener_failed(),
                            .divergent_share = message.divergent_share()};
  for (const Bytes& text : message.screening_warnings())
    status.screening_warnings.push_back(escape_bytes(text));
  const int counter_count = std::min<int>(message.counters_size(), kGuardCounterFields.size());
  for (int index = 0; index < counter_count; ++index) {
    status.counters.*kGuardCounterFields.at(index).member = message.counters(index);
  }
  return status;
}

guard_wire::BlockEvent encode_message(const BlockEvent& event) {
  guard_wire::BlockEvent message;
  message.set_bug_id(Bytes(event.bug_id.as_bytes()));
  *message.mutable_client() = encode_message(event.client);
  message.set_time_unix_ns(event.time_unix_ns);
  message.set_sample(event.sample);
  message.set_is_screened(event.is_screened);
  message.set_is_forwarded(event.is_forwarded);
  message.set_suppressed_count(event.suppressed_count);
  return message;
}

BlockEvent decode_message(const guard_wire::BlockEvent& message) {
  return {.bug_id = decode_bug_id(message.bug_id()),
          .client = decode_message(message.client()),
          .time_unix_ns = message.time_unix_ns(),
          .sample = message.sample().substr(0, kMaxBlockSampleBytes),
          .is_screened = message.is_screened(),
          .is_forwarded = message.is_forwarded(),
          .suppressed_count = message.suppressed_count()};
}

guard_wire::FilterHits encode_message(const FilterHits& hits) {
  guard_wire::FilterHits message;
  message.set_bug_id(Bytes(hits.bug_id.as_bytes()));
  message.set_hit_count(hits.hit_count);
  message.set_first_hit_unix_ns(hits.first_hit_unix_ns);
  for (const ClientHitCount& client : hits.clients) {
    guard_wire::FilterHits::Client* entry = message.add_clients();
    entry->set_address(client.address);
    entry->set_hit_count(client.hit_count);
  }
  encode_messages(hits.samples, message.mutable_samples());
  return message;
}

FilterHits decode_message(const guard_wire::FilterHits& message) {
  FilterHits hits{.bug_id = decode_bug_id(message.bug_id()),
                  .hit_count = message.hit_count(),
                  .first_hit_unix_ns = message.first_hit_unix_ns(),
                  .samples = decode_messages(message.samples())};
  for (const auto& client : message.clients()) {
    hits.clients.push_back({escape_bytes(client.address()), client.hit_count()});
  }
  return hits;
}

}  // namespace tocsin
