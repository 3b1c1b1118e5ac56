#include "screening/screener_launcher.h"

namespace tocsin {

bool supports_standby_screener() { return false; }

}  // namespace tocsin
