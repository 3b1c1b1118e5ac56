#include "platform/replace_process.h"

#include <unistd.h>

#include "platform/child_process.h"

namespace tocsin {

Result<> replace_process(const std::vector<std::string>& arguments) {
  const std::vector<char*> pointers = make_c_string_array(arguments);
  execv(pointers.front(), pointers.data());
  return make_system_error("cannot execute {}", arguments.front());
}

}  // namespace tocsin
