// Separate from alert.cpp, so that a program can decode alerts without linking OpenSSL.
#include "alert/alert.h"
#include "common/violation.h"

namespace tocsin {

AlertId compute_alert_id(ByteView encoded_alert) { return {compute_sha256(encoded_alert).bytes}; }

BugId compute_bug_id(ViolationType type, std::string_view site) {
  if (site.ends_with(kStackOverflowSuffix) || site.ends_with(kHeapOverflowSuffix))
    type = ViolationType::BufferOverflow;
  return {compute_sha256(fmt::format("{} {}", to_string(type), site)).bytes};
}

}  // namespace tocsin
