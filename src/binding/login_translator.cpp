#include "binding/login_translator.h"

#include <algorithm>

#include "binding/login_requests.h"
#include "binding/replica_login.h"
#include "binding/script_binder.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kMaxPipelinedRequestCount = 32;

bool is_http_request(ByteView text) {
  return text.substr(0, std::min(text.find('\n'), kMaxSearchedReplyBytes)).find(" HTTP/1.") !=
         ByteView::npos;
}

// Returns the length of the HTTP request that starts `text`, or npos if that is not yet known.
std::size_t measure_http_request(ByteView text) {
  constexpr ByteView kEndOfHeaders = "\r\n\r\n";
  const std::size_t header_end = text.find(kEndOfHeaders);
  if (header_end == ByteView::npos) return header_end;
  Bytes headers(text.substr(0, header_end));
  for (char& byte : headers) byte = is_upper_case(byte) ? static_cast<char>(byte | 0x20) : byte;
  if (headers.find("chunked") != Bytes::npos) {
    constexpr ByteView kLastChunk = "\r\n0\r\n\r\n";
    const std::size_t offset = text.find(kLastChunk, header_end);
    return offset == ByteView::npos ? offset : offset + kLastChunk.size();
  }
  const std::size_t digits = headers.find_first_of("0123456789", headers.find("\ncontent-length:"));
  if (digits == Bytes::npos) return header_end + kEndOfHeaders.size();
  const auto body_bytes =
      parse_decimal(widen_range(headers, {digits, digits}, is_digit).slice(headers));
  return header_end + kEndOfHeaders.size() +
         std::min<std::uint64_t>(body_bytes.value_or(0), kMaxSessionBytes);
}

bool resembles_login(ByteView text, const Session& login) {
  return std::ranges::any_of(
      login, [&](ByteView message) { return measure_resemblance(text, message) > 0; });
}

}  // namespace

std::optional<Bytes> LoginTranslator::translate_message(ByteView message, const Session& login) {
  if (login.empty() || message.empty()) return std::nullopt;
  // Bytes that precede a login without a line end were a body, not the start of that request.
  if (sent_bytes_ > 0 && resembles_login(message, login) &&
      !resembles_login(Bytes(pending_input_).append(message), login))
    pending_input_.erase(0, std::exchange(sent_bytes_, 0));
  const Bytes input = std::exchange(pending_input_, {}).append(message);
  const std::size_t sent_bytes = sent_bytes_;
  Bytes output = translate_requests(input, login);
  if (output.empty()) {
    sent_bytes_ = sent_bytes;
  } else if (to_lower_case(output.substr(0, sent_bytes)) ==
             to_lower_case(input.substr(0, sent_bytes))) {
    output.erase(0, sent_bytes);
  } else {
    output = translate_requests(ByteView(input).substr(sent_bytes), login);
  }
  return output == message ? std::nullopt : std::optional(output);
}

Bytes LoginTranslator::translate_requests(ByteView input, const Session& login) {
  pending_input_.clear();
  sent_bytes_ = 0;
  const bool has_lines = std::ranges::all_of(
      login, [](ByteView text) { return text.ends_with('\n') || is_http_request(text); });
  Bytes output;
  ByteView rest = input;
  for (std::size_t count = 0; !rest.empty(); ++count) {
    const bool is_http = count < kMaxPipelinedRequestCount && is_http_request(rest);
    std::size_t length = is_http ? measure_http_request(rest) : rest.size();
    if (!is_http && has_lines) length = measure_whole_requests(rest, login);
    const bool is_incomplete = length == 0 || length > rest.size();
    const ByteView request = is_incomplete ? rest : rest.substr(0, length);
    const Bytes translated = translate_request(request, is_incomplete, login);
    if (is_incomplete && translated == request && request.size() <= kMaxSearchedReplyBytes) {
      pending_input_ = request;
      sent_bytes_ = request.size();
    }
    output += translated;
    rest.remove_prefix(request.size());
  }
  return output;
}

Bytes LoginTranslator::translate_request(ByteView request, bool is_incomplete,
                                         const Session& login) {
  // Connection 1 is this request. The last message of a script is never replaced.
  ReplayScript script{login_requests_};
  script.messages.emplace_back();
  script.layout.routes.resize(script.messages.size());
  script.messages.insert(script.messages.end(), {Bytes(request), Bytes()});
  script.layout.routes.resize(script.messages.size(), {.connection_index = 1});
  script.recorded_replies.resize(script.messages.size());
  script = replace_login(script, login);
  script.recorded_replies.clear();

  ScriptBinder binder(script, login);
  const Session replies(script.messages.size());
  Bytes output;
  bool is_login = false;
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    const MessageRoute route = script.layout.get_route(index);
    if (route.connection_index == 0) continue;
    output += binder.prepare_message(index, replies);
    is_login |= route.login_number != 0;
  }
  if (!is_login || request.size() > kMaxSearchedReplyBytes) return output;
  if (is_incomplete) {
    pending_input_ = request;
    return {};
  }
  if (login_requests_.size() < kMaxLoginMessageCount) login_requests_.emplace_back(request);
  return output;
}

}  // namespace tocsin::binding
