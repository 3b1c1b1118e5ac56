#include "trace/trace.h"

#include "sandbox/linux/binary/module_map.h"

namespace tocsin {

std::string describe_location(const Trace& trace, CodeLocation location) {
  return format_site(trace.module_names.at(location.module_index), location.offset);
}

}  // namespace tocsin
