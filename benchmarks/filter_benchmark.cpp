// Measures the load time, memory and matching cost of 1 to 10,000 specific filters. All filters
// have the length and the literal prefix of the tested request, which is the index's worst case.

#include <random>

#include "benchmarks/measurement.h"
#include "filter/filter_set.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kPrefixBytes = 12;
constexpr std::uint32_t kKeywordBytes = 8;
constexpr std::uint32_t kFillerBytes = 80;
constexpr std::size_t kRequestCount = 100'000;

Bytes make_request(std::mt19937& random) {
  Bytes request(kPrefixBytes, 'P');
  for (std::size_t index = 0; index < kKeywordBytes + kFillerBytes; ++index)
    request.push_back(static_cast<char>('a' + random() % 26));
  return request;
}

Result<> measure_filter_set(std::uint32_t filter_count) {
  std::mt19937 random(filter_count);
  std::vector<Bytes> encodings;
  while (encodings.size() < filter_count) {
    Filter filter = make_exact_match_filter(ViolationType::ExecutionControl, "service+0x1234",
                                            {make_request(random)});
    filter.specific->runs = {
        {kPrefixBytes + kKeywordBytes, kFillerBytes, ~ByteSet::make_single(0)}};
    encodings.push_back(encode_filter(filter));
  }
  std::vector<Bytes> requests(kRequestCount);
  std::generate(requests.begin(), requests.end(), [&] { return make_request(random); });

  const std::size_t initial_heap_bytes = get_heap_bytes();
  FilterSet filters;
  const double load_ms = measure_milliseconds([&] {
    for (std::uint32_t index = 0; index < filter_count; ++index) {
      const FilterId filter_id{
          {static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8)}};
      filters.add_filter(filter_id, decode_filter(encodings[index]).value());
    }
  });
  const std::size_t heap_bytes = get_heap_bytes() - initial_heap_bytes;
  std::size_t screened_count = 0;
  const double match_ms = measure_milliseconds([&] {
    for (const Bytes& request : requests) {
      const FrameBoundary frame{static_cast<std::uint32_t>(request.size()), true};
      if (filters.classify_last_frame({request, {&frame, 1}, 1}).action == FilterAction::Screen)
        ++screened_count;
    }
  });
  if (screened_count != kRequestCount)
    return make_error("screened_count={}, expected {}", screened_count, kRequestCount);
  for (const Bytes& encoding : encodings) {
    if (filters.classify_session({decode_filter(encoding)->specific->example}).action !=
        FilterAction::Block) {
      return make_error("an example is not blocked with filter_count={}", filter_count);
    }
  }
  fmt::print("filter_count={} load_ms={:.2f} heap_kib={} ns_per_frame={:.0f}\n", filter_count,
             load_ms, heap_bytes / 1024, match_ms * 1e6 / kRequestCount);
  return {};
}

}  // namespace
}  // namespace tocsin

int main() {
  for (const std::uint32_t filter_count : {1, 100, 10'000}) {
    if (const auto result = tocsin::measure_filter_set(filter_count); !result) {
      fmt::print(stderr, "{}\n", result.error().message);
      return 1;
    }
  }
}
