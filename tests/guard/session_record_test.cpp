#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "guard/inspection/session_log.h"
#include "tests/guard/generators.h"

namespace tocsin {
namespace {

constexpr RetentionLimits kLimits{.max_bytes = 16384, .max_frame_count = 32};

RC_GTEST_PROP(SessionRecordProperty, retains_whole_requests_from_the_head_and_the_tail, ()) {
  SessionRecord record;
  Session requests;
  const std::size_t request_count = draw_size(2, 150);
  for (std::size_t index = 0; index < request_count; ++index) {
    const bool is_long = index > 0 && index + 1 < request_count && draw_size(0, 20) == 0;
    requests.push_back(
        fmt::format("<{}:{}>", index, Bytes(draw_size(0, is_long ? 40000 : 100), '.')));
    const std::size_t fragment_bytes = draw_size(10, 4096);
    for (std::size_t offset = 0; offset < requests.back().size(); offset += fragment_bytes) {
      record.append_frame(ByteView(requests.back()).substr(offset, fragment_bytes), offset == 0,
                          offset == 0);
      record.enforce_limits(kLimits);
      const SessionView view = record.get_view();
      RC_ASSERT(view.bytes.size() <= kLimits.max_bytes);
      RC_ASSERT(view.frames.size() <= SessionRecord::kMinRetainedWeight / 5);
      RC_ASSERT(view.frames.back().end_offset == view.bytes.size());
    }
  }
  ByteView retained = record.get_view().bytes;
  RC_ASSERT(retained.starts_with(requests.front()) && retained.ends_with(requests.back()));
  std::size_t retained_count = 0;
  for (const Bytes& request : requests) {
    if (!retained.starts_with(request)) continue;
    retained.remove_prefix(request.size());
    ++retained_count;
  }
  RC_ASSERT(retained.empty());
  RC_ASSERT(record.is_truncated() == (retained_count < request_count));
}

RC_GTEST_PROP(SessionRecordProperty, stays_consistent_when_it_keeps_only_its_ends, ()) {
  constexpr std::size_t kMaxBytes = 2048;
  SessionRecord record;
  if (draw_size(0, 1) == 0) record.mark_boundaries_inferred();
  std::size_t input_bytes = 0;
  for (std::size_t index = 0, frame_count = draw_size(1, 100); index < frame_count; ++index) {
    const Bytes frame(draw_size(1, *rc::gen::element(10, 500, 4096)), static_cast<char>(index));
    record.append_frame(frame, index == 0 || draw_size(0, 1) == 0, true);
    record.enforce_limits(kLimits);
    input_bytes += frame.size();
    if (draw_size(0, 3) != 0) continue;
    const bool may_continue = draw_size(0, 1) == 0;
    record.keep_ends(kMaxBytes, may_continue);
    const SessionView view = record.get_view();
    RC_ASSERT(view.bytes.size() <= kMaxBytes && !view.frames.empty());
    RC_ASSERT(view.frames.back().end_offset == view.bytes.size());
    RC_ASSERT(std::ranges::is_sorted(view.frames, {}, &FrameBoundary::end_offset));
    RC_ASSERT(record.is_truncated() == (view.bytes.size() < input_bytes));
    RC_ASSERT(!may_continue || view.bytes.back() == frame.back());
  }
}

RC_GTEST_PROP(SessionRecordProperty, retains_the_latest_input_across_inferred_boundaries, ()) {
  constexpr RetentionLimits kStreamLimits{.max_bytes = 65536, .max_frame_count = 256};
  SessionRecord record;
  record.mark_boundaries_inferred();
  Bytes input;
  std::vector<std::size_t> frame_offsets(kStreamLimits.max_frame_count / 4);
  for (std::size_t run_count = draw_size(1, 30); run_count > 0; --run_count) {
    const std::size_t frame_count = draw_size(1, *rc::gen::element(1, 10, 300));
    const std::size_t padding_bytes = draw_size(0, *rc::gen::element(10, 500, 8000));
    for (std::size_t index = 0; index < frame_count; ++index) {
      const std::size_t expected_begin =
          std::max(frame_offsets[frame_offsets.size() - (kStreamLimits.max_frame_count / 4 - 1)],
                   input.size() - std::min(input.size(), kStreamLimits.max_bytes / 8));
      const Bytes frame = std::to_string(input.size()) + Bytes(padding_bytes, '.');
      frame_offsets.push_back(input.size());
      input += frame;
      record.append_frame(frame, index == 0, index == 0);
      const ByteView expected = ByteView(input).substr(expected_begin);
      RC_ASSERT(record.get_view().bytes.ends_with(expected));
      record.enforce_limits(kStreamLimits);
      const SessionView view = record.get_view();
      RC_ASSERT(view.bytes.size() <= kStreamLimits.max_bytes);
      RC_ASSERT(view.frames.size() <= SessionRecord::kMinRetainedWeight / 2);
    }
  }
}

TEST(SessionRecordTest, retains_all_of_an_input_that_arrives_byte_by_byte) {
  for (const auto& [is_answered, length] : {std::pair{false, 10'000U}, std::pair{true, 1'500U}}) {
    SessionRecord record;
    for (std::size_t index = 0; index < length; ++index) {
      record.append_frame("x", is_answered, is_answered);
      record.enforce_limits(kLimits);
    }
    EXPECT_EQ(record.get_view().bytes.size(), length);
    EXPECT_LE(record.get_view().frames.size(), SessionRecord::kMinRetainedWeight / 2);
  }
}

TEST(SessionLogTest, evicts_the_oldest_closed_sessions) {
  SessionLog log;
  for (int index = 1; index <= 1000; ++index) {
    const auto session = log.open_session(index, {}, TimePoint(Duration(index)));
    session->record.append_frame(Bytes(10'000, 'x'), true, false);
    log.enforce_limits(session, kLimits);
    log.close_session(session);
  }
  EXPECT_LE(log.get_allocated_bytes(), SessionLog::kMaxClosedBytes);
  const std::vector<ObservedSession> sessions = log.get_recent_sessions({});
  EXPECT_EQ(sessions.front().session_id, 1000U);
  EXPECT_EQ(sessions.back().session_id, 1001 - sessions.size());
  EXPECT_GT(sessions.size(), 400U);
}

TEST(SessionLogTest, counts_the_memory_that_a_blocked_frame_left_in_a_closed_session) {
  SessionLog log;
  const auto session = log.open_session(1, {}, {});
  session->record.append_frame("login", true, false);
  log.enforce_limits(session, kLimits);
  session->record.append_frame(Bytes(65536, 'x'), true, true);
  session->record.remove_last_frame();
  log.close_session(session);
  EXPECT_EQ(log.get_allocated_bytes(), session->record.get_allocated_bytes());
  EXPECT_LT(log.get_allocated_bytes(), 1024U);
}

}  // namespace
}  // namespace tocsin
