#include "execution_filter/linux/policy/program_policy.h"

#include <array>
#include <set>

#include "execution_filter/linux/code/string_literals.h"
#include "execution_filter/linux/policy/data_files.h"
#include "platform/clock.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

// They return the home directory without the variable. Each also has a form that ends with "_r".
constexpr std::array<std::string_view, 2> kUserDatabaseFunctions = {"getpwuid", "getpwnam"};

constexpr Duration kDataFileCacheLifetime = std::chrono::seconds(1);

bool imports_symbol(const ModuleImage& image, std::string_view prefix) {
  const ByteView names = image.get_frame_table().get_file().get_section_content(".dynstr");
  return names.find(prefix) != ByteView::npos;
}

}  // namespace

bool has_client_chosen_program(int task_id, const ObservedExec& call,
                               std::span<const CodeAddress> callers, const FilterPlans& plans) {
  BuildImages& images = *plans.images;
  ServiceConstants constants{
      .list_literals =
          [&](std::string_view script) { return list_string_literals(images, callers, script); },
      .may_be_uploaded =
          [&](std::string_view path) {
            return may_be_uploaded(task_id, path, plans.first_alert_unix_ms);
          },
      .working_directory = read_task_link(task_id, "cwd")};
  std::set<const ModuleImage*> modules;
  for (const CodeAddress& caller : callers) modules.insert(images.find_module(caller.module));
  modules.erase(nullptr);
  std::vector<ByteView> sections;
  for (const ModuleImage* const image : modules) {
    if (std::ranges::any_of(kUserDatabaseFunctions,
                            [&](std::string_view name) { return imports_symbol(*image, name); }))
      constants.sections.push_back({"HOME"});
    for (const auto& [offset, content] : image->list_constant_sections()) {
      sections.push_back(content);
      constants.sections.push_back({content, [image, offset = offset](std::size_t index) {
                                      return image->is_address_taken(offset + index);
                                    }});
    }
  }
  constants.read_data_files = [&] {
    DataFileCache& cache = plans.data_file_cache;
    const decltype(cache.key) key{modules, constants.working_directory,
                                  read_status_number(task_id, "Uid")};
    if (cache.key == key && get_current_time() < cache.expiry_time) return cache.texts;
    std::vector<Bytes> configuration = images.get_configuration_texts();
    std::erase_if(configuration,
                  [&](const Bytes& text) { return is_unused_variable(constants.sections, text); });
    std::ranges::copy(images.get_unlisted_paths(), std::back_inserter(configuration));
    std::vector<Bytes> texts =
        read_data_files(task_id, sections, configuration, plans.first_alert_unix_ms);
    // A replica can write its seed files, so it is their first content that counts.
    if (plans.first_alert_unix_ms == 0) {
      std::ranges::copy(images.get_seed_texts(), std::back_inserter(texts));
      cache = {key, texts, get_current_time() + kDataFileCacheLifetime};
    }
    return texts;
  };
  CallPolicy policy{plans.allowed_programs};
  for (const Bytes& text : images.get_configuration_texts()) {
    constants.sections.push_back({text});
    if (text.starts_with("PATH=")) policy.search_path = text.substr(5);
  }
  return has_foreign_program(call, constants, policy);
}

}  // namespace tocsin
