#include "derivation/request_boundaries.h"

#include <algorithm>
#include <set>

#include "derivation/code_identity.h"

namespace tocsin {
namespace {

// The first distinct pieces of code that examined one byte; unused entries are 0.
using CodeSignature = std::array<std::uint64_t, 3>;

// A compiler may duplicate the code that reads the first request, so one entry may differ.
bool are_similar(const CodeSignature& left, const CodeSignature& right) {
  return left[1] == right[1] &&
         ((left[0] != 0 && left[0] == right[0]) || (left[2] != 0 && left[2] == right[2]));
}

class BoundaryFinder {
 public:
  BoundaryFinder(const Trace& trace, std::size_t input_length)
      : bytes_(input_length + 1, {trace.conditions.size()}), anchor_offset_(input_length) {
    std::size_t examined_end = 0;
    std::uint64_t reading_code_id = 0;  // The code that first examined byte examined_end - 1.
    bool has_looked_back = false;
    for (std::size_t index = 0; index < trace.conditions.size(); ++index) {
      // A condition belongs to the last byte that it depends on.
      const std::size_t input_end =
          trace.expressions.get_node(trace.conditions[index].expression).input_end;
      if (input_end == 0) continue;
      const std::uint64_t code_id = get_code_id(trace.conditions[index]);
      if (bytes_[input_end - 1].signature[0] == 0)
        bytes_[input_end - 1].own_condition_index = index;
      add_code(bytes_[input_end - 1].signature, code_id);
      anchor_offset_ = std::min(anchor_offset_, input_end - 1);
      has_looked_back |= input_end < examined_end && code_id != reading_code_id;
      if (input_end <= examined_end) continue;
      for (; examined_end < input_end; ++examined_end) {
        bytes_[examined_end].first_condition_index = index;
        bytes_[examined_end].continues_scan = !has_looked_back && code_id == reading_code_id;
      }
      reading_code_id = code_id;
      has_looked_back = false;
    }
  }

  // The first condition on a byte at or after `offset`.
  [[nodiscard]] std::size_t get_first_condition_index(std::size_t offset) const {
    return bytes_[offset].first_condition_index;
  }

  [[nodiscard]] bool starts_request(std::size_t offset) const {
    const std::size_t anchor = offset + anchor_offset_;
    // A vector comparison reaches several bytes with one condition.
    const bool is_examined_with_previous =
        bytes_[offset - 1].signature[0] != 0 &&
        bytes_[offset - 1].first_condition_index == bytes_[offset].first_condition_index;
    // With only one piece of code, the service has done no more than search for a terminator.
    return bytes_[anchor_offset_].signature[1] != 0 && anchor < bytes_.size() &&
           !bytes_[offset].continues_scan && !is_examined_with_previous &&
           are_similar(bytes_[anchor].signature, bytes_[anchor_offset_].signature);
  }

  // Whether the message after `previous` may be the rest of a request: the service examined none of
  // it, or began with a new byte of `previous` once it had read the message.
  [[nodiscard]] bool may_continue_request(const RequestSpan& previous, std::size_t message_length,
                                          std::size_t read_condition_count) const {
    const auto is_examined = [](const ByteHistory& byte) { return byte.signature[0] != 0; };
    const auto is_examined_late = [&](const ByteHistory& byte) {
      return is_examined(byte) && byte.own_condition_index >= read_condition_count &&
             byte.own_condition_index < get_first_condition_index(previous.end);
    };
    const std::span bytes(bytes_);
    return std::ranges::none_of(bytes.subspan(previous.end, message_length), is_examined) ||
           std::ranges::any_of(bytes.subspan(previous.begin, previous.end - previous.begin),
                               is_examined_late);
  }

 private:
  struct ByteHistory {
    std::size_t first_condition_index = 0;
    std::size_t own_condition_index = 0;  // The first that belongs to this byte, if any does.
    CodeSignature signature{};
    // The code that reached the previous byte reached this one, with no other work in between.
    bool continues_scan = false;
  };

  static void add_code(CodeSignature& signature, std::uint64_t code_id) {
    for (std::uint64_t& entry : signature) {
      if (entry == 0) entry = code_id;
      if (entry == code_id) return;
    }
  }

  std::vector<ByteHistory> bytes_;
  std::size_t anchor_offset_ = 0;  // The session's first byte that has a condition.
};

// Whether the service replied, or passed input to a string routine, after the end of file.
bool acts_after_close(const Trace& trace) {
  const auto close = std::find_if(trace.reads.begin(), trace.reads.end(), is_end_of_input);
  if (close == trace.reads.end()) return false;
  const std::size_t read_index = close - trace.reads.begin();
  return std::any_of(trace.writes.begin(), trace.writes.end(),
                     [&](const OutputWrite& write) { return write.read_count > read_index; }) ||
         std::any_of(trace.conditions.begin() + static_cast<std::ptrdiff_t>(close->condition_count),
                     trace.conditions.end(), is_library_branch);
}

// The input offsets after which the service replied before it read again.
std::set<std::size_t> list_answered_offsets(const Trace& trace) {
  std::set<std::size_t> offsets;
  for (const OutputWrite& write : trace.writes) {
    if (write.read_count == 0) continue;
    const InputRead& read = trace.reads[write.read_count - 1];
    if (read.received_length > 0) offsets.insert(read.input_offset + read.received_length);
  }
  return offsets;
}

// The condition_count of the first read that returned the byte at `offset`. Requires that one did.
std::size_t find_read_condition_count(const Trace& trace, std::size_t offset) {
  return std::ranges::find_if(trace.reads,
                              [&](const InputRead& read) {
                                return read.input_offset + read.received_length > offset;
                              })
      ->condition_count;
}

}  // namespace

std::vector<RequestSpan> find_requests(const Trace& trace, const Session& session) {
  std::size_t read_end = 0;
  for (const InputRead& read : trace.reads) {
    read_end = std::max(read_end, read.input_offset + read.received_length);
  }
  const BoundaryFinder finder(trace, count_session_bytes(session));
  const std::set<std::size_t> answered_offsets = list_answered_offsets(trace);

  std::vector<RequestSpan> requests;
  RequestSpan request;
  const auto finish_request = [&](bool is_pipelined) {
    request.condition_end = finder.get_first_condition_index(request.end);
    request.is_complete = true;
    request.is_pipelined = is_pipelined;
    requests.push_back(request);
    request = {request.end, request.end, request.condition_end};
  };
  for (const Bytes& message : session) {
    const std::size_t message_end = request.end + message.size();
    if (message_end > read_end || message.empty()) break;
    const std::size_t earlier_request_count = requests.size();
    request.is_split = request.end > request.begin;
    if (!requests.empty() && !request.is_split && !finder.starts_request(request.end))
      requests.back().is_end_doubtful = finder.may_continue_request(
          requests.back(), message.size(), find_read_condition_count(trace, request.end));
    while (++request.end < message_end) {
      if (finder.starts_request(request.end)) finish_request(true);
    }
    // After several requests in one message, a reply does not show that the last one is complete.
    if (finder.starts_request(message_end) ||
        (requests.size() == earlier_request_count && answered_offsets.contains(message_end))) {
      finish_request(false);
    }
  }
  if (request.end > request.begin) {
    finish_request(false);
    requests.back().is_complete = false;
    requests.back().is_ended_by_close = acts_after_close(trace);
  }
  // The service may not have finished the last request that a truncated trace reached.
  if (trace.end != TraceEnd::Completed && !requests.empty()) requests.pop_back();
  return requests;
}

}  // namespace tocsin
