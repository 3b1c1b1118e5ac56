#include "drill/toy.h"

#include <nlohmann/json.hpp>

#include "drill/require.h"
#include "drill/session_files.h"
#include "platform/child_process.h"

namespace tocsin::drill {
namespace {

using scenario::SeededRandom;

constexpr std::size_t kExportedSessionCount = 1000;
constexpr Duration kExportTimeout = std::chrono::minutes(10);

std::string format_freight_config(std::string_view executable) {
  // A JSON string is also a TOML basic string.
  return fmt::format("name = \"{}\"\ncommand = [{}, \"{{port}}\"]\nframing = \"length-prefixed\"\n",
                     kServiceName, nlohmann::json(get_sibling_path(executable).string()).dump());
}

// Generates its sessions in this process, so that the installed package can run a drill.
class FreightToy : public Toy {
 public:
  explicit FreightToy(std::uint64_t seed) : seed_(seed) {
    settings_ = {.service_name = std::string(kServiceName),
                 .service_config = format_freight_config("toys/freightd"),
                 .patched_service_config = format_freight_config("toys/freightd-patched"),
                 .status_session = build_status_session(),
                 .does_reply_prove_delivery = true};
  }

  Exchanges get_numbered_variant(std::size_t variant_index, std::size_t bug_index) override {
    return generate_numbered_variant(seed_, variant_index, bug_index).exchanges;
  }
  Exchanges draw_variant(SeededRandom& random, std::size_t bug_index,
                         TriggerEffect effect) override {
    return generate_variant(random, bug_index, effect).exchanges;
  }
  Exchanges draw_benign_session(SeededRandom& random) override {
    return generate_benign_session(random);
  }
  Exchanges draw_near_misses(SeededRandom& random) override { return generate_near_misses(random); }

 private:
  std::uint64_t seed_;
};

// Takes its sessions from the toy's Python module. Each kind repeats after kExportedSessionCount.
class ExportedToy : public Toy {
 public:
  ExportedToy(const std::string& name, const scenario::ScenarioOptions& options) {
    export_sessions(name, options);
    const nlohmann::json description = read_toy_description(directory_.get_path());
    settings_ = {.service_name = name,
                 .service_config = description.at("service_config"),
                 .patched_service_config = description.at("patched_service_config"),
                 .backend_command = description.at("backend_command"),
                 .protocol = parse_protocol(description),
                 .status_session = get_sessions("status").front(),
                 .can_run_marker = description.at("can_run_marker"),
                 .effect_delay = std::chrono::milliseconds(100),
                 .session_directory = directory_.get_path()};
    // Reading a file later would stall the controller while the clock runs.
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      if (entry.path().extension() == ".jsonl") get_sessions(entry.path().stem());
    }
  }

  Exchanges get_numbered_variant(std::size_t variant_index, std::size_t bug_index) override {
    const auto& sessions = get_sessions(fmt::format("numbered-variants-{}", bug_index));
    return sessions[variant_index % sessions.size()];
  }
  Exchanges draw_variant(SeededRandom& /*random*/, std::size_t bug_index,
                         TriggerEffect effect) override {
    return take_next_session(fmt::format(
        "{}-variants-{}", effect == TriggerEffect::Crash ? "crash" : "marker", bug_index));
  }
  Exchanges draw_benign_session(SeededRandom& /*random*/) override {
    return take_next_session("benign");
  }
  Exchanges draw_near_misses(SeededRandom& /*random*/) override {
    return take_next_session("near-misses");
  }

 private:
  void export_sessions(const std::string& name, const scenario::ScenarioOptions& options) const {
    ChildProcess exporter = require_success(ChildProcess::spawn(
        {.arguments = {"env", "-C", get_sibling_path("../python"), "python3", "-m", "toys.export",
                       fmt::format("--seed={}", options.seed),
                       fmt::format("--count={}", kExportedSessionCount),
                       fmt::format("--variants={}", options.count_variants()),
                       fmt::format("--bugs={}", options.second_bug_delay ? 2 : 1), "--", name,
                       get_sibling_path("toys"), directory_.get_path()},
         .descriptors = {{2, 2}}}));
    if (exporter.wait_for_exit(kExportTimeout) != 0) {
      throw std::runtime_error(
          fmt::format("--toy={}: cannot generate its traffic with `python3 -m toys.export`", name));
    }
  }

  const std::vector<Exchanges>& get_sessions(const std::string& kind) {
    std::vector<Exchanges>& sessions = sessions_by_kind_[kind];
    if (sessions.empty()) sessions = read_sessions(directory_.get_path(), kind);
    return sessions;
  }

  Exchanges take_next_session(const std::string& kind) {
    const std::vector<Exchanges>& sessions = get_sessions(kind);
    return sessions[taken_counts_[kind]++ % sessions.size()];
  }

  TemporaryDirectory directory_;
  std::map<std::string, std::vector<Exchanges>> sessions_by_kind_;
  std::map<std::string, std::size_t> taken_counts_;
};

}  // namespace

std::shared_ptr<Toy> load_toy(const std::string& name, const scenario::ScenarioOptions& options) {
  if (name == kServiceName) return std::make_shared<FreightToy>(options.seed);
  return std::make_shared<ExportedToy>(name, options);
}

Path get_marker_log_path(const Path& fleet_directory, std::size_t host) {
  return fleet_directory / "services" / std::to_string(host) / "toy-marker.log";
}

}  // namespace tocsin::drill
