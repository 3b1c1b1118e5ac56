#pragma once

#include <memory>

#include "common/time.h"
#include "drill/traffic.h"
#include "platform/files.h"
#include "scenario/options.h"

namespace tocsin::drill {

struct ToySettings {
  std::string service_name;
  // The keys of a [[service]] table, except `listen` and `working_directory`.
  std::string service_config;
  std::string patched_service_config;
  std::vector<std::string> backend_command;  // One for each machine. Empty if the toy needs none.
  Protocol protocol;
  // Its reply changes exactly when an input has reached a bug.
  Exchanges status_session;
  // If false, variants can only crash the service, so the worm infects no further host.
  bool can_run_marker = true;
  // A variant whose last request is answered has passed the guard.
  bool does_reply_prove_delivery = false;
  Duration effect_delay{};  // Longest time from the end of a trigger's session to its effect.
  Path session_directory;   // See session_files.h. Empty for the built-in freight traffic.
};

// The service that a drill runs, and its traffic.
class Toy {
 public:
  virtual ~Toy() = default;

  [[nodiscard]] const ToySettings& get_settings() const { return settings_; }
  // The same variant_index gives the same session on every machine.
  [[nodiscard]] virtual Exchanges get_numbered_variant(std::size_t variant_index,
                                                       std::size_t bug_index) = 0;
  // Differs from every numbered variant.
  [[nodiscard]] virtual Exchanges draw_variant(scenario::SeededRandom& random,
                                               std::size_t bug_index, TriggerEffect effect) = 0;
  [[nodiscard]] virtual Exchanges draw_benign_session(scenario::SeededRandom& random) = 0;
  [[nodiscard]] virtual Exchanges draw_near_misses(scenario::SeededRandom& random) = 0;

 protected:
  ToySettings settings_;
};

// `name` is a toy of toys/README.md. Every toy except freight needs Python and the source tree.
// Throws std::runtime_error if there is no such toy, or if it lacks the scenario's second bug.
[[nodiscard]] std::shared_ptr<Toy> load_toy(const std::string& name,
                                            const scenario::ScenarioOptions& options);

// A toy appends a byte to this file whenever an input gains control (toys/common/marker.c). The
// file's directory is the service's working directory.
[[nodiscard]] Path get_marker_log_path(const Path& fleet_directory, std::size_t host);

}  // namespace tocsin::drill
