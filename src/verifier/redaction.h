#pragma once

#include "alert/alert.h"
#include "verifier/prover.h"

// The last step before an alert leaves its host. Each value that minimisation has left is needed by
// the proof, and is one of these:
// - a constant of the build, which stays;
// - a value of the configuration, which becomes a placeholder (binding/placeholders.h);
// - unexplained, and so possibly a password that replicas hold only as a hash. By default it
//   becomes a placeholder that no host can fill. It stays, and is reported, if the
//   CredentialDisclosure allows that (docs/alerts.md).
namespace tocsin {

struct RedactedAlert {
  Alert alert;
  bool may_hold_credential = false;
};

// `alert` proves `bug`, and its replay has `effects`. With CredentialDisclosure::WhenNeeded,
// placeholders are used only if the result still does.
[[nodiscard]] RedactedAlert redact_alert(Replayer& replayer, const Alert& alert, const Bug& bug,
                                         std::span<const Effect> effects,
                                         const KnownBugs& known_bugs);

// Returns a benign session without the values that an alert would withhold, if it has any.
[[nodiscard]] std::optional<ReplayScript> withhold_credentials(const ReplayBackend& backend,
                                                               ReplayScript script);

// Returns the alert with this host's values in its placeholders. is_certain says whether those are
// likely the origin's.
struct FilledAlert {
  Alert alert;
  bool has_placeholders = false;
  bool is_certain = true;
};
[[nodiscard]] FilledAlert fill_alert(const ReplayBackend& backend, const Alert& alert);
void fill_script(const ReplayBackend& backend, ReplayScript& script);

}  // namespace tocsin
