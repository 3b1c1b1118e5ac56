#include "guard/framing/request_scanner.h"

#include <llhttp.h>

#include <algorithm>
#include <cctype>

namespace tocsin {
namespace {

class LineScanner final : public RequestScanner {
 public:
  ScanResult scan_input(ByteView input) override {
    const std::size_t index = input.find('\n');
    if (index == ByteView::npos) return {input.size(), ScanOutcome::Incomplete};
    return {index + 1, ScanOutcome::Complete};
  }
};

class LengthPrefixScanner final : public RequestScanner {
 public:
  LengthPrefixScanner(const LengthPrefix& prefix, std::size_t max_frame_bytes)
      : prefix_(prefix), max_frame_bytes_(max_frame_bytes) {}

  ScanResult scan_input(ByteView input) override {
    const std::size_t header_bytes = prefix_.offset + prefix_.width;
    std::size_t length = 0;
    for (; position_ < header_bytes; ++position_, ++length) {
      if (length == input.size()) return {length, ScanOutcome::Incomplete};
      if (position_ >= prefix_.offset) add_length_byte(static_cast<std::uint8_t>(input[length]));
    }
    if (value_ > kMaxPlausibleLength) return {length, ScanOutcome::Unframed};
    const std::int64_t body_bytes = static_cast<std::int64_t>(value_) + prefix_.adjustment;
    if (body_bytes < 0) return {length, ScanOutcome::Unframed};

    const std::size_t request_bytes = header_bytes + body_bytes;
    const std::size_t body_length = std::min(input.size() - length, request_bytes - position_);
    position_ += body_length;
    if (position_ < request_bytes) {
      return {input.size(), request_bytes > max_frame_bytes_ ? ScanOutcome::MustForward
                                                             : ScanOutcome::Incomplete};
    }
    position_ = 0;
    value_ = 0;
    return {length + body_length, ScanOutcome::Complete};
  }

 private:
  // A larger value is more probably a sign of the wrong width or byte order than a length.
  static constexpr std::uint64_t kMaxPlausibleLength = (1 << 24) - 1;

  void add_length_byte(std::uint64_t byte) {
    value_ = prefix_.is_big_endian ? value_ << 8 | byte
                                   : value_ | byte << (8 * (position_ - prefix_.offset));
  }

  LengthPrefix prefix_;
  std::size_t max_frame_bytes_;
  std::size_t position_ = 0;  // Offset in the current request.
  std::uint64_t value_ = 0;
};

class HttpScanner final : public RequestScanner {
 public:
  HttpScanner() {
    static constexpr llhttp_settings_t kCallbacks{
        .on_header_field = handle_header_name,
        .on_headers_complete = handle_headers_end,
        .on_message_complete = [](llhttp_t* /*parser*/) -> int { return HPE_PAUSED; },
        .on_header_field_complete = handle_header_name_end,
        .on_chunk_header = handle_chunk_header,
        .on_chunk_complete = handle_chunk_end};
    llhttp_init(&parser_, HTTP_REQUEST, &kCallbacks);
    // The service decides whether a connection persists.
    llhttp_set_lenient_keep_alive(&parser_, 1);
    parser_.data = this;
  }

  ScanResult scan_input(ByteView input) override {
    if (is_upgraded_) return {0, ScanOutcome::Unframed};
    for (std::size_t offset = 0;;) {
      const auto [length, outcome] = scan_part(input.substr(offset));
      offset += length;
      // A service may read empty lines together with the preceding request (RFC 9112, 2.2). If they
      // arrived later, its close would find them unread, and discard the end of its reply.
      if (outcome == ScanOutcome::Complete && !is_upgraded_)
        offset = std::min(input.size(), input.find_first_not_of("\r\n", offset));
      if (offset == input.size() || outcome == ScanOutcome::Complete ||
          outcome == ScanOutcome::Unframed) {
        return {offset, outcome};
      }
    }
  }

 private:
  // llhttp 8 rejects white space that RFC 9110 and RFC 9112 allow: a tab after a length or a
  // transfer coding, and any in a chunk extension. So it receives spaces for the tabs of headers,
  // and no extensions. A part never extends into the next header or chunk size.
  ScanResult scan_part(ByteView input) {
    if (request_.has_all_headers && !request_.is_in_chunk_header) {
      const bool is_chunked = (parser_.flags & F_CHUNKED) != 0;
      return parse_input(is_chunked ? slice_line(input, parser_.content_length) : input);
    }
    const ByteView line = slice_line(input, 0);
    if (!request_.has_all_headers)
      return parse_input(line.front() == '\t' ? " " : line.substr(0, line.find('\t')));
    const std::size_t size_bytes = request_.is_in_chunk_extension ? 0 : line.find_first_of(" \t;");
    if (size_bytes > 0) return parse_input(line.substr(0, size_bytes));
    const std::size_t extension_bytes = std::min(line.find_first_of("\r\n"), line.size());
    request_.is_in_chunk_extension = extension_bytes > 0;
    return extension_bytes > 0 ? ScanResult{extension_bytes, get_incomplete_outcome()}
                               : parse_input(line);
  }

  // Returns `input` up to the first LF from min_offset on, or a part of that.
  static ByteView slice_line(ByteView input, std::uint64_t min_offset) {
    if (min_offset >= input.size()) return input;
    input = input.substr(0, min_offset + kMaxLineSearchBytes);
    return input.substr(0, std::min(input.find('\n', min_offset), input.size()) + 1);
  }

  // After "Expect: 100-continue" the client sends no body until the service has answered.
  [[nodiscard]] ScanOutcome get_incomplete_outcome() const {
    return request_.has_expect_header && request_.has_all_headers ? ScanOutcome::MustForward
                                                                  : ScanOutcome::Incomplete;
  }

  ScanResult parse_input(ByteView input) {
    const llhttp_errno_t error = llhttp_execute(&parser_, input.data(), input.size());
    if (error == HPE_PAUSED) {
      const std::size_t length = llhttp_get_error_pos(&parser_) - input.data();
      llhttp_resume(&parser_);
      is_upgraded_ = parser_.upgrade != 0;
      request_ = {};
      return {length, ScanOutcome::Complete};
    }
    if (error != HPE_OK) return {0, ScanOutcome::Unframed};
    return {input.size(), get_incomplete_outcome()};
  }

  static constexpr std::string_view kExpectHeader = "expect";
  // Keeps the search linear when a line has many tabs.
  static constexpr std::size_t kMaxLineSearchBytes = 512;

  struct RequestState {
    std::string header_name;  // Lower case; at most one character longer than kExpectHeader.
    bool has_expect_header = false;
    bool has_all_headers = false;
    bool is_in_chunk_header = false;
    bool is_in_chunk_extension = false;
  };

  static RequestState& get_request(llhttp_t* parser) {
    return static_cast<HttpScanner*>(parser->data)->request_;
  }

  static int handle_header_name(llhttp_t* parser, const char* data, std::size_t length) {
    std::string& name = get_request(parser).header_name;
    for (const unsigned char character :
         ByteView(data, length).substr(0, kExpectHeader.size() + 1 - name.size())) {
      name.push_back(static_cast<char>(std::tolower(character)));
    }
    return 0;
  }

  static int handle_header_name_end(llhttp_t* parser) {
    RequestState& request = get_request(parser);
    request.has_expect_header |= request.header_name == kExpectHeader;
    request.header_name.clear();
    return 0;
  }

  static int handle_headers_end(llhttp_t* parser) {
    get_request(parser).has_all_headers = true;
    get_request(parser).is_in_chunk_header = (parser->flags & F_CHUNKED) != 0;
    return 0;
  }

  static int handle_chunk_header(llhttp_t* parser) {
    get_request(parser).is_in_chunk_header = false;
    return 0;
  }

  static int handle_chunk_end(llhttp_t* parser) {
    get_request(parser).is_in_chunk_header = true;
    return 0;
  }

  llhttp_t parser_{};
  RequestState request_;
  bool is_upgraded_ = false;  // The previous request was CONNECT or asked for an upgrade.
};

}  // namespace

std::unique_ptr<RequestScanner> make_request_scanner(Framing framing,
                                                     const LengthPrefix& length_prefix,
                                                     std::size_t max_frame_bytes) {
  switch (framing) {
    case Framing::Line:
      return std::make_unique<LineScanner>();
    case Framing::LengthPrefixed:
      return std::make_unique<LengthPrefixScanner>(length_prefix, max_frame_bytes);
    case Framing::Http:
      return std::make_unique<HttpScanner>();
    case Framing::Stream:
    case Framing::Datagram:
      break;
  }
  return nullptr;
}

}  // namespace tocsin
