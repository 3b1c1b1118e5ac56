#pragma once

#include <string>

#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/process/ptrace.h"

// The relay's address is abstract, so that it needs no writable directory and survives chroot.
// systemd's is a path, and a sender may therefore leave the "@" of sd_notify(3) untranslated.
namespace tocsin {

[[nodiscard]] std::string generate_notification_address();
// Traces each connect and sendto whose address has a length that such a sender could pass.
void add_notification_rules(SeccompPolicy& policy);
// At the Seccomp stop of such a call: directs it to the relay if it has `address` as its path.
void translate_notification_address(int task_id, Registers registers, const std::string& address);

}  // namespace tocsin
