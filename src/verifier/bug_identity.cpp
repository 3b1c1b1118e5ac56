#include "verifier/bug_identity.h"

#include <fmt/core.h>

#include <algorithm>

#include "alert/alert.h"
#include "filter/filter.h"
#include "verifier/candidate_violation.h"
#include "verifier/replay_backend.h"

namespace tocsin {
namespace {

// A loop has several stores, of which the length selects one.
std::string describe_writer(const CallFrames& call_stack, std::size_t frame_index) {
  const CallFrame& frame = call_stack.at(frame_index);
  return to_string(frame_index == 0 ? CodeAddress{frame.address.module, frame.function_begin}
                                    : frame.address);
}

bool is_in_system_library(const CallFrame& frame) {
  return frame.is_runtime_library || frame.address.module.find(".so.") != std::string::npos;
}

std::string describe_overflow(const SlotWrite& write) {
  const CallFrames& call_stack = write.call_stack;
  if (write.slot.kind != SlotKind::HeapBoundary) {
    return describe_writer(call_stack, write.slot.owner_frame_index).append(kStackOverflowSuffix);
  }
  if (call_stack.empty()) return to_string(CodeAddress()).append(kHeapOverflowSuffix);
  auto writer = std::ranges::find_if_not(call_stack, is_in_system_library);
  if (writer == call_stack.end())
    writer = std::ranges::find_if_not(call_stack, &CallFrame::is_runtime_library);
  return describe_writer(call_stack, writer == call_stack.end() ? 0 : writer - call_stack.begin())
      .append(kHeapOverflowSuffix);
}

// The check of a critical call also requires the function that called the helper. The code location
// of a static executable has that caller already.
std::string describe_critical_call(const std::string& code_location, const CallFrames& frames,
                                   ReplayBackend& backend) {
  const auto helper = std::ranges::find(frames, false, &CallFrame::is_runtime_library);
  if (helper == frames.begin() || frames.end() - helper < 2 || helper[1].is_runtime_library ||
      helper[1].function_begin == 0 || backend.is_only_caller(helper[1], *helper))
    return code_location;
  const CodeAddress caller{helper[1].address.module, helper[1].function_begin};
  return caller.module == helper->address.module
             ? fmt::format("{},{:#x}", code_location, caller.offset)
             : fmt::format("{},{}", code_location, to_string(caller));
}

}  // namespace

BugIdentity identify_bug(const Bug& use, const Violation& violation,
                         const std::optional<ObservedWrite>& write, const KnownBugs& known_bugs,
                         ReplayBackend& backend) {
  std::vector<std::string> names;  // The first is the identity of a new bug.
  const bool is_own_branch =
      violation.branch_kind != BranchKind::Return && violation.branch.is_known();
  if (is_own_branch) names.push_back(to_string(violation.branch));
  if (use.type == ViolationType::FunctionArgument)
    names.push_back(describe_critical_call(use.code_location, violation.call_stack, backend));
  if (write) {
    names.push_back(describe_overflow(write->write));
    for (const CodeAddress& address : write->owner_returns) names.push_back(to_string(address));
  }
  if (names.empty() || use.code_location != kUnknownCodeLocation)
    names.push_back(use.code_location);
  for (std::string& name : names) name = backend.normalize_code_location(name);
  const auto known_name = std::ranges::find_if(
      names, [&](const std::string& name) { return known_bugs.contains({.code_location = name}); });
  BugIdentity identity{known_name == names.end()
                           ? Bug{use.type, names.front()}
                           : *known_bugs.find({.code_location = *known_name})};
  for (const std::string& name : names) {
    if (name != identity.bug.code_location)
      add_alias_id(identity.alias_ids, compute_bug_id(use.type, name));
  }
  return identity;
}

}  // namespace tocsin
