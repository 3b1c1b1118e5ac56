#include "filter/safe_request_model.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>
#include <tuple>

#include "filter/hash.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxSeparatorCount = 256;
constexpr std::size_t kBytesPerSeparator = 64;
constexpr std::uint64_t kMaxUseCount = std::uint64_t{1} << 46;
constexpr std::uint64_t kMaxEntryIndex = std::uint64_t{1} << 16;
static_assert(kMaxTemplateCount + 4 * kMaxPathRequestCount < kMaxEntryIndex);

bool is_oldest_of_kind(std::span<const RequestKind> kinds, std::size_t index) {
  const std::span<const RequestKind> older_kinds = kinds.subspan(index + 1);
  return std::find(older_kinds.begin(), older_kinds.end(), kinds[index]) == older_kinds.end();
}

// A session's state can change which values the service accepts in a field, so the histories of one
// kind are kept apart by the sets that exclude only a few values.
std::uint64_t hash_data_values(const PathRequest& request) {
  std::set<std::uint64_t> hashes;
  for (const PathElement& element : request.patterns.front().elements) {
    for (const Token& token : element.tokens) {
      if (element.type == ElementType::Loop && token[0].size() > kByteValueCount / 2)
        hashes.insert(token[0].compute_hash());
    }
  }
  return std::accumulate(hashes.begin(), hashes.end(), std::uint64_t{0});
}

std::uint64_t hash_element_lengths(std::uint64_t hash, const PathRequest& request) {
  for (const PathPattern& pattern : request.patterns) {
    for (const PathElement& element : pattern.elements) hash = hash_values(hash, element.length);
  }
  return hash;
}

}  // namespace

ByteView RetainedBytes::find_range(std::uint64_t offset, std::size_t length) const {
  if (offset + length <= head.size()) return head.substr(offset, length);
  if (offset < tail_offset || offset + length > tail_offset + tail.size()) return {};
  return tail.substr(offset - tail_offset, length);
}

void SafeRequestModel::clear() {
  const std::uint64_t next_generation = generation_ + 1;
  *this = SafeRequestModel();
  generation_ = next_generation;
}

RequestKind SafeRequestModel::get_kind(std::uint64_t kind_hash) {
  const auto [item, is_new] = kinds_.try_emplace(kind_hash);
  while (is_new && used_kinds_[item->second]) ++item->second;
  used_kinds_.set(item->second);
  return item->second;
}

SafeRequestModel::Entry& SafeRequestModel::find_entry(
    const RequestExample& example, std::uint64_t shape_hash,
    const std::vector<RequestKind>& dependency_kinds) {
  for (const std::unique_ptr<Entry>& entry : entries_) {
    if (entry->shape_hash != shape_hash || entry->dependency_kinds != dependency_kinds) continue;
    if (entry->request_template.is_compatible(example)) return *entry;
  }
  // A request that overwrites the alert's target is a kind of its own, so that each request after
  // it is screened until a trace shows that it does not use the target.
  std::uint64_t kind_hash = example.request.kind_hash;
  std::uint64_t condition_hash = hash_data_values(example.request);
  for (const SinkUse& use : example.sink_uses) {
    kind_hash = hash_values(kind_hash, use.slot, use.reaches_target);
    condition_hash = hash_values(condition_hash, use.is_append);
  }
  for (const RequestKind kind : dependency_kinds)
    condition_hash = hash_values(condition_hash, kind);
  auto& condition = history_conditions_[hash_values(condition_hash, kind_hash)];
  if (!condition) condition = std::make_shared<HistoryCondition>();
  Entry& entry = *entries_.emplace_back(std::make_unique<Entry>(Entry{
      RequestTemplate(example), shape_hash, get_kind(kind_hash), dependency_kinds, condition}));
  const RequestTemplate& request_template = entry.request_template;
  if (request_template.uses_sink()) entry.priority = request_template.reaches_target() ? 1 : 2;
  prefix_index_.add_pattern(request_template.list_prefix_values());
  return entry;
}

SafeRequestModel::Entry& SafeRequestModel::add_example(const RequestExample& example,
                                                       std::uint64_t shape_hash,
                                                       const SessionHistory& history) {
  const PathRequest& request = example.request;
  std::vector<RequestKind> dependency_kinds;

  for (const PathPattern& pattern : std::span(request.patterns).subspan(1)) {
    const RecordedRequest& dependency = example.earlier_requests[pattern.request_index];
    dependency_kinds.push_back(dependency.kind);

    // Open sessions have not recorded the requests of this kind.
    if (!dependency_kinds_[dependency.kind]) ++generation_;
    dependency_kinds_.set(dependency.kind);
  }

  Entry& entry = find_entry(example, shape_hash, dependency_kinds);
  entry.request_template.add_example(example);
  entry.history_condition->add_history(history);
  entry.max_length = std::max<std::size_t>(entry.max_length, request.length);
  for (std::size_t index = 0; index < dependency_kinds.size(); ++index) {
    if (!is_oldest_of_kind(dependency_kinds, index) ||
        entry.separators.size() == kMaxSeparatorCount)
      continue;
    entry.separators.emplace(
        dependency_kinds[index],
        example.earlier_requests[request.patterns[index + 1].request_index].separator_hash);
  }
  entry.is_complete |= request.is_complete;
  entry.is_pipelined |= request.is_pipelined;
  (request.is_split ? entry.is_split : entry.is_unsplit) = true;
  is_stream_oriented_ |= entry.is_complete && entry.is_split && entry.is_unsplit;
  if (!request.is_complete)
    (request.is_ended_by_close ? has_acted_at_close_ : has_discarded_at_close_) = true;
  entry.allocated_bytes = sizeof(Entry) + entry.request_template.count_allocated_bytes() +
                          entry.separators.size() * kBytesPerSeparator;
  ++entry.use_count;
  return entry;
}

FieldTotals SafeRequestModel::add_request(const RequestExample& example, SessionHistory& history) {
  const PathRequest& request = example.request;
  const ByteView bytes = example.path.get_request_bytes(example.earlier_requests.size());
  const std::uint64_t shape_hash = hash_request_shape(example);
  const Entry& entry = add_example(example, shape_hash, history);
  if (entry.request_template.parse_request(bytes, history, parsed_) != ParseStatus::Complete ||
      parsed_.length != bytes.size()) {
    // Neither a delimiter nor a number shows where a loop ends, so the lengths must be fixed.
    const Entry& fixed = add_example(example, hash_element_lengths(shape_hash, request), history);
    std::ignore = fixed.request_template.parse_request(bytes, history, parsed_);
  }
  const FieldTotals totals = parsed_.totals;

  // Several templates may accept the request. The history must be the one that matching produces.
  const ByteView message =
      ByteView(example.path.input)
          .substr(request.offset, request.length + (request.is_pipelined ? 1 : 0));
  SessionHistory matched = history;
  if (match_request({message, {example.path.input}}, matched) == RequestMatch::Safe &&
      matched.end_offset == history.end_offset + bytes.size()) {
    history = matched;
    return totals;
  }
  history.add_request(entry.kind, bytes.size(), totals, dependency_kinds_[entry.kind]);
  for (const SinkUse& use : example.sink_uses) history.sink_extents[use.slot] = use.extent;
  return totals;
}

void SafeRequestModel::add_requests(const SafePath& path, std::span<const Sink> sinks) {
  SinkTracker sink_tracker(sinks, slot_writer_ids_);
  SessionHistory history;
  SessionHistory full_history;  // Records the requests of every kind.
  std::vector<RecordedRequest> earlier_requests;
  for (PathRequest request : path.requests) {
    const std::optional<std::vector<SinkUse>> sink_uses = sink_tracker.find_uses(request);
    if (!sink_uses || kinds_.size() + 1 == kMaxRequestKindCount) break;
    // Services move stored data around, which is harmless unless the destination is a sink.
    if (sink_uses->empty() && !sinks.empty()) {
      std::erase_if(request.patterns, std::not_fn(&PathPattern::is_examined));
    } else if (request.has_omitted_dependencies) {
      break;
    }
    const FieldTotals totals =
        add_request({path, request, *sink_uses, earlier_requests, history.last_number}, history);
    full_history.add_request(history.get_kinds().front(), request.length, totals, true);
    earlier_requests.push_back(full_history.get_recorded_requests().front());
  }
}

void SafeRequestModel::add_path(const SafePath& path, std::span<const Sink> sinks) {
  const std::uint64_t initial_generation = generation_;
  add_requests(path, sinks);
  // The first pass did not record the requests that a new dependency refers to.
  if (generation_ != initial_generation) add_requests(path, sinks);
  while (entries_.size() > kMaxTemplateCount || kinds_.size() + 1 == kMaxRequestKindCount ||
         count_allocated_bytes() > kMaxModelBytes) {
    evict_entries();
  }
}

// Keeps the more used half, and halves its counts so that past use does not count for ever.
void SafeRequestModel::evict_entries() {
  std::stable_sort(entries_.begin(), entries_.end(), [](const auto& left, const auto& right) {
    return left->use_count > right->use_count;
  });
  entries_.resize(entries_.size() / 2);
  prefix_index_ = {};
  RequestKindSet live_kinds;
  live_kinds.set(kSessionStartKind);
  for (const std::unique_ptr<Entry>& entry : entries_) {
    entry->use_count = (entry->use_count + 1) / 2;
    prefix_index_.add_pattern(entry->request_template.list_prefix_values());
    live_kinds.set(entry->kind);
    for (const RequestKind kind : entry->dependency_kinds) live_kinds.set(kind);
  }
  std::erase_if(history_conditions_, [](const auto& item) { return item.second.use_count() == 1; });
  // The numbers of the other kinds are used again, so nothing may refer to them any more.
  std::erase_if(kinds_, [&](const auto& item) { return !live_kinds[item.second]; });
  for (const auto& [hash, condition] : history_conditions_) condition->retain_kinds(live_kinds);
  dependency_kinds_ &= live_kinds;
  used_kinds_ = live_kinds;
  ++generation_;
}

std::size_t SafeRequestModel::count_allocated_bytes() const {
  std::size_t byte_count = 0;
  for (const std::unique_ptr<Entry>& entry : entries_) byte_count += entry->allocated_bytes;
  for (const auto& [hash, condition] : history_conditions_)
    byte_count += condition->count_allocated_bytes();
  return byte_count;
}

// Each dependency is the newest request of its kind that is older than the previous dependency.
bool SafeRequestModel::parse_dependencies(const Entry& entry, const RetainedBytes& session,
                                          const SessionHistory& history) const {
  const std::vector<RequestKind>& kinds = entry.dependency_kinds;
  if (kinds.empty()) return true;
  std::size_t index = 0;
  for (const RecordedRequest& request : history.get_recorded_requests()) {
    if (std::find(kinds.begin(), kinds.end(), request.kind) == kinds.end()) continue;
    if (request.kind != kinds[index] ||
        !entry.request_template.parse_dependency(
            index, session.find_range(request.offset, request.length), request.totals, parsed_)) {
      return false;
    }
    if (is_oldest_of_kind(kinds, index) &&
        !entry.separators.contains({request.kind, request.separator_hash}) &&
        !entry.separators.contains({request.kind, kNoSeparator})) {
      return false;
    }
    if (++index == kinds.size()) return true;
  }
  return false;
}

SafeRequestModel::EntryMatch SafeRequestModel::match_entry(const Entry& entry,
                                                           const RequestInput& input,
                                                           SessionHistory& history) const {
  const RequestTemplate& request_template = entry.request_template;
  const ParseStatus status = request_template.parse_request(input.bytes, history, parsed_);
  if (status == ParseStatus::Mismatch) return EntryMatch::Mismatch;
  if (!input.is_screened && !entry.history_condition->allows_history(history)) {
    return EntryMatch::Mismatch;
  }
  const bool may_split = entry.is_split || is_stream_oriented_;
  if (status == ParseStatus::Prefix) {
    const bool is_safe = may_split && has_discarded_at_close_ && !has_acted_at_close_ &&
                         entry.is_complete && entry.dependency_kinds.empty() &&
                         request_template.check_prefix_bounds(parsed_);
    return is_safe ? EntryMatch::SafeSoFar : EntryMatch::Mismatch;
  }
  if (request_template.uses_sink() && request_template.is_on_another_path(parsed_))
    return EntryMatch::Mismatch;
  SinkExtents extents = history.sink_extents;
  if ((input.is_screened && request_template.uses_sink()) || (input.is_split && !may_split) ||
      (!request_template.uses_sink() && parsed_.length > entry.max_length) ||
      (parsed_.length < input.bytes.size() && !entry.is_pipelined) ||
      (!entry.is_complete &&
       (request_template.may_be_truncated(parsed_) || !request_template.has_keyword())) ||
      !parse_dependencies(entry, input.session, history) ||
      !request_template.check_bounds(parsed_, extents)) {
    return EntryMatch::OutOfBounds;
  }
  ++entry.use_count;
  if (!entry.is_complete) return EntryMatch::SafeSoFar;
  history.add_request(entry.kind, parsed_.length, parsed_.totals, dependency_kinds_[entry.kind]);
  history.sink_extents = extents;
  history.last_number = parsed_.last_number;
  history.allows_pipelining = entry.is_pipelined;
  return EntryMatch::Safe;
}

RequestMatch SafeRequestModel::match_request(const RequestInput& input,
                                             SessionHistory& history) const {
  RequestMatch result = RequestMatch::Unknown;
  bool may_use_sink = false;
  prefix_index_.find_candidates(input.bytes, candidates_);
  // Each index becomes a sort key: priority, use count, index.
  for (std::uint64_t& candidate : candidates_) {
    const Entry& entry = *entries_[candidate];
    candidate += (entry.priority * kMaxUseCount + entry.use_count % kMaxUseCount) * kMaxEntryIndex;
  }
  std::sort(candidates_.begin(), candidates_.end(), std::greater());
  for (const std::uint64_t candidate : candidates_) {
    const std::unique_ptr<Entry>& entry = entries_[candidate % kMaxEntryIndex];
    const bool uses_sink = entry->request_template.uses_sink();
    // Templates omit some conditions, such as checksums. So a request that has the structure of a
    // vulnerable write is never accepted because a similar request was rejected by the service.
    if (may_use_sink && !uses_sink) break;
    switch (match_entry(*entry, input, history)) {
      case EntryMatch::Safe:
        return RequestMatch::Safe;
      case EntryMatch::SafeSoFar:
        result = RequestMatch::SafeSoFar;
        break;
      case EntryMatch::OutOfBounds:
        may_use_sink |= uses_sink;
        break;
      case EntryMatch::Mismatch:
        break;
    }
  }
  return may_use_sink ? RequestMatch::Unknown : result;
}

}  // namespace tocsin
