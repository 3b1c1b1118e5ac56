#pragma once

#include <map>
#include <set>
#include <vector>

#include "call_policy/exec_call.h"

namespace tocsin {

// Collects CallProfile::earlier_signatures: the programs that a service ran before its first
// critical-call filter, in calls that a replay may be unable to repeat. No I/O; not thread-safe.
// It holds at most kMaxEarlierSignatureCount signatures of each kind.
class CallHistory {
 public:
  // A call of programs that a replay has shown to be harmless. Its arguments may come from live
  // data.
  void add_designed_call(ByteView signature, ByteView flat_call);
  // A call that no session has explained, such as that of a periodic job.
  void add_unexplained_call(ByteView signature);
  // From then on the calls may be those of refused exploits.
  void stop_recording() { is_recording_ = false; }

  // Those that were unexplained, or had more distinct arguments than a list of constants would.
  [[nodiscard]] std::vector<std::uint64_t> list_signatures() const {
    return {signature_hashes_.begin(), signature_hashes_.end()};
  }

 private:
  void add_signature(std::uint64_t signature_hash);

  std::set<std::uint64_t> signature_hashes_;
  std::map<std::uint64_t, std::set<std::size_t>> call_hashes_;  // By the signature's hash.
  bool is_recording_ = true;
};

}  // namespace tocsin
