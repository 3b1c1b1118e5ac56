#include "trace/trace.h"

namespace tocsin {

std::string describe_location(const Trace& trace, CodeLocation location) {
  return to_string(CodeAddress{trace.module_names.at(location.module_index), location.offset});
}

}  // namespace tocsin
