#include "execution_filter/linux/patching/function_plan.h"

#include <algorithm>
#include <set>

#include "execution_filter/linux/code/library_copies.h"
#include "execution_filter/linux/code/pointer_flow.h"
#include "execution_filter/linux/patching/patch_windows.h"

namespace tocsin {
namespace {

using runtime::Step;
using Position = CodeFragment::const_iterator;

constexpr int kMaxLoadDistance = 8;

// Whether the load indexes a read-only table, such as a code generator's instruction templates.
bool loads_constant(const ModuleImage& image, const CodeFragment& fragment, Position load) {
  const std::uint64_t link_address = image.get_frame_table().get_link_address();
  const GElf_Shdr constants =
      image.get_frame_table().get_file().find_section(".rodata").value_or(GElf_Shdr{});
  const auto is_constant = [&](std::uint64_t address) {
    return address - constants.sh_addr < constants.sh_size;
  };
  const auto holds_table = [&](runtime::Register source) {
    const Instruction* const assignment =
        find_last_assignment(fragment, load - fragment.begin(), source);
    return assignment != nullptr && !assignment->load && assignment->relative_reference &&
           is_constant(link_address + *assignment->relative_reference);
  };
  return (link_address != 0 && is_constant(load->load->displacement)) ||
         holds_table(load->load->base) || holds_table(load->load->index);
}

// Whether the store copies or converts a value from memory, as opposed to emitting a constant.
bool is_data_store(const ModuleImage& image, const CodeFragment& fragment, Position store) {
  if (store->reads_memory) return !loads_constant(image, fragment, store);
  auto position = store;
  for (int distance = 0; distance < kMaxLoadDistance && position != fragment.begin(); ++distance) {
    if (!(--position)->falls_through() || store->stored_register == 0) break;
    if (position->written_register != store->stored_register) continue;
    if (position->reads_memory) return !loads_constant(image, fragment, position);
    if (position->immediate.size() >= 4 || position->relative_reference) break;
  }
  return false;
}

class HookSelector {
 public:
  HookSelector(const ModuleImage& image, const std::vector<CodeFragment>& fragments,
               const PlanOptions& options, FunctionPlan& plan)
      : image_(image), fragments_(fragments), options_(options), plan_(plan) {}

  Result<> add_check(const BugCheck& bug_check) {
    current_ = &bug_check;
    const ExecutionCheck& check = bug_check.check;
    if (!has_frame_information(image_, check.location.offset)) return add_edge_reports();
    if (check.kind == CheckKind::Frame) TOCSIN_RETURN_IF_ERROR(add_frame_entry());
    // This check may hook no write itself. The next overflow would then continue the skipped one.
    if (options_.mode == EnforcementMode::Screening && bug_check.is_outermost_writer)
      add_step(fragments_.front().front(), runtime::kEndSkipping);
    bool is_location_found = false;
    for (const CodeFragment& fragment : fragments_) {
      for (auto position = fragment.begin(); position != fragment.end(); ++position) {
        is_location_found |= position->offset == check.location.offset;
        TOCSIN_RETURN_IF_ERROR(select_hooks(fragment, position));
      }
    }
    if (!is_location_found) return make_error("no instruction starts there");
    return {};
  }

 private:
  Result<> add_edge_reports() {
    if (current_->check.kind != CheckKind::Transfer || options_.mode != EnforcementMode::Screening)
      return make_error("the code has no call frame information");
    for (const Instruction& instruction : fragments_.front()) {
      if (instruction.flow == ControlFlow::Return) {
        add_step(instruction, runtime::kReportEdge).target = {.base = runtime::kRsp,
                                                              .is_indirect = true};
      } else if (instruction.indirect_target) {
        add_step(instruction, runtime::kReportEdge).target = *instruction.indirect_target;
      } else if (!instruction.direct_target && instruction.flow != ControlFlow::Next &&
                 instruction.flow != ControlFlow::Trap) {
        return make_error("the branch at offset={:#x} has an unsupported operand",
                          instruction.offset);
      }
    }
    return {};
  }

  Result<> select_hooks(const CodeFragment& fragment, Position position) {
    switch (current_->check.kind) {
      case CheckKind::Frame:
        add_stack_backup(fragment, position);
        return add_frame_exit(*position);
      case CheckKind::Transfer:
      case CheckKind::CodeEntry:
        return add_branch(*position);
      case CheckKind::CodeData:
      case CheckKind::CodeOverwrite:
        add_code_write(fragment, position);
        return {};
      default:
        add_limited_write(fragment, position);
        return {};
    }
  }

  runtime::Hook& add_step(const Instruction& instruction, Step step) {
    const auto [entry, is_new] = plan_.hooks.try_emplace(instruction.offset);
    auto& [hook, bugs_by_step] = entry->second;
    if (is_new) {
      hook = {.function_id = plan_.function_id,
              .offset = instruction.offset,
              .is_jump = instruction.flow == ControlFlow::Jump,
              .can_skip_writes = options_.mode == EnforcementMode::Screening,
              .has_canary = has_canary_};
      if (frame_check_ != plan_.checks.end()) {
        hook.frame = image_.find_frame_rule(instruction.offset);
        bugs_by_step[runtime::kRecordFrame] = bugs_by_step[runtime::kVerifyFrame] =
            frame_check_->bug_id;
      }
    }
    hook.steps |= step;
    // Of several bugs in one function, a hit belongs to the one that was proven at its instruction.
    if (!bugs_by_step.contains(step) || instruction.offset == current_->check.location.offset) {
      bugs_by_step[step] = current_->bug_id;
    }
    return hook;
  }

  Result<> add_frame_entry() {
    if (!is_frameless(add_step(fragments_.front().front(), runtime::kRecordFrame).frame)) {
      return make_error("the code is not the start of a function");
    }
    return {};
  }

  Result<> add_frame_exit(const Instruction& instruction) {
    const auto is_target_inside = [&](const CodeFragment& fragment) {
      // A jump to the entry records the frame again, so it counts as an exit.
      return instruction.direct_target >= fragment.front().offset &&
             instruction.direct_target != fragments_.front().front().offset &&
             instruction.direct_target < fragment.back().get_end();
    };
    const ControlFlow flow = instruction.flow;
    if (flow == ControlFlow::Next || flow == ControlFlow::Trap) return {};
    if (flow != ControlFlow::Call && flow != ControlFlow::Return &&
        (std::ranges::any_of(fragments_, is_target_inside) ||
         !is_frameless(image_.find_frame_rule(instruction.offset)))) {
      return {};
    }
    const runtime::FrameRule& rule = add_step(instruction, runtime::kVerifyFrame).frame;
    if (rule.frame_address.base == runtime::kNoRegister ||
        (flow == ControlFlow::Return && !is_frameless(rule))) {
      return make_error("the frame at offset={:#x} has an unsupported rule", instruction.offset);
    }
    if (flow == ControlFlow::Return || (flow == ControlFlow::Jump && instruction.direct_target)) {
      add_step(instruction, runtime::kReleaseFrame);
    }
    if (has_canary_ && find_imported_callee(image_, instruction) == "__stack_chk_fail") {
      add_step(instruction, runtime::kFailFrame);
    }
    return {};
  }

  void add_stack_backup(const CodeFragment& fragment, Position position) {
    if (options_.mode == EnforcementMode::Live || position->flow != ControlFlow::Call ||
        position->offset != current_->check.location.offset || position + 1 == fragment.end()) {
      return;
    }
    const std::string_view callee = find_imported_callee(image_, *position);
    if (callee.empty() || find_library_copy(callee)) return;
    add_step(*position, runtime::kSaveStack);
    add_step(position[1], runtime::kRestoreStack);
  }

  Result<> add_branch(const Instruction& instruction) {
    // The function may call the same pointer elsewhere, as may the compiler's copies of the call.
    const bool is_proven = instruction.offset == current_->check.location.offset;
    if (!is_proven && !is_pointer_call(image_, instruction)) return {};
    if (!instruction.indirect_target) return make_error("it is not an indirect call or jump");
    const bool is_transfer = current_->check.kind == CheckKind::Transfer;
    runtime::Hook& hook =
        add_step(instruction, is_transfer ? runtime::kVerifyTarget : runtime::kVerifyCode);
    hook.target = *instruction.indirect_target;
    hook.is_proven_branch |= is_proven;
    hook.may_enter_unmarked_code |= current_->has_persistent_code;
    return {};
  }

  [[nodiscard]] std::optional<runtime::WriteRule> find_write(const Instruction& instruction) const {
    if (!instruction.store) return find_library_copy(find_imported_callee(image_, instruction));
    // A constant offset in the frame is within the compiler's own bounds.
    const runtime::Operand& destination = instruction.store->destination;
    const bool is_local =
        destination.index == runtime::kNoRegister &&
        (destination.base == runtime::kRsp ||
         (destination.base == runtime::kRbp &&
          image_.find_frame_rule(instruction.offset).frame_address.base == runtime::kRbp));
    return is_local ? std::nullopt : instruction.store;
  }

  void add_limited_write(const CodeFragment& fragment, Position position) {
    const CheckKind kind = current_->check.kind;
    const bool is_heap = kind == CheckKind::HeapCopies || kind == CheckKind::HeapStores;
    const std::optional<runtime::WriteRule> write = find_write(*position);
    // A copy is often followed by the store of a terminator.
    if (!write || (write->element_bytes > 1 && kind != CheckKind::StackStores &&
                   kind != CheckKind::HeapStores)) {
      return;
    }
    if (write->object_size != runtime::kNoRegister) {
      add_step(*position, runtime::kLimitToObjectSize).write = *write;
    }
    // In the live service the Frame check ends a stack overflow before it has an effect, at a
    // constant cost. A check in another function would rely on a frame that may have been unwound.
    const bool is_live = options_.mode == EnforcementMode::Live;
    if (is_live && !is_heap && (!write->is_call || frame_check_ == plan_.checks.end())) return;
    if (write->length == runtime::WriteLength::Input) {
      if (position->flow != ControlFlow::Call || position + 1 == fragment.end()) return;
      add_step(position[1], runtime::kVerifyInput);
    }
    add_step(*position, is_heap ? runtime::kLimitToAllocation : runtime::kLimitToFrame).write =
        *write;
    if (is_heap) add_step(fragments_.front().front(), runtime::kEnterWriter);
    if (!is_heap || !is_buffer_copy(*write) || position->offset != current_->check.location.offset)
      return;
    // A client may also choose where the proven copy starts.
    const PointerFlow flow(image_, fragments_);
    if (add_base_pointer(flow.find_addition(position->offset, write->destination.base)))
      add_step(*position, runtime::kLimitToAllocation).has_base = true;
  }

  bool add_base_pointer(const std::optional<PointerAddition>& addition) {
    if (!addition) return false;
    runtime::Hook& hook = add_step(addition->instruction, runtime::kRecordBase);
    hook.addend = addition->instruction.addend;
    hook.target = *addition->instruction.summand;
    hook.is_addend_unbiased = addition->is_addend_unbiased;
    hook.is_target_unbiased = addition->is_summand_unbiased;
    return true;
  }

  void add_code_write(const CodeFragment& fragment, Position position) {
    const std::optional<runtime::WriteRule> write = find_write(*position);
    if (!write || write->length == runtime::WriteLength::Input) return;
    const bool is_data = position->offset == current_->check.location.offset ||
                         (!write->is_call && is_data_store(image_, fragment, position));
    add_step(*position, is_data ? runtime::kMarkData : runtime::kMarkEmitted).write = *write;
    if (is_data && current_->check.kind == CheckKind::CodeOverwrite) {
      add_step(*position, runtime::kProtectCode);
    }
  }

  const ModuleImage& image_;
  const std::vector<CodeFragment>& fragments_;
  const PlanOptions& options_;
  FunctionPlan& plan_;
  const BugCheck* current_ = nullptr;
  const bool has_canary_ = std::ranges::any_of(fragments_.front(), &Instruction::reads_canary);
  const std::vector<BugCheck>::iterator frame_check_ = std::ranges::find_if(
      plan_.checks, [](const BugCheck& entry) { return entry.check.kind == CheckKind::Frame; });
};

}  // namespace

std::optional<PlanFailure> plan_function(const ModuleImage& image, const PlanOptions& options,
                                         FunctionPlan& plan) {
  const auto describe_failure = [](const BugCheck& failed, const Error& error) {
    return PlanFailure{failed.bug_id,
                       fmt::format("the {} check does not fit {}: {}", to_string(failed.check.kind),
                                   to_string(failed.check.location), error.message)};
  };
  const auto function = decode_function(image, plan.checks.front().check.location.offset);
  if (!function) return describe_failure(plan.checks.front(), function.error());
  const std::vector<CodeFragment>& fragments = *function;
  plan.entry_offset = fragments.front().front().offset;
  HookSelector selector(image, fragments, options, plan);
  for (const BugCheck& bug_check : plan.checks) {
    if (const Result<> added = selector.add_check(bug_check); !added) {
      return describe_failure(bug_check, added.error());
    }
  }
  std::set<std::uint64_t> hook_offsets;
  for (const auto& [offset, hook] : plan.hooks) hook_offsets.insert(hook_offsets.end(), offset);
  for (const CodeFragment& fragment : fragments) {
    auto windows = choose_patch_windows(fragments, fragment, hook_offsets, options.entry);
    const std::uint64_t begin = fragment.front().offset;
    if (windows.empty()) continue;
    const auto code =
        std::make_shared<const Bytes>(image.get_code(begin, fragment.back().get_end() - begin));
    for (PatchWindow& window : windows) {
      for (Instruction& instruction : window.instructions) {
        instruction.bytes =
            ByteView(*code).substr(instruction.offset - begin, instruction.bytes.size());
        instruction.immediate = {};
      }
    }
    plan.fragments.push_back({begin, *code, std::move(windows), code});
  }
  return {};
}

}  // namespace tocsin
