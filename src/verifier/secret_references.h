#pragma once

#include <functional>
#include <vector>

#include "common/replay_script.h"

// A proof can need another client's login. If its password is a word of the service's private
// configuration, the alert refers to that word, and each host inserts its own. A reference has the
// word's length and 8 bits of its hash, because hosts differ in their other words.
namespace tocsin {

// Replaces such words in the connections that neither commit the violation nor supply a bound
// value. Returns whether it has changed the script.
bool redact_secrets(ReplayScript& script, const std::vector<Bytes>& private_texts,
                    const std::function<bool(ByteView)>& is_public_word = {});
// The inverse. A reference stays if private_texts have no such word.
bool restore_secrets(ReplayScript& script, const std::vector<Bytes>& private_texts);

}  // namespace tocsin
