#pragma once

namespace tocsin {

// The position of one session in the safe-path automaton.
struct AutomatonCursor {};

}  // namespace tocsin
