#include "common/violation.h"

namespace tocsin {

std::string to_string(const CodeAddress& address) {
  return address.is_known() ? fmt::format("{}+{:#x}", address.module, address.offset) : "anonymous";
}

}  // namespace tocsin
