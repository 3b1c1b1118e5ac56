#include "discovery/linux/service_names.h"

#include <algorithm>

#include "alert/alert.h"

namespace tocsin {
namespace {

std::string make_valid_name(std::string text, const std::string& suffix = "") {
  const auto is_invalid = [](char byte) { return !validate_service_name(std::string{'a', byte}); };
  std::ranges::replace_if(text, is_invalid, '_');
  if (text.empty() || text.starts_with('.')) text.insert(0, "_");
  return text.substr(0, kMaxServiceNameBytes - suffix.size()) + suffix;
}

}  // namespace

std::string choose_service_name(const std::string& unit_name, const std::string& program_name,
                                const std::set<std::string>& used_names) {
  std::string stem = unit_name.substr(0, unit_name.rfind('.'));
  if ((unit_name.empty() || unit_name.ends_with(".scope")) && !program_name.empty())
    stem = program_name;
  constexpr std::string_view kContainerTemplate = "systemd-nspawn@";
  if (stem.starts_with(kContainerTemplate)) stem.erase(0, kContainerTemplate.size());
  std::string name = make_valid_name(stem.substr(0, stem.find('@')));
  std::ranges::replace(stem, '@', '-');
  if (used_names.contains(name)) name = make_valid_name(stem);
  for (int number = 2; used_names.contains(name); ++number)
    name = make_valid_name(stem, fmt::format("-{}", number));
  return name;
}

}  // namespace tocsin
