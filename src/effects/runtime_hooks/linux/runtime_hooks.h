#pragma once

#include "effects/linux/effect_hooks.h"

// The EffectHooks of a class whose effects happen inside a language runtime. The hook library
// observes them there: replicas preload it, and a live process loads it once it has a filter.
namespace tocsin {

// Whether the live service may cause an effect that its hooks have reported.
using EffectAllowance = std::function<bool(const Effect&, const EffectProfile&, int task_id)>;

struct RuntimeDescription {
  ViolationType type = ViolationType::ClassLoading;
  // The names of the runtime's programs and libraries. A version may follow.
  std::vector<std::string_view> module_names;
  std::function<EffectAllowance(const ReplicaSpec& build)> make_allowance{};  // May be empty.
  void (*add_replica_files)(ReplicaSpec&) = nullptr;

  [[nodiscard]] bool is_runtime_module(std::string_view path) const;
};

class RuntimeHooks final : public EffectHooks {
 public:
  explicit RuntimeHooks(RuntimeDescription runtime) : runtime_(std::move(runtime)) {}

  [[nodiscard]] ViolationType get_type() const override { return runtime_.type; }
  void prepare_replicas(ReplicaSpec& spec) const override;
  [[nodiscard]] std::unique_ptr<EffectProbe> make_probe(const ReplicaSpec& spec,
                                                        const Canary* canary) const override;
  [[nodiscard]] std::unique_ptr<LiveCheck> make_check(LiveCheck::Handlers handlers) const override;

 private:
  RuntimeDescription runtime_;
};

}  // namespace tocsin
