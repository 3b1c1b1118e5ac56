#include "call_policy/exec_allowlist.h"

#include <algorithm>

#include "call_policy/call_policy.h"

namespace tocsin {
namespace {

constexpr std::size_t kCallOverheadBytes = 256;

std::size_t get_alphabet_index(char byte) {
  return std::min<std::size_t>(static_cast<std::uint8_t>(byte), 128);
}

Digest hash_first_command(const std::vector<std::string>& programs) {
  return compute_sha256(flatten_exec_call(programs.at(0), {programs.at(1)}));
}

}  // namespace

void ExecAllowlist::Pattern::add_sample(ByteView flat_call) {
  const ByteView sample = sample_;
  if (flat_call == sample) return;
  const std::size_t common_prefix_bytes =
      std::ranges::mismatch(sample, flat_call).in1 - sample.begin();
  const std::size_t common_suffix_bytes =
      std::mismatch(sample.rbegin(), sample.rend(), flat_call.rbegin(), flat_call.rend()).first -
      sample.rbegin();
  prefix_bytes_ = std::min(prefix_bytes_, common_prefix_bytes);
  suffix_bytes_ = std::min({suffix_bytes_, common_suffix_bytes,
                            std::min(sample.size(), flat_call.size()) - prefix_bytes_});
  // The variable part consists of whole words, or each new digit of a counter would need a review.
  while (prefix_bytes_ > 0 && is_word_character(sample[prefix_bytes_ - 1])) --prefix_bytes_;
  while (suffix_bytes_ > 0 && is_word_character(sample[sample.size() - suffix_bytes_]))
    --suffix_bytes_;
  for (const ByteView text : {sample, flat_call}) {
    for (const char byte : text.substr(prefix_bytes_, text.size() - prefix_bytes_ - suffix_bytes_))
      alphabet_.set(get_alphabet_index(byte));
  }
}

bool ExecAllowlist::Pattern::matches_call(ByteView flat_call) const {
  const ByteView sample = sample_;
  if (prefix_bytes_ + suffix_bytes_ > std::min(sample.size(), flat_call.size()))
    return flat_call == sample;
  const ByteView text =
      flat_call.substr(prefix_bytes_, flat_call.size() - prefix_bytes_ - suffix_bytes_);
  return flat_call.starts_with(sample.substr(0, prefix_bytes_)) &&
         flat_call.ends_with(sample.substr(sample.size() - suffix_bytes_)) &&
         std::ranges::all_of(text, [this](char byte) {
           return is_word_character(byte) || alphabet_.test(get_alphabet_index(byte));
         });
}

void ExecAllowlist::add_call(const ExecCall& call, CallRisk risk, ExecVerdict verdict) {
  if (total_bytes_ > kMaxTotalBytes) *this = {};
  total_bytes_ += kCallOverheadBytes;
  Entry& entry = entries_[compute_sha256(get_exec_signature(call.path, call.arguments))];
  if (const auto programs = list_program_file_names(call); programs.size() > 1) {
    std::size_t& count =
        min_program_counts_.try_emplace(hash_first_command(programs), SIZE_MAX).first->second;
    count = std::min(count, programs.size());
  }
  Bytes flat_call = flatten_exec_call(call.path, call.arguments);
  if (risk == CallRisk::Low) {
    entry.has_low_risk_call = true;
  } else if (verdict == ExecVerdict::AllowCall && entry.exact_calls.size() < kMaxExactCallCount) {
    entry.exact_calls.insert(compute_sha256(flat_call));
  } else if (entry.pattern) {
    entry.pattern->add_sample(flat_call);
  } else {
    total_bytes_ += flat_call.size();
    entry.pattern.emplace(std::move(flat_call));
  }
}

bool ExecAllowlist::extends_cleared_call(const ExecCall& call) const {
  const std::vector<std::string> programs = list_program_file_names(call);
  if (programs.size() < 3) return false;
  const auto count = min_program_counts_.find(hash_first_command(programs));
  if (count == min_program_counts_.end() || programs.size() <= count->second) return false;
  const auto entry = entries_.find(compute_sha256(get_exec_signature(call.path, call.arguments)));
  return entry == entries_.end() || !entry->second.has_low_risk_call;
}

bool ExecAllowlist::has_call(const ExecCall& call, CallRisk risk) const {
  const auto found = entries_.find(compute_sha256(get_exec_signature(call.path, call.arguments)));
  if (found == entries_.end()) return false;
  const Entry& entry = found->second;
  if (risk == CallRisk::Low && entry.has_low_risk_call) return true;
  const Bytes flat_call = flatten_exec_call(call.path, call.arguments);
  return entry.exact_calls.contains(compute_sha256(flat_call)) ||
         (entry.pattern && entry.pattern->matches_call(flat_call));
}

}  // namespace tocsin
