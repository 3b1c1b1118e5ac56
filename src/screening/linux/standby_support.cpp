#include "screening/screener_launcher.h"

namespace tocsin {

bool supports_standby_screener() { return true; }

}  // namespace tocsin
