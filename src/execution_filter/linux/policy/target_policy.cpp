#include "execution_filter/linux/policy/target_policy.h"

#include <algorithm>

#include "execution_filter/linux/code/function_code.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxCallBytes = 8;
// Code generators align functions to at least this, and most of what a client can plant in
// generated code lies elsewhere.
constexpr std::uint64_t kEntryAlignment = 8;
constexpr ByteView kSignalReturnPrefix = "\x48\xc7\xc0\x0f";  // mov rax, SYS_rt_sigreturn
constexpr ByteView kContextReturnPrefix = "\x48\x89\xdc";     // mov rsp, rbx

// Memory outside every file, except stacks and the heap, which some builds leave executable. A
// thread's stack lies directly above its guard page.
bool is_generated_code(const ModuleMap& modules, const MemoryMapping& mapping) {
  if (mapping.path == "[stack]" || mapping.path == "[heap]") return false;
  const MemoryMapping* const below = modules.find_mapping(mapping.start - 1);
  const bool are_stacks_executable =
      std::ranges::any_of(modules.get_mappings(), [](const MemoryMapping& candidate) {
        return candidate.path == "[stack]" && candidate.is_executable;
      });
  return !are_stacks_executable || !mapping.is_writable || below == nullptr ||
         !below->is_inaccessible;
}

bool has_unaligned_code_generator(const ModuleMap& modules) {
  return std::ranges::any_of(modules.get_mappings(), [](const MemoryMapping& mapping) {
    return mapping.path.find("luajit") != std::string::npos;
  });
}

// The name of an import is in .dynstr, and an argument of dlsym among the constants.
bool is_symbol_named(const ModuleImage& image, std::string_view name) {
  const ElfFile& file = image.get_frame_table().get_file();
  const Bytes terminated_name = Bytes(name) + '\0';
  return std::ranges::any_of(std::array{".dynstr", ".rodata"}, [&](const char* section_name) {
    return file.get_section_content(section_name).find(terminated_name) != ByteView::npos;
  });
}

bool is_export_used(const ModuleMap& modules, BuildImages& images, const ModuleImage& exporter,
                    std::string_view name) {
  return std::ranges::any_of(modules.get_mappings(), [&](const MemoryMapping& mapping) {
    if (!mapping.is_executable || !mapping.path.starts_with('/')) return false;
    const ModuleImage* const image = images.find_module(get_module_name(mapping));
    return image == nullptr || (image != &exporter && is_symbol_named(*image, name));
  });
}

// It reads the file, because the call may be patched.
bool follows_call(const ModuleImage& image, std::uint64_t offset) {
  const ByteView code = image.get_code(offset - kMaxCallBytes, kMaxCallBytes);
  for (std::size_t index = 0; index < code.size(); ++index) {
    const auto call = decode_instruction(code.substr(index), index);
    if (call && call->flow == ControlFlow::Call && call->get_end() == kMaxCallBytes) return true;
  }
  return false;
}

// Whether the last instruction before `location` is a call that can lead to `function`.
bool follows_call_of(BuildImages& images, const CodeAddress& location,
                     const CodeAddress& function) {
  const ModuleImage& image = *images.find_module(location.module);
  const CodeFragment caller = decode_fragment(image, location.offset - 1).value_or(CodeFragment());
  if (caller.empty() || caller.back().flow != ControlFlow::Call) return false;
  const Instruction& call = caller.back();
  if (const std::string_view name = find_imported_callee(image, call); !name.empty())
    return images.find_module(function.module)->find_export(name) == function.offset;
  if (!call.direct_target || CodeAddress{location.module, *call.direct_target} == function)
    return true;
  const auto is_tail_call = [&](const Instruction& jump) {
    return jump.flow == ControlFlow::Jump && is_frameless(image.find_frame_rule(jump.offset));
  };
  return std::ranges::any_of(decode_fragment(image, *call.direct_target).value_or(CodeFragment()),
                             is_tail_call);
}

bool is_in_function(const ModuleImage& image, std::uint64_t function_offset, std::uint64_t offset) {
  const auto fragments = decode_function(image, function_offset);
  return fragments && std::ranges::any_of(*fragments, [&](const CodeFragment& fragment) {
           return std::ranges::binary_search(fragment, offset, {}, &Instruction::offset);
         });
}

}  // namespace

bool is_valid_branch_target(int task_id, const ModuleMap& modules, BuildImages& images,
                            const std::string& module, const runtime::Hook& branch,
                            std::uint64_t target) {
  const MemoryMapping* const mapping = modules.find_mapping(target);
  if (mapping == nullptr || !mapping->is_executable) return false;
  const CodeAddress location = modules.to_code_address(target);
  const ModuleImage* const image = images.find_module(location.module);
  if (image == nullptr) {
    const bool may_be_unaligned = !branch.is_proven_branch ||
                                  (branch.steps & runtime::kVerifyCode) != 0 ||
                                  location.is_known() || has_unaligned_code_generator(modules);
    return is_generated_code(modules, *mapping) &&
           (may_be_unaligned || target % kEntryAlignment == 0);
  }
  if (!image->is_loaded_at(task_id, target - location.offset)) return true;
  if (branch.is_jump && location.module == module) {
    // A jump table can also lead to a part of the function that nothing else jumps to.
    const runtime::FrameRule rule = image->find_frame_rule(location.offset);
    const bool is_fragment_start =
        image->get_frame_table().find_function(location.offset).first == location.offset &&
        !is_frameless(rule);
    if (is_fragment_start || is_in_function(*image, branch.offset, location.offset)) return true;
  }
  return std::ranges::any_of(image->list_export_names(location.offset),
                             [&](std::string_view name) {
                               return location.module != kLibcModule ||
                                      is_export_used(modules, images, *image, name);
                             }) ||
         image->is_address_taken(location.offset);
}

bool is_valid_return_address(int task_id, const ModuleMap& modules, BuildImages& images,
                             const CodeAddress& function, std::uint64_t address) {
  if (address == 0) return true;  // The outermost frame of a coroutine.
  const MemoryMapping* const mapping = modules.find_mapping(address);
  if (mapping == nullptr || !mapping->is_executable) return false;
  const CodeAddress location = modules.to_code_address(address);
  if (!location.is_known()) return is_generated_code(modules, *mapping);
  const ModuleImage* const image = images.find_module(location.module);
  if (image == nullptr || !image->is_loaded_at(task_id, address - location.offset)) return true;
  const ByteView code = image->get_code(location.offset, kSignalReturnPrefix.size());
  if (code.starts_with(kSignalReturnPrefix) || code.starts_with(kContextReturnPrefix)) return true;
  // A function may directly follow any call that never returns, such as one of abort.
  if (image->get_frame_table().find_function(location.offset).first == location.offset)
    return follows_call_of(images, location, function);
  return follows_call(*image, location.offset);
}

}  // namespace tocsin
