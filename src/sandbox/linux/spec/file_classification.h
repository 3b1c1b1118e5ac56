#pragma once

#include <optional>

#include "sandbox/linux/spec/replica_spec.h"

// Decides which of the host's files a replica gets with their content. The caller has the service's
// user and mount namespace. Each `path` is canonical, and names a regular file that is no ELF file.
namespace tocsin {

// For a file that the command names or the start reads. Returns std::nullopt for data.
[[nodiscard]] std::optional<FileRole> classify_start_file(const ReplicaSpec& spec, const Path& path,
                                                          int descriptor);
// For an installed file that only a request may read. True if it is world-readable, and its name,
// owner and directory show that it is code or configuration.
[[nodiscard]] bool is_program_text(const ReplicaSpec& spec, const Path& path, int descriptor);
// For a file that the configuration names. True for text in /etc that root lets a service's group
// read, such as the accounts against which an unprivileged process checks a login.
[[nodiscard]] bool is_account_file(const Path& path, int descriptor);
// For data without which the start fails. True if it is configuration after all.
[[nodiscard]] bool may_be_configuration(const ReplicaSpec& spec, const Path& path);
// True for data that the service keeps for itself in /var. Replicas start without it.
[[nodiscard]] bool is_state_file(const Path& path);
// True for logs, locks and caches, whose absence changes no decision of a service.
[[nodiscard]] bool is_optional_file(const Path& path);

// True for a file in a format such as YAML that the service can write, if neither its path nor its
// option calls it configuration.
[[nodiscard]] bool may_hold_data(const ReplicaSpec& spec, const Path& path);
// True for a script's extension, and below a directory such as node_modules or templates.
[[nodiscard]] bool has_code_name(const Path& path);
// Decides by the extension.
[[nodiscard]] bool is_script_or_configuration(const Path& path);

// True if the settings say what replicas find at `path`.
[[nodiscard]] bool is_configured_path(const ReplicaSettings& settings, const Path& path);
// True for a directory below /var/lib, /var/spool and the like, in which services keep their state.
[[nodiscard]] bool is_in_state_directory(const Path& path);
// True for a directory of the file system hierarchy that no single service owns, such as /var/lib.
[[nodiscard]] bool is_common_directory(const Path& path);

}  // namespace tocsin
