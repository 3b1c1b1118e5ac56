// tocsin-convert prepare|cancel|apply: the steps of conversion.h, for the package's scripts.

#include <sys/stat.h>

#include <cstdio>
#include <string_view>

#include "conversion/linux/conversion.h"

namespace tocsin {
namespace {

Result<> run_step(std::string_view name) {
  if (name == "prepare") return prepare_conversion();
  if (name == "cancel") return cancel_conversion();
  if (name == "apply") return apply_conversion();
  return make_error("usage: tocsin-convert prepare|cancel|apply");
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) try {
  umask(022);
  const tocsin::Result<> result = tocsin::run_step(argument_count == 2 ? arguments[1] : "");
  if (!result) fmt::print(stderr, "tocsin-convert: {}\n", result.error().message);
  return result ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "tocsin-convert: %s\n", error.what());
  return 1;
}
