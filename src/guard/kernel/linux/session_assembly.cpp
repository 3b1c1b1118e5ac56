#include "guard/kernel/linux/session_assembly.h"

#include <algorithm>
#include <list>

#include "guard/kernel/linux/segment_map.h"
#include "network_hooks/linux/flow_key.h"

namespace tocsin {
namespace {

using Type = SessionEvent::Type;

// Of a segment that arrives with the handshake.
constexpr std::uint32_t kMaxUnanchoredOffset = 1 << 20;
// Records with kLongStreamRecord are near an offset from this one on, far behind the stream's head.
constexpr std::uint32_t kMinLongStreamOffset = 1 << 30;

struct RecordGroup {
  CapturedSession session;
  std::vector<const CapturedRecord*> records;
};

// Input, or a reply at the offset of the input that it follows.
struct Message {
  std::int64_t offset;
  ByteView bytes;
  TimePoint time;
};

struct ConnectionMessages {
  std::vector<Message> inputs;
  std::vector<Message> replies;
};

// Returns the offset nearest to known_offset that equals wrapped_offset modulo 2^32.
std::int64_t unwrap_offset(std::uint32_t wrapped_offset, std::int64_t known_offset) {
  return known_offset + static_cast<std::int32_t>(wrapped_offset - known_offset);
}

// Going back in time, a connection's own records come before the segments of its handshake.
std::list<RecordGroup> group_records(std::span<const CapturedRecord> records) {
  std::list<RecordGroup> groups;
  std::map<std::pair<Protocol, FlowKey>, RecordGroup*> latest_groups;
  for (std::size_t index = records.size(); index-- > 0;) {
    const CapturedRecord* record = &records[index];
    const CaptureRecord& header = record->header;
    if (header.kind == kOpenRecord) continue;
    const Protocol protocol = header.kind >= kDatagramRecord ? Protocol::Udp : Protocol::Tcp;
    RecordGroup*& group = latest_groups[{protocol, header.flow}];
    const std::uint32_t max_distance =
        (header.flags & kUnanchoredRecord) != 0 ? kMaxUnanchoredOffset : 0;
    if (group == nullptr ||
        (protocol == Protocol::Tcp &&
         header.initial_sequence - group->session.initial_sequence > max_distance))
      group = &groups.emplace_back(RecordGroup{{protocol, header.flow, header.initial_sequence}});
    group->records.push_back(record);
    group->session.start_time = record->get_time();
    group->session.is_closed |= header.kind == kCloseRecord;
    group->session.is_sampled |= (header.flags & kSampledRecord) != 0;
  }
  for (RecordGroup& group : groups) std::ranges::reverse(group.records);
  groups.sort([](const RecordGroup& left, const RecordGroup& right) {
    return left.session.start_time < right.session.start_time;
  });
  return groups;
}

// Skips a datagram that lacks a part.
std::vector<SessionEvent> list_datagrams(const RecordGroup& group) {
  std::vector<SessionEvent> events;
  Bytes datagram;
  for (const CapturedRecord* record : group.records) {
    if (!join_datagram(*record, datagram)) continue;
    events.push_back({record->header.kind == kDatagramRecord ? Type::Input : Type::Reply,
                      std::exchange(datagram, {}), record->get_time()});
  }
  return events;
}

ConnectionMessages parse_saved_head(const CapturedRecord& record, TimePoint time) {
  ConnectionMessages messages;
  ByteView remaining = record.data;
  while (remaining.size() >= sizeof(SavedMessage)) {
    SavedMessage message{};
    std::memcpy(&message, remaining.data(), sizeof(message));
    remaining.remove_prefix(sizeof(message));
    (message.kind == kInputRecord ? messages.inputs : messages.replies)
        .push_back({message.sequence - record.header.initial_sequence,
                    remaining.substr(0, message.length), time});
    remaining.remove_prefix(std::min(remaining.size(), (message.length + std::size_t{7}) / 8 * 8));
  }
  return messages;
}

// Inputs are in the order of their arrival, and replies in the order of the stream.
ConnectionMessages list_messages(const RecordGroup& group) {
  ConnectionMessages messages;
  const CapturedRecord* saved_head = nullptr;
  std::optional<std::int64_t> long_stream_offset;
  for (const CapturedRecord* record : group.records) {
    const auto& [header, data] = *record;
    const std::uint32_t offset = header.sequence - group.session.initial_sequence;
    Message message{offset, data, record->get_time()};
    if ((header.flags & kLongStreamRecord) != 0 && header.kind != kSavedHeadRecord) {
      message.offset = unwrap_offset(
          offset, long_stream_offset.value_or(kMinLongStreamOffset + (std::int64_t{1} << 31)));
      long_stream_offset = message.offset;
    }
    if (header.kind == kInputRecord) messages.inputs.push_back(message);
    if (header.kind == kReplyRecord) messages.replies.push_back(message);
    if (header.kind == kSavedHeadRecord) saved_head = record;
  }
  if (saved_head != nullptr) {
    auto [inputs, replies] = parse_saved_head(*saved_head, group.session.start_time);
    messages.inputs.insert(messages.inputs.begin(), inputs.begin(), inputs.end());
    // The ring may have lost the start of a reply, and the saved head the end of its last one.
    const std::int64_t end_offset = replies.empty() ? -1 : replies.back().offset;
    std::erase_if(messages.replies, [&](const auto& reply) { return reply.offset <= end_offset; });
    messages.replies.insert(messages.replies.begin(), replies.begin(), replies.end());
  }
  std::ranges::stable_sort(messages.replies, {}, &Message::offset);
  return messages;
}

std::vector<SessionEvent> list_stream_events(const SegmentMap& input,
                                             std::span<const Message> replies) {
  std::vector<SessionEvent> events;
  std::int64_t end_offset = 0;
  TimePoint time;
  // A reply within a gap answers nothing that is known, but it marks the start of a request.
  const auto add_replies = [&](std::int64_t min_offset, std::int64_t max_offset) {
    for (; !replies.empty() && replies.front().offset <= max_offset; replies = replies.subspan(1)) {
      if (const Message& reply = replies.front(); reply.offset >= min_offset)
        events.push_back({Type::Reply, Bytes(reply.bytes), reply.time});
    }
  };
  add_replies(0, 0);
  for (const auto& [offset, piece] : input.get_pieces()) {
    if (offset != end_offset) {
      events.push_back({Type::Gap});
      add_replies(offset, offset);
    }
    end_offset = offset + std::ssize(piece.bytes);
    if (!events.empty() && events.back().type == Type::Input && piece.time == time) {
      events.back().bytes += piece.bytes;  // It is the same packet.
    } else {
      time = std::max(time, piece.time);
      events.push_back({Type::Input, piece.bytes, time, offset});
    }
    add_replies(offset, end_offset);
  }
  return events;
}

}  // namespace

std::vector<CapturedSession> assemble_sessions(std::span<const CapturedRecord> records) {
  std::vector<CapturedSession> sessions;
  for (RecordGroup& group : group_records(records)) {
    if (group.session.protocol == Protocol::Udp) {
      sessions.emplace_back(group.session).events = list_datagrams(group);
      continue;
    }
    const auto [inputs, replies] = list_messages(group);
    SegmentMap first_version;
    bool is_consistent = true;
    for (const auto& [offset, bytes, time] : inputs)
      is_consistent &= first_version.insert(offset, bytes, time);
    if (!replies.empty()) group.session.first_reply = replies.front().bytes;
    if (!is_consistent) {
      SegmentMap last_version;
      std::for_each(inputs.rbegin(), inputs.rend(), [&](const Message& input) {
        last_version.insert(input.offset, input.bytes, input.time);
      });
      sessions.emplace_back(group.session).events = list_stream_events(last_version, replies);
    }
    sessions.emplace_back(group.session).events = list_stream_events(first_version, replies);
  }
  return sessions;
}

std::int64_t find_stream_offset(const CapturedSession& session, std::uint32_t sequence) {
  const std::uint32_t offset = sequence - session.initial_sequence;
  std::int64_t last_offset = 0;
  for (const SessionEvent& event : session.events)
    last_offset = std::max(last_offset, event.offset);
  return last_offset < kMinLongStreamOffset ? offset : unwrap_offset(offset, last_offset);
}

void record_events(std::span<const SessionEvent> events, SessionInspector& inspector) {
  for (auto event = events.begin(); event != events.end(); ++event) {
    if (event->type == Type::Input) {
      inspector.record_past_input(event->bytes, event->time);
    } else if (event->type == Type::Reply) {
      inspector.record_past_output(event->bytes);
    } else {
      inspector.record_gap();
      const auto is_input = [](const SessionEvent& other) { return other.type == Type::Input; };
      const auto reply = std::find_if_not(std::next(event), events.end(), is_input);
      const auto request = std::find_if(
          reply, events.end(), [](const SessionEvent& other) { return other.type != Type::Reply; });
      if (request != reply && request != events.end() && is_input(*request))
        event = std::prev(request);
    }
  }
}

}  // namespace tocsin
