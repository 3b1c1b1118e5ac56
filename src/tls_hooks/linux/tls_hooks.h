#pragma once

#include <cstdint>

#include "platform/file_descriptor.h"
#include "platform/files.h"

// The pinned state of tls_hooks.bpf.c: its programs, and for each TLS service a SecretTable and the
// probes in its libraries. It outlives every process of Tocsin. All functions need root.
namespace tocsin::tls_hooks {

// After ProcessHooks::load, whose maps the programs use. Existing probes keep their program. A
// kernel without uprobes is no error until probe_modules.
[[nodiscard]] Result<> load_programs(const Path& pin_directory);
void unload_programs(const Path& pin_directory);
// Removes the service's probes and its table. Idempotent.
void remove_service(const Path& pin_directory, std::uint32_t service_id);

// The descriptor maps the service's SecretTable. It is invalid if the service has none.
[[nodiscard]] FileDescriptor open_secret_table(const Path& pin_directory, std::uint32_t service_id);
// Does nothing if the table exists.
[[nodiscard]] Result<> create_secret_table(const Path& pin_directory, std::uint32_t service_id);

// All pins are in this directory.
[[nodiscard]] Path get_directory(const Path& pin_directory);

}  // namespace tocsin::tls_hooks
