#pragma once

namespace tocsin {

// A new thread starts at CpuPriority::Normal. Unless it calls this first, it can hold the heap's
// lock or a queue's while it waits for a core, and so stall a main thread that has a higher
// priority.
void inherit_main_thread_priority();

}  // namespace tocsin
