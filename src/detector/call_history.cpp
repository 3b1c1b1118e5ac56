#include "detector/call_history.h"

#include "call_policy/exec_allowlist.h"

namespace tocsin {

void CallHistory::add_designed_call(ByteView signature, ByteView flat_call) {
  if (!is_recording_) return;
  const std::uint64_t signature_hash = hash_exec_signature(signature);
  if (signature_hashes_.contains(signature_hash)) return;
  if (call_hashes_.size() == kMaxEarlierSignatureCount) call_hashes_.clear();
  std::set<std::size_t>& hashes = call_hashes_[signature_hash];
  hashes.insert(std::hash<ByteView>()(flat_call));
  if (hashes.size() <= ExecAllowlist::kMaxExactCallCount) return;
  call_hashes_.erase(signature_hash);
  add_signature(signature_hash);
}

void CallHistory::add_unexplained_call(ByteView signature) {
  if (is_recording_) add_signature(hash_exec_signature(signature));
}

void CallHistory::add_signature(std::uint64_t signature_hash) {
  if (signature_hashes_.size() < kMaxEarlierSignatureCount)
    signature_hashes_.insert(signature_hash);
}

}  // namespace tocsin
