#include "platform/linux/process/vdso.h"

#include <dlfcn.h>
#include <sys/auxv.h>

namespace tocsin {
namespace {

std::map<std::uint64_t, VdsoFunction> list_vdso_functions() {
  std::map<std::uint64_t, VdsoFunction> functions;
  void* const library = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return functions;
  for (const auto& [name, function] :
       {std::pair{"__vdso_clock_gettime", VdsoFunction::ClockGetTime},
        std::pair{"__vdso_gettimeofday", VdsoFunction::GetTimeOfDay},
        std::pair{"__vdso_time", VdsoFunction::Time}}) {
    const auto address = reinterpret_cast<std::uint64_t>(dlsym(library, name));
    if (address != 0) functions[address - getauxval(AT_SYSINFO_EHDR)] = function;
  }
  return functions;
}

}  // namespace

const std::map<std::uint64_t, VdsoFunction>& get_vdso_functions() {
  static const auto functions = list_vdso_functions();
  return functions;
}

std::optional<VdsoFunction> find_vdso_function(std::uint64_t offset) {
  const auto& functions = get_vdso_functions();
  const auto entry = functions.find(offset);
  return entry == functions.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<timespec> read_clock(int clock_id) {
  timespec time{};
  return clock_gettime(clock_id, &time) == 0 ? std::optional(time) : std::nullopt;
}

}  // namespace tocsin
