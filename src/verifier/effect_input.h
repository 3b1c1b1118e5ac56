#pragma once

#include <optional>

#include "effects/effect_class.h"
#include "verifier/blankable_parts.h"

// The field that chooses an effect is needed as a whole, so list_blankable_parts leaves the client
// data inside it: the literals of a formula or of an encoded stream, and an uploaded library. No
// I/O.
namespace tocsin {

// Sets `filler` and `values`. is_constant says whether a word is part of the service's code.
[[nodiscard]] BlankableParts list_embedded_values(const ReplayScript& script,
                                                  const EffectCandidate& candidate,
                                                  const std::function<bool(ByteView)>& is_constant);

// Returns the script with a library that does nothing, padded to the size of the client's.
[[nodiscard]] std::optional<ReplayScript> replace_uploaded_library(
    const ReplayScript& script, const EffectCandidate& candidate);

}  // namespace tocsin
