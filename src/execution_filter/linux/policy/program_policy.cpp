#include "execution_filter/linux/policy/program_policy.h"

#include <set>

#include "execution_filter/linux/code/string_literals.h"

namespace tocsin {

bool has_client_chosen_program(const ObservedExec& call, std::span<const CodeAddress> callers,
                               BuildImages& images,
                               const std::vector<std::string>& allowed_programs) {
  ServiceConstants constants{
      .list_literals = [&] { return list_string_literals(images, callers); }};
  std::set<const ModuleImage*> modules;
  for (const CodeAddress& caller : callers) modules.insert(images.find_module(caller.module));
  modules.erase(nullptr);
  for (const ModuleImage* const image : modules) {
    for (const auto& [offset, content] : image->list_constant_sections()) {
      constants.sections.push_back({content, [image, offset = offset](std::size_t index) {
                                      return image->is_address_taken(offset + index);
                                    }});
    }
  }
  CallPolicy policy{allowed_programs};
  for (const Bytes& text : images.get_configuration_texts()) {
    constants.sections.push_back({text});
    if (text.starts_with("PATH=")) policy.search_path = text.substr(5);
  }
  return has_foreign_program(call, constants, policy);
}

}  // namespace tocsin
