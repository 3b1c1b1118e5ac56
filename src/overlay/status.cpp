#include "overlay/status.h"

namespace tocsin::overlay {

std::string_view to_string(LeaseState state) {
  switch (state) {
    case LeaseState::NoQuorum:
      return "no_quorum";
    case LeaseState::CatchingUp:
      return "catching_up";
    case LeaseState::Open:
      break;
  }
  return "open";
}

}  // namespace tocsin::overlay
