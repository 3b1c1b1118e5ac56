#include <gtest/gtest.h>

#include <functional>

#include "guard/inspection/session_inspector.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

// One session with stream framing and the default limits. `judge` takes the role of the replica.
class StreamSession : public SessionInspector::Delegate {
 public:
  using Judge = std::function<ScreeningVerdict(const ObservedSession&)>;

  explicit StreamSession(Judge judge = judge_by_marker) : judge_(std::move(judge)) {
    context_.gate = {.has_filters = true, .lease_deadline = TimePoint::max()};
  }

  // With a filter, all later input is screened.
  void add_filter() { context_.filters.add_filter({}, {}); }
  void receive_reply() { inspector_.get_session().is_answered = true; }

  // Returns whether all of `input` was forwarded.
  bool send_input(ByteView input, std::size_t segment_bytes = 50'000) {
    forwarded_bytes_ = 0;
    for (std::size_t offset = 0; offset < input.size(); offset += segment_bytes) {
      inspector_.add_input(input.substr(offset, segment_bytes), {});
      while (inspector_.get_state() == SessionInspector::State::NeedsScreening) {
        inspector_.apply_verdict(judge_(inspector_.start_screening({}).value()));
        inspector_.release_frames({});
      }
    }
    return forwarded_bytes_ == input.size();
  }

 private:
  void forward_input(ByteView input) override { forwarded_bytes_ += input.size(); }
  void report_block(const BugId& /*bug_id*/, ByteView /*frame*/, bool /*is_screened*/) override {}
  void report_unscreened_frame(ByteView /*frame*/) override {}

  Judge judge_;
  InspectionContext context_;
  SessionInspector inspector_{context_, *this, {}, {}};
  std::size_t forwarded_bytes_ = 0;
};

constexpr std::size_t kUploadBytes = 600'000;

// A service that ignores the kUploadBytes after "PUT".
ScreeningVerdict judge_without_upload(const ObservedSession& session) {
  Bytes input = concatenate_messages(session.messages);
  if (input.starts_with("PUT")) input.erase(0, 3 + kUploadBytes);
  return judge_by_marker({.messages = {input}, .follows_reply = {false}});
}

TEST(LongStreamTest, blocks_a_trigger_that_spans_replies_after_unanswered_input) {
  for (const std::size_t answered_bytes : {0, 150'000, 262'144}) {
    for (const std::size_t total_bytes : {524'283, 524'284, 524'285, 524'286, 600'000, 3'000'000}) {
      SCOPED_TRACE(fmt::format("answered_bytes={} total_bytes={}", answered_bytes, total_bytes));
      StreamSession session;
      session.send_input(Bytes(answered_bytes, '.'));
      session.receive_reply();
      session.send_input(Bytes(total_bytes - answered_bytes, '.') + "TRI");
      session.add_filter();
      for (const ByteView fragment : {"G", "G", "E", "R"}) {
        session.receive_reply();
        EXPECT_EQ(session.send_input(fragment), fragment != "R");
      }
    }
  }
}

TEST(LongStreamTest, blocks_a_trigger_whose_fragments_cross_max_session_bytes) {
  const Bytes padding(6000, '-');
  for (const bool has_reply : {false, true}) {
    for (std::size_t free_bytes = 0; free_bytes < padding.size(); free_bytes += 500) {
      StreamSession session([&](const ObservedSession& observed) {
        const bool has_trigger =
            concatenate_messages(observed.messages).ends_with('<' + padding + '>');
        return ScreeningVerdict{has_trigger ? ScreeningOutcome::Block : ScreeningOutcome::Pass};
      });
      session.send_input(Bytes(524'287 - free_bytes, '.') + '<');
      if (has_reply) session.receive_reply();
      session.send_input(padding, 20);
      session.add_filter();
      EXPECT_FALSE(session.send_input(">"))
          << "has_reply=" << has_reply << " free_bytes=" << free_bytes;
    }
  }
}

TEST(LongStreamTest, judges_the_request_after_an_upload_apart_from_its_body) {
  for (const ByteView request : {"GER", "TRIGGER"}) {
    StreamSession session(judge_without_upload);
    session.add_filter();
    ASSERT_TRUE(session.send_input("PUT" + Bytes(kUploadBytes - 4, '.') + "TRIG"));
    session.receive_reply();
    EXPECT_EQ(session.send_input(request), request == "GER");
  }
}

TEST(LongStreamTest, blames_no_frame_when_the_cut_input_alone_ends_the_replay) {
  for (const ScreeningOutcome outcome : {ScreeningOutcome::Block, ScreeningOutcome::EndedEarly}) {
    StreamSession session([outcome](const ObservedSession& observed) {
      return concatenate_messages(observed.messages).starts_with('.') ? ScreeningVerdict{outcome}
                                                                      : judge_by_marker(observed);
    });
    session.send_input(Bytes(kUploadBytes, '.'));
    session.receive_reply();
    session.add_filter();
    EXPECT_TRUE(session.send_input("GET"));
    EXPECT_FALSE(session.send_input("TRIGGER"));
  }
}

TEST(LongStreamTest, replays_two_histories_for_at_most_64_replies_or_64_kib) {
  for (const auto& [request_bytes, expected_count] : {std::pair{10U, 64}, std::pair{16384U, 4}}) {
    int replay_count = 0;
    StreamSession session([&replay_count](const ObservedSession& observed) {
      if (observed.messages.front().starts_with('.')) {
        ++replay_count;
        EXPECT_EQ(observed.history_bytes + observed.messages.back().size(),
                  count_session_bytes(observed.messages));
      }
      return ScreeningVerdict{ScreeningOutcome::Pass};
    });
    session.send_input(Bytes(kUploadBytes, '.'));
    session.add_filter();
    for (int index = 0; index < 100; ++index) {
      session.receive_reply();
      ASSERT_TRUE(session.send_input(Bytes(request_bytes, 'x')));
    }
    EXPECT_EQ(replay_count, expected_count);
  }
}

}  // namespace
}  // namespace tocsin
