#include "observer/linux/effect_decoding.h"

#include <netinet/in.h>

#include "effects/linux/effect_hooks.h"
#include "effects/linux/live_effects.h"

namespace tocsin {

std::optional<Effect> decode_effect_event(const ProcessEvent& header) {
  if (header.type != kWriteEvent && header.type != kCodeMappingEvent &&
      header.type != kConnectEvent)
    return std::nullopt;
  const auto& event = reinterpret_cast<const EffectEvent&>(header);
  if (header.type == kConnectEvent)
    return make_connection_event({event.text, sizeof(sockaddr_in6)});
  const std::string text(event.text, strnlen(event.text, sizeof(event.text)));
  if (header.type == kWriteEvent)
    return make_write_event(static_cast<int>(header.process_id), event.directory_descriptor, text);
  if (is_hook_library(text)) return std::nullopt;
  return Effect{ViolationType::LibraryLoad, text};
}

}  // namespace tocsin
