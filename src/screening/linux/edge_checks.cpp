#include "screening/linux/edge_checks.h"

#include <algorithm>
#include <charconv>

#include "execution_filter/linux/code/function_code.h"

namespace tocsin {
namespace {

// The inverse of to_string. The result is unknown if `text` has another form.
CodeAddress parse_code_address(std::string_view text) {
  constexpr std::string_view kSeparator = "+0x";
  const std::size_t index = text.rfind(kSeparator);
  if (index == std::string_view::npos) return {};
  CodeAddress address{std::string(text.substr(0, index))};
  std::from_chars(text.begin() + index + kSeparator.size(), text.end(), address.offset, 16);
  return to_string(address) == text ? address : CodeAddress();
}

}  // namespace

void select_edge_checks(const ReplicaSpec& spec, ScreenerSettings& settings) {
  if (settings.unchecked_locations.empty()) return;
  BuildImages images(spec);
  ExecutionFilter filter;
  std::set<std::string> modules;
  for (const std::string& text : settings.unchecked_locations) {
    const CodeAddress location = parse_code_address(text);
    const ModuleImage* const image = images.find_module(location.module);
    if (image == nullptr || !images.list_aliases(location.module).empty()) return;
    const std::vector<FrameTable::FunctionRange> ranges = list_undescribed_ranges(*image);
    if (std::ranges::none_of(ranges, [&](const FrameTable::FunctionRange& range) {
          return range.first <= location.offset && location.offset < range.second;
        }))
      return;
    if (!modules.insert(location.module).second) continue;
    // Other functions may use the same overwritten pointer, or call the same writer.
    for (const auto& [begin, end] : ranges) {
      filter.checks.push_back(
          {CheckKind::Transfer, {location.module, begin}, hash_function_code(*image, begin)});
    }
  }
  if (filter.checks.size() <= kMaxExecutionCheckCount) settings.edge_filter = std::move(filter);
}

}  // namespace tocsin
