#pragma once

#include "effects/effect_class.h"

// Class loading on the JVM; see docs/runtimes.md. The subject of an effect is the name of a class
// that is looked up, the URL from which one is defined, or the bytes of its class or JAR file.
// The detail of a definition is the name of its class, and in a replica its outline
// (canary_class.h).
namespace tocsin {

[[nodiscard]] const EffectClass& get_class_loading_class();

struct UrlAuthority {
  ByteView host;
  ByteView port;  // May be empty.
};

// The host is empty if the URL has none.
[[nodiscard]] UrlAuthority parse_url_authority(ByteView url);

}  // namespace tocsin
