#include "effects/effect_class.h"

#include <algorithm>

#include "effects/class_loading/class_loading.h"
#include "effects/file_write/file_write.h"
#include "effects/library_load/library_load.h"
#include "effects/script_injection/script_injection.h"

namespace tocsin {

std::span<const EffectClass* const> list_effect_classes() {
  static const std::vector<const EffectClass*> classes = {
      &get_file_write_class(),
      &get_library_load_class(),
      &get_class_loading_class(),
      &get_script_injection_class(),
  };
  return classes;
}

const EffectClass* find_effect_class(ViolationType type) {
  const auto classes = list_effect_classes();
  const auto entry = std::ranges::find(classes, type, &EffectClass::get_type);
  return entry == classes.end() ? nullptr : *entry;
}

}  // namespace tocsin
