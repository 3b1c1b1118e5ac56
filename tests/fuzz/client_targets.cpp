// Parsers of bytes that a service's clients choose.

#include "call_policy/call_policy.h"
#include "call_policy/exec_allowlist.h"
#include "guard/framing/framer.h"
#include "guard/inspection/session_record.h"
#include "guard/proxy/proxy_protocol.h"
#include "tests/fuzz/fuzz_target.h"

namespace tocsin::fuzz {
namespace {

// The first part selects the settings, and each other part is one read.
std::vector<Bytes> make_framing_seeds() {
  const auto make_seed = [](Framing framing, std::vector<Bytes> reads) {
    reads.insert(reads.begin(), {static_cast<char>(framing), 1, 1, 1, 0, 100});
    return join_parts(reads);
  };
  return {make_seed(Framing::Stream, {"ab", Bytes(300, 'c')}),
          make_seed(Framing::Line, {"one\ntw", "", "o\r\n"}),
          make_seed(Framing::LengthPrefixed, {{'N', 0, 2, 'a', 'b', 'N', 0}, {1, 'c'}}),
          make_seed(Framing::Http, {"GET /a HTTP/1.1\r\nHost: b\r\n\r", "\nPOST / HTTP/1.1\r\n",
                                    "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n", "ab"}),
          make_seed(Framing::Http, {"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab",
                                    "\r\n0\r\n\r\nCONNECT a:1 HTTP/1.1\r\n\r\ndata"})};
}

bool run_framing(ByteView input) {
  const std::vector<Bytes> parts = split_parts(input);
  const std::vector<std::uint8_t> settings(parts[0].begin(), parts[0].end());
  if (settings.size() != 6) return false;
  const std::size_t max_frame_bytes = 64 + settings[5];
  Framer framer(static_cast<Framing>(settings[0] % 4),
                {settings[1] % 32U, 1 + settings[2] % 8U, settings[3] % 2 == 1,
                 static_cast<std::int8_t>(settings[4])},
                max_frame_bytes);
  SessionRecord record;
  Bytes pending_bytes;
  for (const Bytes& read : std::span(parts).subspan(1)) {
    std::vector<Frame> frames;
    if (read.empty()) framer.flush_partial_frame(frames);
    for (ByteView rest = read; !rest.empty();)
      rest.remove_prefix(rest.size() - framer.split_input(rest, frames, frames.size() + 2));
    pending_bytes += read;
    for (const Frame& frame : frames) {
      check_invariant(
          frame.size >= 1 && frame.size <= std::min(max_frame_bytes, pending_bytes.size()),
          "a frame has 1 to max_frame_bytes received bytes");
      record.append_frame(ByteView(pending_bytes).substr(0, frame.size),
                          frame.kind != FrameKind::LaterFragment, frame.size % 2 == 0);
      record.enforce_limits({4 * max_frame_bytes, 16});
      check_invariant(record.get_view().bytes.size() <= 4 * max_frame_bytes,
                      "a record retains at most max_session_bytes");
      pending_bytes.erase(0, frame.size);
    }
    check_invariant(pending_bytes.size() == framer.get_partial_bytes(), "frames cover the input");
    check_invariant(pending_bytes.size() < max_frame_bytes, "partial_bytes < max_frame_bytes");
  }
  return true;
}

std::vector<Bytes> make_proxy_header_seeds() {
  std::vector<Bytes> seeds;
  for (const auto mode : {ClientAddressMode::ProxyV1, ClientAddressMode::ProxyV2}) {
    for (const char* text : {"192.0.2.1", "2001:db8::1"}) {
      const auto address = asio::ip::make_address(text);
      seeds.push_back(encode_proxy_header(mode, {{address, 5000}, {address, 80}}));
    }
  }
  return seeds;
}

bool run_proxy_header(ByteView input) {
  const auto result = parse_proxy_header(input);
  if (!check_result(result)) return false;
  if (!*result) {
    check_invariant(input.size() < kMaxProxyHeaderBytes, "an incomplete header is bounded");
    return false;
  }
  const ProxyHeader& header = **result;
  check_invariant(header.size <= input.size(), "the header lies inside the input");
  check_invariant(!parse_proxy_header(input.substr(0, header.size - 1)).value(),
                  "a header's prefix is incomplete");
  if (!header.addresses) return true;
  for (const auto mode : {ClientAddressMode::ProxyV1, ClientAddressMode::ProxyV2}) {
    const auto forwarded = parse_proxy_header(encode_proxy_header(mode, *header.addresses));
    check_invariant(forwarded.value().value().addresses == header.addresses,
                    "the service receives the same addresses");
  }
  return true;
}

std::vector<Bytes> make_exec_call_seeds() {
  return {
      join_parts({"/bin/sh", "sh", "-c", "A=1 lp 'a b' \"$(token `c`)\" 2>&1 | wc; x ${y:-z}"}),
      join_parts({"/bin/bash", "bash", "-ec", "if a; then eval \"b \\$c\"; fi # d\ne <<F\ng\nF\n"}),
      join_parts({"/bin/sh", "sh", "-c", "case a in b) (c $((1+2))) ;; esac && { exec d; }"}),
      join_parts({"cmd.exe", "cmd", "/c", "a ^& \"b c\" 2>&1 && (call d | start /b token %e%)"}),
      join_parts({"/usr/bin/env", "env", "-i", "A=1", "timeout", "5", "sh", "-c", "token"})};
}

bool run_exec_call(ByteView input) {
  const std::vector<Bytes> parts = split_parts(input);
  const std::vector<Bytes> arguments(parts.begin() + 1, parts.end());
  const Bytes call = flatten_exec_call(parts[0], arguments);
  for (const SourceText& name : find_program_names(parts[0], arguments)) {
    check_invariant(name.text.size() == name.offsets.size(), "each character has an offset");
    for (const std::size_t offset : name.offsets)
      check_invariant(offset < call.size(), "each offset lies inside the call");
  }
  const ExecCall first{parts[0], arguments};
  ExecCall second = first;
  second.arguments.push_back(parts[0]);
  ExecAllowlist allowlist;
  for (const ExecCall& cleared : {first, second})
    allowlist.add_call(cleared, CallRisk::High, ExecVerdict::AllowVariants);
  check_invariant(
      allowlist.has_call(first, CallRisk::High) && allowlist.has_call(second, CallRisk::High),
      "a cleared call stays allowed");
  return !get_exec_signature(parts[0], arguments).empty();
}

}  // namespace

std::vector<Target> list_client_targets() {
  return {{"framing", make_framing_seeds, run_framing},
          {"proxy_header", make_proxy_header_seeds, run_proxy_header},
          {"exec_call", make_exec_call_seeds, run_exec_call}};
}

}  // namespace tocsin::fuzz
