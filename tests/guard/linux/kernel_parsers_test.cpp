#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <thread>

#include "guard/kernel/linux/queue_message.h"
#include "guard/kernel/linux/screened_stream.h"
#include "guard/kernel/linux/session_assembly.h"
#include "network_hooks/linux/flow_key.h"

namespace tocsin {
namespace {

using Generator = std::mt19937;

Bytes generate_bytes(Generator& generator, std::size_t length) {
  Bytes bytes(length, '\0');
  for (char& byte : bytes) byte = static_cast<char>(generator());
  return bytes;
}

template <typename Value>
Bytes to_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

Bytes to_big_endian(std::uint32_t value, std::size_t width) {
  return to_bytes(htonl(value)).substr(4 - width);
}

// A netlink message of NFQUEUE.
Bytes make_queue_message(ByteView packet) {
  const auto make_attribute = [](std::uint16_t type, ByteView value) {
    Bytes bytes = to_bytes(std::array{std::uint16_t(4 + value.size()), type}) + Bytes(value);
    bytes.resize((bytes.size() + 3) / 4 * 4);
    return bytes;
  };
  const Bytes body = Bytes(4, '\0') + make_attribute(1, to_big_endian(77, 4) + Bytes(3, '\0')) +
                     make_attribute(10, packet);
  return to_bytes(std::array<std::uint32_t, 4>{std::uint32_t(16 + body.size()), 3 << 8}) + body;
}

Bytes generate_packet(Generator& generator, std::uint8_t protocol, ByteView payload) {
  Bytes transport = to_big_endian(1234, 2) + to_big_endian(7000, 2);
  if (protocol == kIpProtocolUdp) {
    transport += to_big_endian(8 + payload.size(), 2) + Bytes(2, '\0') + Bytes(payload) +
                 generate_bytes(generator, generator() % 4);
  } else {
    const std::size_t word_count = 5 + generator() % 11;
    transport += to_big_endian(99, 4) + to_big_endian(55, 4) + char(word_count << 4) +
                 generate_bytes(generator, 4 * word_count - 13) + Bytes(payload);
  }
  if (generator() % 2 == 0) {
    const std::size_t word_count = 5 + generator() % 11;
    Bytes header = generate_bytes(generator, 4 * word_count);
    header[0] = static_cast<char>(0x40 | word_count);
    header[9] = static_cast<char>(protocol);
    return header + transport;
  }
  for (std::size_t count = generator() % (kMaxExtensionHeaderCount + 1); count > 0; --count) {
    const std::uint8_t type = std::array{0, 43, 44, 60}[generator() % 4];
    const std::size_t length = type == 44 ? 0 : generator() % 3;
    transport.insert(0, Bytes{char(protocol), char(length)} + Bytes(6 + 8 * length, '\0'));
    protocol = type;
  }
  Bytes header = generate_bytes(generator, 40);
  header[0] = 0x60;
  header[6] = static_cast<char>(protocol);
  return header + transport;
}

RC_GTEST_PROP(QueueMessage, finds_the_payload_behind_any_headers,
              (std::uint32_t seed, bool is_udp)) {
  Generator generator(seed);
  const Bytes payload = generate_bytes(generator, generator() % 100);
  const Bytes bytes = make_queue_message(
      generate_packet(generator, is_udp ? kIpProtocolUdp : kIpProtocolTcp, payload));
  const QueueMessage message = parse_queue_message(bytes).value();
  const PacketHeader header = message.header.value();
  RC_ASSERT(message.packet_id == 77U);
  RC_ASSERT(message.bytes.substr(header.payload_offset, header.payload_length) == payload);
  RC_ASSERT(header.flow.client_port == 1234 && header.flow.service_port == 7000);
  RC_ASSERT(is_udp || (header.sequence == 99 && header.acknowledgement == 55));
}

RC_GTEST_PROP(QueueMessage, stays_within_a_damaged_message, (std::uint32_t seed)) {
  Generator generator(seed);
  for (int round = 0; round < 200; ++round) {
    Bytes bytes = make_queue_message(
        generate_packet(generator, generator() % 2 == 0 ? kIpProtocolUdp : kIpProtocolTcp, "data"));
    for (std::size_t count = generator() % 4; count > 0; --count)
      bytes[generator() % bytes.size()] = static_cast<char>(generator());
    if (generator() % 4 == 0) bytes.resize(generator() % bytes.size());
    const std::vector<char> buffer(bytes.begin(), bytes.end());
    const auto message = parse_queue_message({buffer.data(), buffer.size()});
    if (!message || !message->header) continue;
    RC_ASSERT(message->bytes.size() < buffer.size());
    RC_ASSERT(message->header->payload_offset <= message->bytes.size());
    RC_ASSERT(message->header->payload_offset + message->header->payload_length <=
              message->packet_length);
  }
}

// Writes as the kernel programs do.
class TestRings {
 public:
  static constexpr std::uint32_t kMainBlockCount = 2;

  explicit TestRings(std::uint64_t main_cursor = 0) {
    rings_.get_control().counters.cursors[kMainRing] = main_cursor;
  }

  // Every byte of the data equals the low byte of the record's sequence.
  __attribute__((no_sanitize("thread"))) void append_record(std::uint32_t sequence,
                                                            std::uint16_t length) {
    const __u64 cursor = __atomic_fetch_add(&rings_.get_control().counters.cursors[kMainRing],
                                            __u64{length} << 32 | 1, __ATOMIC_SEQ_CST);
    const auto number = static_cast<std::uint32_t>(cursor);
    const auto position = static_cast<std::uint32_t>(cursor >> 32);
    std::memset(
        &blocks_[1 + position / kBlockDataBytes % kMainBlockCount].data[position % kBlockDataBytes],
        static_cast<int>(sequence), length);
    CaptureRecord& record = blocks_[1 + number / kBlockRecordCount % kMainBlockCount]
                                .records[number % kBlockRecordCount];
    record = {.data_position = position, .time_ns = 1, .sequence = sequence, .length = length};
    store_shared(record.commit_number, number + 1);
  }

  [[nodiscard]] std::vector<CapturedRecord> copy_records() const {
    std::vector<CapturedRecord> records;
    const RingCursors end = rings_.get_cursors();
    rings_.copy_records(
        rings_.get_oldest_cursors(end), end, [](const CaptureRecord&) { return true; }, records);
    return records;
  }

 private:
  std::vector<CaptureBlock> blocks_{get_first_block_index(kRingCount, kMainBlockCount)};
  CaptureRings rings_{{blocks_.data(), [](CaptureBlock*) {}}, kMainBlockCount};
};

bool is_intact(const CapturedRecord& record) {
  return record.data == Bytes(record.header.length, static_cast<char>(record.header.sequence));
}

RC_GTEST_PROP(CaptureRings, returns_exactly_the_latest_records_that_fit, (std::uint32_t seed)) {
  Generator generator(seed);
  // Both halves of the cursor wrap in some cases.
  const bool wraps = generator() % 2 == 0;
  TestRings rings(wraps ? std::uint64_t{0xffff0000} << 32 | 0xfffffb00 : 0);
  const std::size_t max_length = std::array{1, 300, int{kMaxRecordBytes} + 1}[generator() % 3];
  std::vector<std::uint16_t> lengths((wraps ? 1100 : 0) + generator() % 1500);
  for (std::uint32_t index = 0; index < lengths.size(); ++index)
    rings.append_record(index, lengths[index] = generator() % max_length);
  std::size_t expected_count = 0;
  // The carry from the record number costs one byte.
  for (std::size_t byte_count = 1;
       expected_count < std::min<std::size_t>(lengths.size(), 2 * kBlockRecordCount) &&
       (byte_count += lengths.rbegin()[std::ptrdiff_t(expected_count)]) <= 2 * kBlockDataBytes;)
    ++expected_count;
  const std::vector<CapturedRecord> records = rings.copy_records();
  RC_ASSERT(records.size() >= expected_count);
  RC_ASSERT(std::ranges::all_of(records, is_intact));
  for (std::size_t index = 0; index < records.size(); ++index)
    RC_ASSERT(records[index].header.sequence == lengths.size() - records.size() + index);
}

#ifndef __SANITIZE_THREAD__  // The race is the design, and the real writer is the kernel.
TEST(CaptureRings, returns_no_record_that_a_concurrent_writer_has_torn) {
  TestRings rings;
  const std::jthread writer([&](const std::stop_token& token) {
    // Under a sanitizer the writer can overwrite every record during each copy, so it has an end.
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
    for (std::uint32_t sequence = 0; !token.stop_requested(); ++sequence) {
      rings.append_record(sequence, sequence % 1000);
      if (sequence % 1024 == 0 && std::chrono::steady_clock::now() > deadline) return;
    }
  });
  for (std::size_t record_count = 0; record_count < 200000;) {
    const std::vector<CapturedRecord> records = rings.copy_records();
    ASSERT_TRUE(std::ranges::all_of(records, is_intact));
    record_count += records.size();
  }
}
#endif

RC_GTEST_PROP(SessionAssembly, returns_no_more_bytes_than_arbitrary_records_hold,
              (std::uint32_t seed)) {
  Generator generator(seed);
  std::vector<CapturedRecord> records(generator() % 200);
  std::size_t byte_count = 0;
  for (auto& [header, data] : records) {
    data = generate_bytes(generator, generator() % 40);
    if (data.size() > 5) data[5] = '\0';  // The high byte of SavedMessage::length.
    header = {.commit_number = std::uint32_t(generator()),
              .time_ns = generator() % 50,
              .flow = {.client_port = std::uint16_t(generator() % 2)},
              .sequence = std::uint32_t(generator() % 60 - 5),
              .initial_sequence = std::uint32_t(generator() % 3),
              .kind = std::uint8_t(generator() % 8),
              .flags = std::uint8_t(generator() % 4)};
    byte_count += data.size();
  }
  sort_records(records);
  for (const CapturedSession& session : assemble_sessions(records)) {
    std::size_t session_bytes = 0;
    for (const SessionEvent& event : session.events) session_bytes += event.bytes.size();
    RC_ASSERT(session_bytes <= byte_count);
  }
}

struct Segment {
  std::uint32_t offset;
  Bytes payload;
};

// They cover the stream, overlap, and come in any order.
std::vector<Segment> generate_segments(Generator& generator, ByteView stream) {
  std::vector<Segment> segments;
  for (std::uint32_t offset = 0; offset < stream.size();) {
    const std::uint32_t length = 1 + generator() % 20;
    segments.push_back({offset, Bytes(stream.substr(offset, length))});
    offset += generator() % (length + 1);
  }
  std::ranges::shuffle(segments, generator);
  return segments;
}

RC_GTEST_PROP(SessionAssembly, rebuilds_the_stream_and_marks_each_gap,
              (std::uint32_t seed, bool loses_segments)) {
  Generator generator(seed);
  const std::uint32_t initial_sequence = UINT32_MAX - generator() % 400;
  const Bytes stream = generate_bytes(generator, 1 + generator() % 300);
  std::vector<CapturedRecord> records;
  std::vector<bool> is_captured(stream.size());
  for (const auto& [offset, payload] : generate_segments(generator, stream)) {
    if (loses_segments && !records.empty() && generator() % 2 == 0) continue;
    records.push_back({{.time_ns = 1 + records.size(),
                        .sequence = initial_sequence + offset,
                        .initial_sequence = initial_sequence},
                       payload});
    std::fill_n(is_captured.begin() + offset, payload.size(), true);
  }
  const std::vector<CapturedSession> sessions = assemble_sessions(records);
  RC_ASSERT(sessions.size() == 1U);
  std::vector<bool> is_rebuilt(stream.size());
  std::int64_t end_offset = 0;
  bool follows_gap = false;
  for (const SessionEvent& event : sessions[0].events) {
    if (event.type == SessionEvent::Type::Input) {
      RC_ASSERT(follows_gap == (event.offset != end_offset));
      RC_ASSERT(event.bytes == stream.substr(event.offset, event.bytes.size()));
      std::fill_n(is_rebuilt.begin() + event.offset, event.bytes.size(), true);
      end_offset = event.offset + std::ssize(event.bytes);
    }
    follows_gap = event.type == SessionEvent::Type::Gap;
  }
  RC_ASSERT(is_rebuilt == is_captured);
}

RC_GTEST_PROP(SessionAssembly, keeps_the_order_of_input_beyond_2_gib, (std::uint32_t seed)) {
  Generator generator(seed);
  const std::uint32_t initial_sequence = generator();
  Bytes expected = "login";
  std::vector<CapturedRecord> records = {
      {{.time_ns = 1, .sequence = initial_sequence, .initial_sequence = initial_sequence},
       expected}};
  std::uint64_t offset = ((2 + generator() % 12) << 30) - 100;
  for (int count = 0; count < 20; ++count, offset += 10) {
    records.push_back({{.time_ns = 1 + records.size(),
                        .sequence = std::uint32_t(initial_sequence + offset),
                        .initial_sequence = initial_sequence,
                        .flags = std::uint8_t(offset >> 31 != 0 ? kLongStreamRecord : 0)},
                       generate_bytes(generator, 10)});
    expected += records.back().data;
  }
  const std::vector<CapturedSession> sessions = assemble_sessions(records);
  RC_ASSERT(sessions.size() == 1U);
  const std::vector<SessionEvent>& events = sessions[0].events;
  Bytes input;
  for (const SessionEvent& event : events) input += event.bytes;
  RC_ASSERT(input == expected);
  RC_ASSERT(std::ranges::count(events, SessionEvent::Type::Gap, &SessionEvent::type) == 1);
  RC_ASSERT(find_stream_offset(sessions[0], initial_sequence + offset) ==
            events.back().offset + 10);
}

// A receiver that may discard any segment, behind a ScreenedStream.
struct ReceiverModel {
  // Returns false after a conflict.
  bool receive_segment(const Segment& segment, bool is_lossy) {
    using Action = ScreenedStream::Action;
    const auto [action, release_offset] =
        stream.add_segment(first_sequence + segment.offset, segment.payload, false);
    if (action == Action::Conflict) return false;
    if (action == Action::Pass) deliver_segment(segment, is_lossy);
    if (action == Action::Hold) held_segments.emplace(release_offset, segment);
    stream.take_input([&](ByteView input) { taken += input; });
    const std::size_t waiting_count = taken.size() - approved_count;
    const std::size_t count = is_lossy ? generator() % (waiting_count + 1) : waiting_count;
    stream.approve_input(count);
    approved_count += count;
    while (!held_segments.empty() && stream.is_approved(held_segments.begin()->first))
      deliver_segment(held_segments.extract(held_segments.begin()).mapped(), is_lossy);
    const auto receive_next = static_cast<std::uint32_t>(first_sequence + readable.size());
    RC_ASSERT(stream.matches_socket(receive_next));
    if (generator() % 3 == 0) stream.acknowledge(receive_next);
    return true;
  }

  void deliver_segment(const Segment& segment, bool is_lossy) {
    if (is_lossy && generator() % 4 == 0) return;
    for (std::size_t index = 0; index < segment.payload.size(); ++index)
      socket_bytes[segment.offset + index] = segment.payload[index];
    while (socket_bytes.contains(readable.size())) readable += socket_bytes[readable.size()];
    RC_ASSERT(ByteView(taken).substr(0, approved_count).starts_with(readable));
  }

  Generator& generator;
  std::uint32_t first_sequence = UINT32_MAX - generator() % 400;
  ScreenedStream stream{first_sequence};
  std::multimap<std::int64_t, Segment> held_segments;
  std::map<std::size_t, char> socket_bytes;
  Bytes taken;
  Bytes readable;
  std::size_t approved_count = 0;
};

RC_GTEST_PROP(ScreenedStream, makes_only_approved_bytes_readable,
              (std::uint32_t seed, bool has_forgeries)) {
  Generator generator(seed);
  for (int round = 0; round < 30; ++round) {
    const Bytes text = generate_bytes(generator, 1 + generator() % 200);
    ReceiverModel receiver{generator};
    bool is_usable = true;
    // The second pass stands for the retransmissions.
    for (const bool is_lossy : {true, false}) {
      for (Segment segment : generate_segments(generator, text)) {
        if (has_forgeries && generator() % 30 == 0) segment.payload[0] ^= 1;
        is_usable = is_usable && receiver.receive_segment(segment, is_lossy);
      }
    }
    RC_ASSERT(has_forgeries || receiver.readable == text);
  }
}

TEST(ScreenedStream, refuses_an_end_that_would_truncate_the_stream) {
  using Action = ScreenedStream::Action;
  ScreenedStream stream(100);
  EXPECT_EQ(stream.add_segment(100, "abc", false).action, Action::Hold);
  EXPECT_EQ(stream.add_segment(110, "", true).action, Action::Drop);
  EXPECT_EQ(ScreenedStream(stream).add_segment(100, "ab", true).action, Action::Conflict);
  const auto [action, release_offset] = stream.add_segment(103, "", true);
  stream.approve_input(3);
  EXPECT_FALSE(stream.is_approved(release_offset));
  ASSERT_TRUE(stream.awaits_end_approval());
  stream.approve_end();
  EXPECT_TRUE(stream.is_approved(release_offset));
  EXPECT_EQ(stream.add_segment(103, "d", false).action, Action::Conflict);
}

}  // namespace
}  // namespace tocsin
