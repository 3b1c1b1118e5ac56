#include "platform/oom_score.h"

#include <fcntl.h>
#include <unistd.h>

#include <tuple>

#include "platform/files.h"

namespace tocsin {
namespace {

constexpr const char* kPath = "/proc/self/oom_score_adj";
constexpr std::string_view kRaisedValue = "900";

}  // namespace

OomScore::OomScore()
    : file_(open(kPath, O_WRONLY | O_CLOEXEC)), initial_value_(read_file(kPath).value_or("0")) {}

void OomScore::set_raised(bool is_raised) {
  if (std::exchange(is_raised_, is_raised) == is_raised) return;
  const std::string_view value = is_raised ? kRaisedValue : initial_value_;
  std::ignore = write(file_.get(), value.data(), value.size());
}

}  // namespace tocsin
