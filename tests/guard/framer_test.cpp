#include "guard/framing/framer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "tests/guard/generators.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFrameBytes = 1024;

// Checks the framer's invariants after each segment.
std::vector<Frame> split_stream(Framer& framer, ByteView stream) {
  std::vector<Frame> frames;
  std::size_t unframed_bytes = 0;
  for (const ByteView segment : draw_segments(stream)) {
    const std::size_t old_count = frames.size();
    framer.split_input(segment, frames);
    unframed_bytes += segment.size();
    for (const Frame frame : std::span(frames).subspan(old_count)) {
      const std::size_t size = frame.size;
      RC_ASSERT(size > 0U && size <= std::min(kMaxFrameBytes, unframed_bytes));
      unframed_bytes -= size;
    }
    RC_ASSERT(unframed_bytes == framer.get_partial_bytes());
    RC_ASSERT(unframed_bytes < kMaxFrameBytes);
  }
  return frames;
}

void check_request_boundaries(Framing framing, const LengthPrefix& prefix,
                              const std::function<Bytes()>& draw_request) {
  Session expected(draw_size(1, 6));
  Bytes stream;
  for (Bytes& request : expected) stream += request = draw_request();

  Framer framer(framing, prefix, kMaxFrameBytes);
  Session requests;
  std::size_t offset = 0;
  for (const Frame frame : split_stream(framer, stream)) {
    if (frame.kind != FrameKind::LaterFragment) {
      const bool fits = expected.at(requests.size()).size() <= kMaxFrameBytes;
      RC_ASSERT(frame.kind == (fits ? FrameKind::Request : FrameKind::FirstFragment));
      requests.emplace_back();
    }
    requests.back() += stream.substr(offset, frame.size);
    offset += frame.size;
  }
  RC_ASSERT(requests == expected);
}

Bytes draw_body() {
  return *rc::gen::arbitrary<Bytes>() + Bytes(*rc::gen::element(0, 0, 1000, 3000), 'x');
}

Bytes draw_http_request() {
  const Bytes body = draw_body() + "\r\n\r\nGET / HTTP/1.1\r\n\r\n";
  switch (draw_size(0, 4)) {
    case 3:
      return fmt::format("POST / HTTP/1.1\r\nHost:\ttoy\t\r\nContent-Length:\t{}\t\r\n\r\n{}",
                         body.size(), body);
    case 2:
      return "PUT / HTTP/1.1\r\nTransfer-Encoding:\tgzip\t,\tchunked\t\r\n\r\n1\r\nx\r\n0\r\n\r\n";
    case 0:
      return "GET /a?b=c HTTP/1.1\r\nHost: toy\r\nEmpty:\r\nExpected: no\r\n\r\n";
    case 1:
      return fmt::format("POST / HTTP/1.1\r\ncontent-LENGTH: {}\r\n\r\n{}", body.size(), body);
    default:
      return fmt::format(
          "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
          "1;name=value\r\nx\r\n1\t ; a = \"b c\"\r\n \r\n"
          "{:x}\r\n{}\r\n0 ;d\r\nTrailer-Name: value\r\n\r\n",
          body.size(), body);
  }
}

RC_GTEST_PROP(FramerProperty, finds_lines_in_any_segmentation, ()) {
  check_request_boundaries(Framing::Line, {}, [] {
    Bytes line = draw_body();
    std::erase(line, '\n');
    return line + '\n';
  });
}

RC_GTEST_PROP(FramerProperty, finds_length_prefixed_requests_in_any_layout,
              (bool is_big_endian, bool counts_header)) {
  LengthPrefix prefix{static_cast<std::uint32_t>(draw_size(0, 5)),
                      static_cast<std::uint32_t>(draw_size(1, 8)), is_big_endian};
  if (counts_header) prefix.adjustment = -static_cast<std::int32_t>(prefix.offset + prefix.width);
  check_request_boundaries(Framing::LengthPrefixed, prefix, [&] {
    const Bytes body = draw_body().substr(0, prefix.width == 1 ? 200 : Bytes::npos);
    Bytes field;
    append_big_endian<std::uint64_t>(field, body.size() - prefix.adjustment);
    field.erase(0, field.size() - prefix.width);
    if (!is_big_endian) std::reverse(field.begin(), field.end());
    return Bytes(prefix.offset, '\xff') + field + body;
  });
}

RC_GTEST_PROP(FramerProperty, finds_http_requests_in_any_segmentation, ()) {
  check_request_boundaries(Framing::Http, {}, draw_http_request);
}

RC_GTEST_PROP(FramerProperty, loses_no_byte_of_damaged_input, (const Bytes& damage)) {
  Bytes stream = draw_http_request() + draw_http_request();
  stream.insert(draw_size(0, 1) * draw_size(0, stream.size()), damage);
  Framer framer(
      *rc::gen::element(Framing::Stream, Framing::Line, Framing::LengthPrefixed, Framing::Http),
      {.width = static_cast<std::uint32_t>(draw_size(1, 8)), .adjustment = -2}, kMaxFrameBytes);
  std::vector<Frame> frames = split_stream(framer, stream);
  framer.flush_partial_frame(frames);
  std::size_t byte_count = 0;
  for (const Frame frame : frames) byte_count += frame.size;
  RC_ASSERT(byte_count == stream.size());
}

RC_GTEST_PROP(FramerProperty, holds_nothing_when_the_client_awaits_the_service, ()) {
  const auto stream = *rc::gen::element<Bytes>(
      "PUT / HTTP/1.1\r\nEmpty:\r\neXpect: 100-continue\r\nContent-Length: 9\r\n\r\n",
      "GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\nGET /frame",
      "CONNECT toy:1 HTTP/1.1\r\n\r\nGET /tunnel", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
      "BREW /unknown-method HTTP/1.1\r\n\r\n",
      "POST / HTTP/1.1\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\nabc");
  Framer framer(Framing::Http, {}, kMaxFrameBytes);
  split_stream(framer, stream);
  RC_ASSERT(framer.get_partial_bytes() == 0U);
}

TEST(FramerTest, keeps_empty_lines_with_the_http_request_that_they_follow) {
  const ByteView request = "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\nab\r\n\r\n";
  Framer framer(Framing::Http, {}, kMaxFrameBytes);
  std::vector<Frame> frames;
  framer.split_input(request, frames);
  ASSERT_EQ(frames.size(), 1U);
  EXPECT_EQ(std::size_t{frames[0].size}, request.size());
  EXPECT_EQ(frames[0].kind, FrameKind::Request);
}

TEST(FramerTest, holds_nothing_when_the_length_prefix_has_another_layout) {
  using namespace std::string_view_literals;
  for (const ByteView request : {"\x05\0\0\0hello"sv, "\0\x05hello"sv, "\x05\0hello"sv}) {
    Framer framer(Framing::LengthPrefixed, {}, 65536);
    std::vector<Frame> frames;
    framer.split_input(request, frames);
    EXPECT_EQ(framer.get_partial_bytes(), 0U);
  }
}

}  // namespace
}  // namespace tocsin
