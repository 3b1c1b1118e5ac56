#include "conversion/linux/systemctl.h"

#include <fmt/format.h>

#include "common/text.h"
#include "platform/child_process.h"
#include "platform/linux/io/open_file.h"

namespace tocsin {

Result<std::string> run_systemctl(std::vector<std::string> arguments, const UnitNames& unit_names) {
  arguments.insert(arguments.begin(), "systemctl");
  arguments.emplace_back("--");
  arguments.insert(arguments.end(), unit_names.begin(), unit_names.end());
  TOCSIN_ASSIGN_OR_RETURN(output, create_memory_file(""));
  TOCSIN_ASSIGN_OR_RETURN(errors, create_memory_file(""));
  TOCSIN_ASSIGN_OR_RETURN(process,
                          ChildProcess::spawn({arguments, {{1, output.get()}, {2, errors.get()}}}));
  if (process.wait_for_exit() == 0) return read_open_file(output.get());
  return make_error("`{}` failed: {}", fmt::join(arguments, " "),
                    fmt::join(split_words(read_open_file(errors.get()).value_or(""), "\n"), " "));
}

Result<std::vector<std::string>> list_property_values(const std::string& unit_name,
                                                      const std::string& properties) {
  std::vector<std::string> values;
  // One call would print them in systemd's order.
  for (const std::string& property : split_words(properties, ",")) {
    TOCSIN_ASSIGN_OR_RETURN(output, run_systemctl({"show", "-P", property}, {unit_name}));
    for (std::string& value : split_words(output, " \n")) {
      // A list's entry with an escape sequence is quoted, and its backslashes are doubled.
      std::erase(value, '"');
      for (std::size_t offset = 0; (offset = value.find("\\\\", offset)) != std::string::npos;)
        value.erase(offset++, 1);
      values.push_back(std::move(value));
    }
  }
  return values;
}

Result<UnitNames> list_affected_units(const UnitNames& unit_names) {
  UnitNames active_names;
  std::vector<std::string> pending_names(unit_names.begin(), unit_names.end());
  while (!pending_names.empty()) {
    const std::string name = std::move(pending_names.back());
    pending_names.pop_back();
    if (active_names.contains(name) || name.starts_with("tocsin-stop-record@")) continue;
    TOCSIN_ASSIGN_OR_RETURN(state, run_systemctl({"show", "-P", "ActiveState"}, {name}));
    if (state == "inactive\n" || state == "failed\n") continue;
    active_names.insert(name);
    TOCSIN_ASSIGN_OR_RETURN(
        dependents,
        list_property_values(name, "RequiredBy,RequisiteOf,BoundBy,ConsistsOf,PropagatesStopTo"));
    pending_names.insert(pending_names.end(), dependents.begin(), dependents.end());
  }
  return active_names;
}

}  // namespace tocsin
