#include "effects/linux/effect_hooks.h"

#include "effects/class_loading/linux/class_loading_hooks.h"
#include "effects/file_write/linux/file_write_hooks.h"
#include "effects/library_load/linux/library_load_hooks.h"
#include "effects/linux/assumed_directories.h"
#include "effects/script_injection/linux/script_injection_hooks.h"

namespace tocsin {

std::span<const EffectHooks* const> list_effect_hooks() {
  static const std::vector<const EffectHooks*> hooks = {
      &get_file_write_hooks(),
      &get_library_load_hooks(),
      &get_class_loading_hooks(),
      &get_script_injection_hooks(),
  };
  return hooks;
}

void prepare_effect_replicas(ReplicaSpec& spec) {
  for (const EffectHooks* const hooks : list_effect_hooks()) hooks->prepare_replicas(spec);
}

std::vector<std::shared_ptr<EffectProbe>> make_effect_probes(const ReplicaSpec& spec,
                                                             const ReplayScript& script,
                                                             const std::optional<Canary>& canary) {
  std::vector<std::shared_ptr<EffectProbe>> probes;
  for (const EffectHooks* const hooks : list_effect_hooks()) {
    const bool has_canary = canary && canary->type == hooks->get_type();
    if (auto probe = hooks->make_probe(spec, has_canary ? &*canary : nullptr))
      probes.push_back(std::move(probe));
  }
  if ((canary && canary->type == ViolationType::FileWrite) ||
      AssumedDirectories::is_needed(script.messages))
    probes.push_back(std::make_shared<AssumedDirectories>(script.messages));
  return probes;
}

}  // namespace tocsin
