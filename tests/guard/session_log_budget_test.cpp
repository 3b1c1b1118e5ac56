#include <gtest/gtest.h>

#include "guard/inspection/session_log.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

class SessionLogBudgetTest : public testing::Test {
 protected:
  SessionLog::Handle add_session(std::size_t frame_count, std::size_t frame_bytes) {
    current_time_ += 1ms;
    const auto session = log_.open_session(++last_session_id_, {}, current_time_);
    for (std::size_t index = 0; index < frame_count; ++index) {
      session->record.append_frame(Bytes(frame_bytes, '.'), true, true);
      log_.enforce_limits(session, {512 << 10, 256});
    }
    session->is_answered = true;
    return session;
  }

  SessionLog log_;
  TimePoint current_time_{1h};
  std::uint64_t last_session_id_ = 0;
};

TEST_F(SessionLogBudgetTest, reduces_idle_sessions_instead_of_a_new_one) {
  constexpr std::size_t kIdleCount = 600;
  for (std::size_t index = 0; index < kIdleCount; ++index) add_session(25, 16 << 10);
  EXPECT_TRUE(add_session(25, 16 << 10)->has_whole_stream());
  EXPECT_LE(log_.get_allocated_bytes(),
            SessionLog::kOpenBudgetBytes + (kIdleCount + 1) * SessionLog::kReducedSessionBytes);
}

TEST_F(SessionLogBudgetTest, retains_a_long_session_beside_short_ones_that_exceed_the_budget) {
  for (int index = 0; index < 5000; ++index) add_session(1, 30 << 10);
  const auto session = add_session(25, 16 << 10);
  add_session(1, 30 << 10);
  EXPECT_TRUE(session->has_whole_stream());
}

TEST_F(SessionLogBudgetTest, bounds_idle_sessions_whose_single_frame_exceeds_their_share) {
  for (int index = 0; index < 4000; ++index) add_session(1, 64 << 10);
  EXPECT_LE(log_.get_allocated_bytes(), SessionLog::kMaxOpenBytes);
}

TEST_F(SessionLogBudgetTest, keeps_the_logins_and_the_latest_session_under_a_lower_limit) {
  const auto first = add_session(1, 100);
  first->record.append_frame(Bytes(20000, 'x'), true, true);
  for (int index = 0; index < 1000; ++index) add_session(1, 20000);
  const auto latest = add_session(25, 16 << 10);
  log_.set_memory_limit(8 << 20);
  EXPECT_LE(log_.get_allocated_bytes(), 8U << 20);
  EXPECT_EQ(first->record.get_view().bytes, Bytes(100, '.'));
  EXPECT_FALSE(first->has_whole_stream());
  EXPECT_TRUE(latest->has_whole_stream());
}

TEST_F(SessionLogBudgetTest, retains_the_latest_session_when_idle_ones_close_after_it) {
  std::vector<SessionLog::Handle> idle_sessions;
  while (idle_sessions.size() < 50) idle_sessions.push_back(add_session(25, 16 << 10));
  log_.close_session(add_session(1, 100));
  for (const auto& session : idle_sessions) log_.close_session(session);
  EXPECT_EQ(log_.get_recent_sessions(current_time_).front().session_id, last_session_id_);
}

}  // namespace
}  // namespace tocsin
