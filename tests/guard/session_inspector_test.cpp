#include "guard/inspection/session_inspector.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/guard/generators.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

// Drives one inspector under the screen policy, with verdicts and gate changes at random moments.
class InspectorModel : public SessionInspector::Delegate {
 public:
  explicit InspectorModel(Framing framing)
      : context_{{.protocol = framing == Framing::Datagram ? Protocol::Udp : Protocol::Tcp,
                  .framing = framing,
                  .gate_policy = GatePolicy::Screen}},
        inspector_(context_, *this, {}, {}) {}

  void add_segment(ByteView segment) {
    context_.backend = SocketAddress();
    context_.gate.has_filters = draw_size(0, 3) != 0;
    inspector_.add_input(segment, {});
    for (std::size_t count = draw_size(0, 3); count > 0; --count) advance_screening();
  }

  Session finish_input() {
    context_.gate.has_filters = true;
    inspector_.flush_partial_frame();
    while (inspector_.get_held_frame_count() > 0) advance_screening();
    return forwarded_;
  }

  SessionInspector& get_inspector() { return inspector_; }

 private:
  void advance_screening() {
    if (request_) {
      ReplicaRun run{.messages = forwarded_, .history_bytes = count_session_bytes(forwarded_)};
      run.messages.push_back(concatenate_messages(request_->messages));
      const ScreeningAction failure =
          request_->frame_count > 1 ? ScreeningAction::Split : ScreeningAction::Block;
      inspector_.apply_decision({run.completes_text("TRIGGER") ? failure : ScreeningAction::Pass});
      request_.reset();
    } else if (inspector_.get_state() == SessionInspector::State::NeedsScreening) {
      request_ = inspector_.start_screening({});
    } else {
      inspector_.release_frames({});
    }
  }

  void forward_input(ByteView input) override {
    RC_ASSERT(context_.gate.has_filters);
    forwarded_.emplace_back(input);
  }
  void report_block(const BugId& /*bug_id*/, ByteView /*frame*/, bool /*is_screened*/) override {}
  bool should_skip_screening(Admission /*admission*/, TimePoint /*current_time*/) override {
    return false;
  }
  void end_history() override {}
  void report_unscreened_frame() override { RC_FAIL("a frame was not screened"); }

  InspectionContext context_;
  SessionInspector inspector_;
  std::optional<ScreeningInput> request_;
  Session forwarded_;
};

Bytes draw_payload() {
  return draw_size(0, 9) == 0 ? "TRIGGER" : std::to_string(draw_size(0, 999));
}

Bytes encode_request(Framing framing, const Bytes& payload) {
  if (framing == Framing::Http) return fmt::format("GET /{} HTTP/1.1\r\n\r\n", payload);
  if (framing != Framing::LengthPrefixed) return payload + '\n';
  Bytes prefix;
  append_big_endian<std::uint32_t>(prefix, payload.size());
  return prefix + payload;
}

RC_GTEST_PROP(SessionInspectorProperty, forwards_exactly_the_frames_before_the_trigger, ()) {
  const Framing framing =
      *rc::gen::element(Framing::Stream, Framing::Line, Framing::LengthPrefixed, Framing::Http);
  Session requests(draw_size(1, 20));
  Bytes stream;
  for (Bytes& request : requests) stream += request = encode_request(framing, draw_payload());
  const std::vector<ByteView> segments = draw_segments(stream);
  if (framing == Framing::Stream) requests.assign(segments.begin(), segments.end());
  Bytes expected;
  for (const Bytes& request : requests) {
    if ((expected + request).find("TRIGGER") != Bytes::npos) break;
    expected += request;
  }

  InspectorModel model(framing);
  for (const ByteView segment : segments) model.add_segment(segment);
  Bytes forwarded;
  for (const Bytes& bytes : model.finish_input()) forwarded += bytes;
  RC_ASSERT(forwarded == expected);
}

RC_GTEST_PROP(SessionInspectorProperty, finds_the_trigger_among_thousands_of_held_frames, ()) {
  const Bytes expected(draw_size(0, 3000), '\n');
  const Bytes stream = expected + "TRIGGER" + Bytes(draw_size(0, 3000), '\n');
  const std::size_t first_segment_bytes = draw_size(0, stream.size());
  InspectorModel model(Framing::Line);
  model.add_segment(stream.substr(0, first_segment_bytes));
  model.add_segment(stream.substr(first_segment_bytes));
  RC_ASSERT(concatenate_messages(model.finish_input()) == expected);
}

RC_GTEST_PROP(SessionInspectorProperty, forwards_every_datagram_but_the_triggers, ()) {
  Session datagrams(draw_size(1, 40));
  InspectorModel model(Framing::Datagram);
  for (Bytes& datagram : datagrams) model.add_segment(datagram = draw_payload());
  std::erase(datagrams, "TRIGGER");
  RC_ASSERT(model.finish_input() == datagrams);
}

RC_GTEST_PROP(SessionInspectorProperty, cannot_rewind_after_discarding_its_history, ()) {
  InspectorModel model(Framing::Line);
  model.add_segment("BEGIN\n");
  model.finish_input();
  RC_ASSERT(model.get_inspector().can_rewind_input());
  model.get_inspector().rewind_input({});
  RC_ASSERT(model.finish_input() == Session(2, "BEGIN\n"));
  RC_ASSERT(model.get_inspector().can_rewind_input());
  model.get_inspector().apply_decision({ScreeningAction::Retry, {}, /*discards_history=*/true});
  RC_ASSERT(!model.get_inspector().can_rewind_input());
}

}  // namespace
}  // namespace tocsin
