#include "effects/runtime_hooks/linux/library/tracer_link.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <memory>
#include <utility>

namespace tocsin::hooks {
namespace {

constinit TracerLink class_loading_link(HookType::ClassLoading);
constinit TracerLink script_injection_link(HookType::ScriptInjection);
thread_local bool is_in_hook = false;

void stop_for_tracer(bool is_replica, HookMessage& message) {
  if (is_replica) {
    syscall(SYS_writev, STDERR_FILENO, &message, 0, kHookMagic, &message);
    return;
  }
  sigset_t mask;
  sigset_t previous_mask;
  sigfillset(&mask);
  sigdelset(&mask, SIGURG);
  pthread_sigmask(SIG_SETMASK, &mask, &previous_mask);
  syscall(SYS_tgkill, getpid(), gettid(), SIGURG, kHookMagic, &message);
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

}  // namespace

bool Policy::checks_site(std::string_view site) const {
  return !is_empty() && (fields.front() == kEverySite || std::ranges::count(fields, site) > 0);
}

Fields Policy::get_canary() const {
  if (is_empty() || fields.front() != kEverySite) return {};
  return {fields.begin() + 1, fields.end()};
}

TracerLink& TracerLink::get_instance(HookType type) {
  return type == HookType::ClassLoading ? class_loading_link : script_injection_link;
}

Policy TracerLink::get_policy() {
  using Clock = std::chrono::steady_clock;
  struct CachedPolicy {
    Policy policy;
    Clock::time_point expiry_time;
  };
  if (state_ == State::Closed) return {};
  thread_local std::array<CachedPolicy, 2> cache;
  CachedPolicy& entry = cache[type_ == HookType::ClassLoading ? 0 : 1];
  if (const auto current_time = Clock::now(); is_replica() || current_time >= entry.expiry_time) {
    entry = {{send_request(RequestKind::GetPolicy, {}).value_or(Fields())},
             current_time + std::chrono::milliseconds(kPolicyLifetimeMs)};
  }
  return entry.policy;
}

bool TracerLink::report_violation(const std::string& site, const std::string& detail,
                                  const Fields& subjects) {
  Fields fields = {site, detail};
  fields.insert(fields.end(), subjects.begin(), subjects.end());
  return !send_request(RequestKind::ReportViolation, fields).value_or(Fields()).empty();
}

std::optional<Fields> TracerLink::send_request(RequestKind kind, const Fields& fields) {
  const std::string request = encode_fields(fields, kMaxRequestBytes);
  const auto reply = std::make_unique_for_overwrite<std::array<char, kMaxReplyBytes>>();
  HookMessage message{type_, kind, reinterpret_cast<std::uint64_t>(request.data()), request.size(),
                      reinterpret_cast<std::uint64_t>(reply->data())};
  stop_for_tracer(is_replica(), message);
  if (message.reply_bytes <= kMaxReplyBytes)
    return decode_fields({reply->data(), message.reply_bytes});
  if (!is_replica()) state_ = State::Closed;
  return std::nullopt;
}

HookScope::HookScope() : is_nested_(std::exchange(is_in_hook, true)) {}
HookScope::~HookScope() { is_in_hook = is_nested_; }

}  // namespace tocsin::hooks
