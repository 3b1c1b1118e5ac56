#pragma once

#include "common/replay_script.h"

namespace tocsin::binding {

// Removes a client's credentials from a recorded script, which has no bindings yet. `login` holds
// the messages that log in to an account of the replicas.
// - A message or pipelined request that resembles one of them becomes a reference to it: it has the
// same HTTP
//   method and path, or the same command word and field names, or the same binary type code. The
//   end of the script stays, because a script that only logs in proves nothing.
// - Other requests can carry credentials too, as with HTTP Basic authentication. Those are
//   overwritten, and bound to the corresponding part of the login.
[[nodiscard]] ReplayScript replace_login(const ReplayScript& script, const Session& login);

// The number of different values that replace_login takes for credentials, but that are so long or
// have such punctuation that they may be the exploit. See ReplayScript::blanked_credential_mask.
[[nodiscard]] std::size_t count_unusual_credentials(const ReplayScript& script,
                                                    const Session& login);

// What a script holds where a binding inserts a part of the login.
inline constexpr char kCredentialFiller = 'A';

}  // namespace tocsin::binding
