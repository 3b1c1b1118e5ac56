#pragma once

#include <map>

#include "common/bytes.h"

// A patched process outlives its tracer, so its runtime holds the original bytes of every window.
// The service can write that memory, so the log changes only what looks like a patched window.
namespace tocsin {

// `windows` has the original bytes by address. It replaces the earlier log.
void write_undo_log(int task_id, std::uint64_t runtime_address,
                    const std::map<std::uint64_t, ByteView>& windows);

// Restores the code that an earlier tracer has left patched, and disables its runtime. No other
// task can run that code meanwhile.
void remove_orphaned_patches(int task_id);

}  // namespace tocsin
