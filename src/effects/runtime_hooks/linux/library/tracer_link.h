#pragma once

#include <atomic>
#include <optional>

#include "effects/runtime_hooks/hook_message.h"

namespace tocsin::hooks {

struct Policy {
  Fields fields;  // The reply to GetPolicy.

  [[nodiscard]] bool is_empty() const { return fields.empty(); }
  [[nodiscard]] bool checks_site(std::string_view site) const;
  // Returns the token and the parameters, or nothing.
  [[nodiscard]] Fields get_canary() const;
};

// The library's end of hook_message.h, for one type. Thread-safe, and it holds no lock, so a fork
// cannot leave one locked.
class TracerLink {
 public:
  explicit constexpr TracerLink(HookType type) : type_(type) {}

  [[nodiscard]] static TracerLink& get_instance(HookType type);

  // A live link ends for good at the first request without a reply, unless this is called again.
  void open_link(bool is_replica) { state_ = is_replica ? State::Replica : State::Live; }
  [[nodiscard]] bool is_replica() const { return state_ == State::Replica; }

  [[nodiscard]] Policy get_policy();
  // Returns true if the operation must fail.
  [[nodiscard]] bool report_violation(const std::string& site, const std::string& detail,
                                      const Fields& subjects);
  std::optional<Fields> send_request(RequestKind kind, const Fields& fields);

 private:
  enum class State : std::uint8_t { Closed, Live, Replica };

  HookType type_;
  std::atomic<State> state_ = State::Closed;
};

// Marks the calling thread while it runs a hook, whose own calls of the runtime are not checked.
class HookScope {
 public:
  HookScope();
  HookScope(const HookScope&) = delete;
  HookScope& operator=(const HookScope&) = delete;
  ~HookScope();

  [[nodiscard]] bool is_nested() const { return is_nested_; }

 private:
  bool is_nested_;
};

}  // namespace tocsin::hooks
