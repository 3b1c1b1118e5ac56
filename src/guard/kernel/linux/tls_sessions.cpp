#include "guard/kernel/linux/tls_sessions.h"

#include <algorithm>

namespace tocsin {
namespace {

using Type = SessionEvent::Type;

constexpr int kMaxUpgradeCandidateCount = 8;

void append_gap(std::vector<SessionEvent>& events) {
  if (events.empty() || events.back().type != Type::Gap) events.push_back({Type::Gap});
}

void append_input(tls::CapturedConnection& connection, TimePoint time,
                  std::vector<SessionEvent>& events) {
  while (std::optional<tls::StreamPart> part = connection.read_input()) {
    if (part->kind == tls::StreamPart::Kind::Undecryptable) append_gap(events);
    if (part->kind == tls::StreamPart::Kind::Plaintext)
      events.push_back({Type::Input, std::move(part->plaintext), time});
  }
}

}  // namespace

std::vector<SessionEvent> decrypt_events(tls::CapturedConnection& connection,
                                         std::span<const SessionEvent> events, ByteView first_reply,
                                         std::int64_t end_offset) {
  std::vector<SessionEvent> plain_events;
  std::int64_t offset = events.empty() ? 0 : events.front().offset;
  for (auto event = events.begin(); event != events.end(); ++event) {
    if (event->type == Type::Input) {
      connection.add_input(event->bytes);
      offset += std::ssize(event->bytes);
    } else if (event->type == Type::Reply) {
      first_reply = {};
      if (std::optional<Bytes> plaintext = connection.decrypt_output(event->bytes))
        plain_events.push_back({Type::Reply, std::move(*plaintext), event->time});
    } else {
      // The ServerHello follows the end of the ClientHello, which may be in the gap.
      std::ignore = connection.decrypt_output(std::exchange(first_reply, {}));
      const auto input = std::ranges::find(event, events.end(), Type::Input, &SessionEvent::type);
      const std::int64_t next_offset = input == events.end() ? end_offset : input->offset;
      connection.add_input_gap(std::max<std::int64_t>(next_offset - offset, 0));
      offset = next_offset;
      append_gap(plain_events);
    }
    append_input(connection, event->time, plain_events);
  }
  return plain_events;
}

std::optional<TlsUpgrade> find_tls_upgrade(std::span<const SessionEvent> events,
                                           TlsSecrets& secrets) {
  std::optional<TlsUpgrade> upgrade;
  std::size_t request_index = 0;  // Of the first input after the latest reply, or before it.
  int candidate_count = 0;
  for (std::size_t index = 0; index < events.size(); ++index) {
    if (events[index].type != Type::Input) continue;
    const std::size_t previous_request_index = request_index;
    if (index > 0 && events[index - 1].type != Type::Input) request_index = index;
    if (!events[index].bytes.starts_with(static_cast<char>(tls::RecordType::Handshake))) continue;
    if (++candidate_count > kMaxUpgradeCandidateCount) break;
    const std::span rest = events.subspan(index);
    const auto reply = std::ranges::find(rest, Type::Reply, &SessionEvent::type);
    if (reply == rest.end() || !tls::is_server_response(reply->bytes)) continue;
    tls::CapturedConnection connection(secrets);
    std::ignore = decrypt_events(connection, {rest.begin(), reply + 1}, {}, 0);
    upgrade = {request_index == index ? previous_request_index : request_index, index,
               connection.is_handshake_known()};
    if (upgrade->is_confirmed) break;
  }
  return upgrade;
}

void decrypt_session(CapturedSession& session, bool is_tls_port, TlsSecrets& secrets,
                     GuardCounters& counters) {
  std::vector<SessionEvent>& events = session.events;
  const std::optional<TlsUpgrade> upgrade =
      is_tls_port ? TlsUpgrade{.is_confirmed = true} : find_tls_upgrade(events, secrets);
  if (!upgrade) return;
  const bool is_recent = !secrets.is_before_table(session.start_time) &&
                         std::ranges::count(events, Type::Gap, &SessionEvent::type) == 0;
  tls::CapturedConnection connection(secrets);
  std::vector<SessionEvent> plain_events =
      decrypt_events(connection, std::span(events).subspan(upgrade->hello_index),
                     is_tls_port ? session.first_reply : "", 0);
  if (connection.awaits_secret()) append_gap(plain_events);
  if (connection.has_secrets() == true) ++counters.decrypted_session_count;
  if (connection.has_secrets() == false && is_recent) ++counters.missing_secret_count;
  if (!upgrade->is_confirmed) return;
  events.resize(upgrade->kept_event_count);
  std::ranges::move(plain_events, std::back_inserter(events));
  if (is_tls_port) session.tls = connection.get_parameters();
}

}  // namespace tocsin
