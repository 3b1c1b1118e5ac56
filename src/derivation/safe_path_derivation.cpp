#include <algorithm>
#include <tuple>

#include "derivation/byte_annotator.h"
#include "derivation/derivation.h"
#include "derivation/loop_folding.h"
#include "derivation/trace_simplification.h"
#include "filter/hash.h"

namespace tocsin {
namespace {

// A kind is a set of functions, keywords and outcomes of comparisons, so it does not depend on the
// order or the repetition of fields.
std::uint64_t hash_request_kind(std::set<std::uint64_t> members,
                                std::span<const PathElement> elements) {
  std::uint64_t keyword_hash = 0;
  for (const PathElement& element : elements) {
    if (element.type == ElementType::Byte && element.tokens[0][0].size() <= kByteValueCount / 2) {
      keyword_hash = hash_values(keyword_hash, element.tokens[0][0].compute_hash());
      continue;
    }
    // A keyword with a value differs from one with an empty value. A value of one byte may be a
    // flag.
    const bool is_flag = element.length == 1 && !element.tokens.empty() &&
                         element.tokens[0][0].size() <= kByteValueCount / 2;
    members.insert(hash_values(keyword_hash, is_flag ? element.tokens[0][0].compute_hash() : 0));
    // The comparisons of a length field depend on what else the service has buffered or stored.
    keyword_hash = element.is_applied ? 1 : element.label;
  }
  members.insert(keyword_hash);
  std::uint64_t hash = 0;
  for (const std::uint64_t member : members) hash = hash_values(hash, member);
  return hash;
}

// Unoptimised code stores each byte to the same variable.
void remove_duplicate_writes(std::vector<PathWrite>& writes) {
  std::set<std::tuple<std::uint64_t, std::uint64_t, std::uint32_t>> seen;
  std::erase_if(writes, [&](const PathWrite& write) {
    return !seen.emplace(write.writer_id, write.begin_address, write.length).second;
  });
}

bool intersects_request(const std::set<std::size_t>& offsets, const RequestSpan& request) {
  return offsets.lower_bound(request.begin) != offsets.lower_bound(request.end);
}

bool copies_all_fields(const PathPattern& pattern, const RequestSpan& request,
                       const std::set<std::size_t>& copied_offsets) {
  std::size_t end = request.begin;
  return std::all_of(
      pattern.elements.begin(), pattern.elements.end(), [&](const PathElement& element) {
        end += element.length;
        if (element.type != ElementType::Loop)
          return element.type == ElementType::Byte || element.is_applied;
        return copied_offsets.contains(end - element.length) && copied_offsets.contains(end - 1);
      });
}

// Returns std::nullopt if the last of `spans` exceeds a limit of the safe-path format.
std::optional<PathRequest> describe_request(ByteAnnotator& annotator,
                                            std::span<const RequestSpan> spans,
                                            std::span<const FieldCopy> copies) {
  const RequestSpan& span = spans.back();
  ByteAnnotator::RequestEffects effects = annotator.add_request(span, copies);
  remove_duplicate_writes(effects.writes);
  PathRequest request{.offset = static_cast<std::uint32_t>(span.begin),
                      .length = static_cast<std::uint32_t>(span.end - span.begin),
                      .writes = std::move(effects.writes),
                      .is_complete = span.is_complete,
                      .is_pipelined = span.is_pipelined,
                      .is_split = span.is_split,
                      .has_omitted_conditions = effects.has_omitted_conditions,
                      .is_ended_by_close = span.is_ended_by_close};
  std::size_t element_count = 0;
  for (auto index = static_cast<std::uint32_t>(spans.size()); index-- > 0;) {
    const bool is_examined =
        request.patterns.empty() || intersects_request(effects.examined_offsets, spans[index]);
    if (!is_examined && !intersects_request(effects.copied_offsets, spans[index])) continue;
    if (!is_examined && request.patterns.size() > kMaxDependencyCount) {
      request.has_omitted_dependencies = true;
      continue;
    }
    request.patterns.push_back({index, fold_elements(annotator, spans[index]), is_examined});
    if (!is_examined &&
        copies_all_fields(request.patterns.back(), spans[index], effects.copied_offsets)) {
      request.patterns.back().elements.clear();
    }
    element_count += request.patterns.back().elements.size();
    if (element_count > kMaxPathElementCount || request.patterns.size() > kMaxDependencyCount + 1 ||
        request.writes.size() > kMaxPathWriteCount) {
      return std::nullopt;
    }
  }
  request.kind_hash =
      hash_request_kind(std::move(effects.code_ids), request.patterns.front().elements);
  return request;
}

}  // namespace

std::optional<Bytes> derive_safe_path(const Trace& trace, const Session& session,
                                      const ExecSignatureFunction& get_exec_signature) {
  if (trace.violation || trace.corrupting_write || trace.end == TraceEnd::Crash)
    return std::nullopt;
  SafePath path{concatenate_messages(session)};
  const Trace simplified = simplify_trace(trace, path.input);
  const std::vector<RequestSpan> spans = find_requests(simplified, session);
  ByteAnnotator annotator(simplified, path.input, get_exec_signature);
  const std::vector<std::vector<FieldCopy>> copies = list_field_copies(simplified, spans);
  for (std::size_t index = 0; index < std::min(spans.size(), kMaxPathRequestCount); ++index) {
    std::optional<PathRequest> request =
        describe_request(annotator, std::span(spans).first(index + 1), copies[index]);
    if (!request) break;
    // The data at its end may be the start of a request that the next message continues.
    if (spans[index].is_end_doubtful && !is_literal(request->patterns.front().elements.back()))
      break;
    path.requests.push_back(std::move(*request));
  }
  if (path.requests.empty()) return std::nullopt;
  return encode_safe_path(path);
}

}  // namespace tocsin
