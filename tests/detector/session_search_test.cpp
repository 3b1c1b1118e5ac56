#include "detector/session_search.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

// Two crashes and three sessions, latest first. Each session has two segmentations.
class SessionSearchTest : public testing::Test {
 protected:
  SessionSearchTest() { search_.add_log({make_session(0), make_session(1), make_session(2)}); }

  static ObservedSession make_session(int index) {
    return {.session_id = static_cast<std::uint64_t>(index),
            .messages = {"a", "b"},
            .follows_reply = {false, false},
            .last_input_time = TimePoint(std::chrono::seconds(10 - index)),
            .is_answered = true};
  }

  // Returns the sessions of the job that follows the result.
  std::set<std::uint64_t> apply_result(const AnalysisResult& result) {
    search_.apply_result(search_.take_candidates(), result);
    std::set<std::uint64_t> session_ids;
    if (search_.is_finished()) return session_ids;
    for (const Candidate& candidate : search_.take_candidates()) {
      session_ids.insert(candidate.session->session_id);
    }
    return session_ids;
  }

  ExaminedSessions examined_sessions_;
  SessionSearch search_{{.crash_count = 2}, examined_sessions_};
};

TEST_F(SessionSearchTest, two_forms_of_one_session_explain_one_crash) {
  EXPECT_EQ(apply_result({.known_bug_matches = {{{}, 0}, {{}, 1}},
                          .examined_count = 2,
                          .explained_event_count = 2}),
            (std::set<std::uint64_t>{1, 2}));
}

TEST_F(SessionSearchTest, continues_after_a_finding_that_the_pool_discarded_as_known) {
  EXPECT_EQ(apply_result({.examined_count = 2, .explained_event_count = 1}),
            (std::set<std::uint64_t>{1, 2}));
}

TEST_F(SessionSearchTest, ends_when_the_latest_sessions_explain_every_crash) {
  EXPECT_TRUE(apply_result({.known_bug_matches = {{{}, 0}, {{}, 2}},
                            .examined_count = 3,
                            .explained_event_count = 2})
                  .empty());
}

}  // namespace
}  // namespace tocsin
