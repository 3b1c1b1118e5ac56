#include "resources/thread_priority.h"

namespace tocsin {

void inherit_main_thread_priority() {}

}  // namespace tocsin
