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
        .on_header_field_complete = handle_header_name_end};
    llhttp_init(&parser_, HTTP_REQUEST, &kCallbacks);
    // The service decides whether a connection persists.
    llhttp_set_lenient_keep_alive(&parser_, 1);
    parser_.data = this;
  }

  // RFC 9110 allows a tab wherever a header has optional white space. llhttp 8 accepts only a space
  // after a length or a transfer coding, so it receives spaces instead.
  ScanResult scan_input(ByteView input) override {
    if (is_upgraded_) return {0, ScanOutcome::Unframed};
    for (std::size_t offset = 0;;) {
      ByteView part = input.substr(offset);
      if (!request_.has_all_headers) {
        part = part.substr(0, kMaxTabSearchBytes);
        part = part.front() == '\t' ? " " : part.substr(0, part.find('\t'));
      }
      const auto [length, outcome] = parse_input(part);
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
    // After "Expect: 100-continue" the client sends no body until the service has answered.
    const bool awaits_service = request_.has_expect_header && request_.has_all_headers;
    return {input.size(), awaits_service ? ScanOutcome::MustForward : ScanOutcome::Incomplete};
  }

  static constexpr std::string_view kExpectHeader = "expect";
  // Keeps the search linear when one read holds many requests.
  static constexpr std::size_t kMaxTabSearchBytes = 512;

  struct RequestState {
    std::string header_name;  // Lower case; at most one character longer than kExpectHeader.
    bool has_expect_header = false;
    bool has_all_headers = false;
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
