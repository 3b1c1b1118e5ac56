#include "filter/safe_path.h"

#include "filter/decoding.h"
#include "filter/safe_path.pb.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kSafePathVersion = 1;

void encode_element(const PathElement& element, proto::PathElement& message) {
  message.set_type(static_cast<std::uint32_t>(element.type));
  message.set_length(element.length);
  message.set_label(element.label);
  message.set_has_related_bytes(element.has_related_bytes);
  message.set_has_bit_tests(element.has_bit_tests);
  message.set_is_applied(element.is_applied);
  message.mutable_margins()->Assign(element.margins.begin(), element.margins.end());
  for (const Token& token : element.tokens) {
    proto::PathToken& encoded = *message.add_tokens();
    for (const ByteSet& values : token) encoded.add_ranges(values.encode_ranges());
  }
}

void encode_request(const PathRequest& request, proto::PathRequest& message) {
  message.set_kind_hash(request.kind_hash);
  message.set_is_complete(request.is_complete);
  message.set_is_pipelined(request.is_pipelined);
  message.set_is_split(request.is_split);
  message.set_has_omitted_dependencies(request.has_omitted_dependencies);
  message.set_is_ended_by_close(request.is_ended_by_close);
  message.set_has_omitted_conditions(request.has_omitted_conditions);
  for (const PathPattern& pattern : request.patterns) {
    proto::PathPattern& encoded = *message.add_patterns();
    encoded.set_request_index(pattern.request_index);
    encoded.set_is_examined(pattern.is_examined);
    for (const PathElement& element : pattern.elements) {
      encode_element(element, *encoded.add_elements());
    }
  }
  for (const PathWrite& write : request.writes) {
    proto::PathWrite& encoded = *message.add_writes();
    encoded.set_writer_id(write.writer_id);
    encoded.set_begin_address(write.begin_address);
    encoded.set_length(write.length);
    encoded.set_is_field_copy(write.is_field_copy);
    encoded.set_is_verbatim(!write.is_expanded);
    encoded.set_max_gap_bytes(write.max_gap_bytes);
  }
}

bool is_well_formed(const PathElement& element) {
  switch (element.type) {
    case ElementType::Byte:
      return element.length == 1 && element.tokens.size() == 1 && element.tokens[0].size() == 1;
    case ElementType::Loop:
      return !element.tokens.empty();
    case ElementType::DecimalNumber:
      return element.length <= kMaxDecimalNumberBytes;
    default:
      return element.length <= kMaxBinaryNumberBytes;
  }
}

Result<PathElement> decode_element(const proto::PathElement& message) {
  TOCSIN_RETURN_IF_ERROR(check_count("element type", message.type(),
                                     static_cast<std::uint32_t>(ElementType::DecimalNumber)));
  TOCSIN_RETURN_IF_ERROR(check_count("token_count", message.tokens_size(), kMaxTokenCount));
  TOCSIN_RETURN_IF_ERROR(check_count("margin_count", message.margins_size(), kMaxMarginCount));
  PathElement element{static_cast<ElementType>(message.type()),
                      message.length(),
                      message.label(),
                      {},
                      message.has_related_bytes(),
                      message.is_applied(),
                      message.has_bit_tests(),
                      {message.margins().begin(), message.margins().end()}};
  for (const proto::PathToken& encoded : message.tokens()) {
    TOCSIN_RETURN_IF_ERROR(check_count("token length", encoded.ranges_size(), kMaxTokenBytes));
    if (encoded.ranges().empty()) return make_error("safe path has a token with length=0");
    Token& token = element.tokens.emplace_back();
    for (const Bytes& ranges : encoded.ranges()) {
      TOCSIN_ASSIGN_OR_RETURN(values, ByteSet::decode_ranges(ranges));
      token.push_back(values);
    }
  }
  if (element.length == 0 || !is_well_formed(element)) {
    return make_error("safe path element with type={} length={} token_count={} is malformed",
                      message.type(), element.length, element.tokens.size());
  }
  return element;
}

// Appends a pattern to the last request of `path`.
Result<> decode_pattern(const proto::PathPattern& message, SafePath& path) {
  std::vector<PathPattern>& patterns = path.requests.back().patterns;
  const std::uint32_t request_index = message.request_index();
  if (patterns.empty() ? request_index != path.requests.size() - 1
                       : request_index >= patterns.back().request_index) {
    return make_error("safe path pattern has request_index={} out of order", request_index);
  }
  PathPattern& pattern = patterns.emplace_back(
      PathPattern{request_index, {}, patterns.empty() || message.is_examined()});
  std::uint64_t total_length = 0;
  for (const proto::PathElement& encoded : message.elements()) {
    TOCSIN_ASSIGN_OR_RETURN(element, decode_element(encoded));
    total_length += element.length;
    pattern.elements.push_back(std::move(element));
  }
  if (total_length != path.requests[request_index].length &&
      (pattern.is_examined || total_length != 0)) {
    return make_error("safe path pattern has length={}, expected {}", total_length,
                      path.requests[request_index].length);
  }
  return {};
}

Result<> decode_request(const proto::PathRequest& message, SafePath& path) {
  if (message.input().empty() || message.patterns().empty()) {
    return make_error("safe path request index={} has no input or no pattern",
                      path.requests.size());
  }
  TOCSIN_RETURN_IF_ERROR(
      check_count("dependency_count", message.patterns_size() - 1, kMaxDependencyCount));
  TOCSIN_RETURN_IF_ERROR(check_count("write_count", message.writes_size(), kMaxPathWriteCount));
  path.requests.push_back({static_cast<std::uint32_t>(path.input.size()),
                           static_cast<std::uint32_t>(message.input().size()),
                           message.kind_hash(),
                           {},
                           {},
                           message.is_complete(),
                           message.is_pipelined(),
                           message.is_split(),
                           message.has_omitted_dependencies(),
                           message.has_omitted_conditions(),
                           message.is_ended_by_close()});
  path.input += message.input();
  for (const proto::PathWrite& write : message.writes()) {
    path.requests.back().writes.push_back({write.writer_id(), write.begin_address(), write.length(),
                                           write.is_field_copy(), !write.is_verbatim(),
                                           write.max_gap_bytes()});
  }
  std::size_t element_count = 0;
  for (const proto::PathPattern& pattern : message.patterns()) {
    element_count += pattern.elements_size();
    TOCSIN_RETURN_IF_ERROR(check_count("element_count", element_count, kMaxPathElementCount));
    TOCSIN_RETURN_IF_ERROR(decode_pattern(pattern, path));
  }
  return {};
}

}  // namespace

std::uint64_t parse_number(ElementType type, ByteView bytes) {
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const std::uint64_t byte = static_cast<std::uint8_t>(bytes[index]);
    if (type == ElementType::LittleEndianNumber) {
      value |= byte << (8 * index);
    } else {
      value = type == ElementType::BigEndianNumber ? value << 8 | byte : value * 10 + byte - '0';
    }
  }
  return value;
}

Bytes encode_safe_path(const SafePath& path) {
  constexpr std::size_t kMaxFieldHeaderBytes = 8;
  proto::SafePath message;
  message.set_version(kSafePathVersion);
  std::size_t encoded_bytes = kMaxFieldHeaderBytes;
  for (std::size_t index = 0; index < path.requests.size(); ++index) {
    proto::PathRequest request;
    request.set_input(Bytes(path.get_request_bytes(index)));
    encode_request(path.requests[index], request);
    encoded_bytes += request.ByteSizeLong() + kMaxFieldHeaderBytes;
    if (encoded_bytes > kMaxEncodedSafePathBytes) break;
    *message.add_requests() = std::move(request);
  }
  return message.SerializeAsString();
}

Result<SafePath> decode_safe_path(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(message,
                          parse_versioned_message<proto::SafePath>(
                              "safe path", encoding, kMaxEncodedSafePathBytes, kSafePathVersion));
  TOCSIN_RETURN_IF_ERROR(
      check_count("request_count", message.requests_size(), kMaxPathRequestCount));
  SafePath path;
  for (const proto::PathRequest& request : message.requests()) {
    TOCSIN_RETURN_IF_ERROR(decode_request(request, path));
  }
  return path;
}

}  // namespace tocsin
