// tocsin-observer ARGUMENT...                Started by the loader; see spawn_observer.
// tocsin-observer --record-spec ARGUMENT...  Started by the observer; see SpecRecorder.

#include <cstdio>

#include "observer/linux/observer.h"
#include "observer/linux/spec_recorder.h"
#include "platform/file_descriptor.h"
#include "resources/system_resources.h"

namespace tocsin {
namespace {

Result<> run_main(const std::vector<std::string>& arguments) {
  ignore_write_signals();
  raise_descriptor_limit();
  if (!arguments.empty() && arguments[0] == kRecorderOption)
    return run_spec_recorder(std::span(arguments).subspan(1));
  TOCSIN_ASSIGN_OR_RETURN(options, parse_observer_arguments(arguments));
  request_short_time_slice();
  return run_observer(options, FileDescriptor(kChannelDescriptor));
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  const tocsin::Result<> result = tocsin::run_main({arguments + 1, arguments + argument_count});
  if (!result) std::fputs(("tocsin-observer: " + result.error().message + "\n").c_str(), stderr);
  return result ? 0 : 1;
}
