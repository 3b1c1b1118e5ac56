#include "agent/policy/host_policy.h"

#include <spdlog/spdlog.h>

#include "config/host_identity.h"
#include "enrolment/roster_updates.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBusyInterval = 50ms;
constexpr Duration kProbeInterval = 15s;
constexpr Duration kRefusalRetryInterval = 1min;
// A crash lengthens a stage's delay by at most this.
constexpr Duration kSaveInterval = 1min;
// A unit that restarts, or that starts after the agent, has not been stopped by the operator.
constexpr Duration kMinStopDuration = 1min;
// Later a peer cannot end a stage's delay, so a hostile one cannot hasten a roll-out.
constexpr Duration kCatchUpPeriod = 1min;
constexpr auto kPhaseNames = std::to_array<std::string_view>(
    {"none", "in force", "waiting", "not in a stage", "refused", "ignored"});

HostPolicy::Document make_document(const Bytes& encoding, std::uint64_t version) {
  return {{version, 0, shorten_digest(compute_sha256(encoding))},
          std::make_shared<const Bytes>(encoding)};
}

const ServiceConfig* find_unit_table(const Config& config, const std::string& unit) {
  const auto service =
      std::ranges::find(config.services, unit, [](const auto& entry) { return entry.target.unit; });
  return service == config.services.end() ? nullptr : &*service;
}

// A damaged file is set aside. It and a missing one are an empty state.
Result<PolicyState> read_policy_state(const Path& path) {
  std::error_code error;
  if (!exists(path, error) && !error) return PolicyState();
  TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(path, kMaxPolicyStateBytes));
  if (Result<PolicyState> state = decode_policy_state(encoding)) return state;
  spdlog::error("{} is damaged", path.string());
  std::filesystem::rename(path, path.parent_path() / "damaged-policy", error);
  return PolicyState();
}

// The backup is written first, so it wins unless it has an older version. Another host's data
// directory supplies only the newest policy, because that host may be in another stage. If the
// backup is that host's too, this host is its clone and starts from its state.
Result<PolicyState> restore_policy_state(const Config& config, ByteView host_key) {
  const Path path = get_policy_state_path(config);
  TOCSIN_ASSIGN_OR_RETURN(saved_state, read_policy_state(path));
  const auto get_versions = [&](const PolicyState& entry) {
    return std::pair(
        verify_policy(entry.applied_encoding, config.operator_key).value_or(SignedPolicy()).version,
        verify_policy(entry.newest_encoding, config.operator_key).value_or(SignedPolicy()).version);
  };
  const PolicyState backup = read_file(get_backup_path(config, path), kMaxPolicyStateBytes)
                                 .and_then(decode_policy_state)
                                 .value_or(PolicyState());
  PolicyState state = saved_state;
  if (!state.host_key.empty() && state.host_key != host_key && state.host_key != backup.host_key) {
    state = backup;
    if (get_versions(saved_state).second > get_versions(backup).second) {
      state.newest_encoding = saved_state.newest_encoding;
      state.waited_ms = 0;
    }
  } else if (get_versions(backup).second != 0 && get_versions(backup) >= get_versions(state)) {
    state = backup;
  }
  if (state == saved_state) return state;
  // The loader and the commands read this file.
  if (const Result<> result = write_file_atomically(path, encode_policy_state(state)); !result)
    spdlog::error("cannot restore the policy: {}", result.error().message);
  return state;
}

}  // namespace

HostPolicy::HostPolicy(const EnrolmentContext& context, Services services)
    : context_(context),
      services_(std::move(services)),
      operator_key_(context.config.operator_key),
      start_time_(get_current_time()),
      timer_(context.io_context) {}

HostPolicy::~HostPolicy() {
  if (phase_ == Phase::Waiting && !is_changing_) save_state();
}

Result<> HostPolicy::load_state() {
  TOCSIN_ASSIGN_OR_RETURN(
      state, restore_policy_state(context_.config, context_.get_own_host().public_key.get_bytes()));
  if (const auto newest = verify_policy(state.newest_encoding, operator_key_)) {
    set_newest_policy(state.newest_encoding, newest->version);
    arrival_time_ -= std::chrono::milliseconds(state.waited_ms);
    is_saved_ = false;  // `tocsin join` writes no backup.
  }
  if (Result<Policy> policy = decode_policy(state.applied_encoding, operator_key_)) {
    applied_ = make_applied_document(state.applied_encoding, *policy);
    settings_ = {std::move(*policy), state};
  } else if (!state.applied_encoding.empty()) {
    key_warning_ = "the saved policy no longer applies: " + policy.error().message;
  }
  return {};
}

HostPolicy::Document HostPolicy::make_applied_document(const Bytes& encoding,
                                                       const Policy& policy) const {
  Document document = make_document(encoding, policy.version);
  if (const std::optional<std::size_t> stage = policy.find_stage(context_.get_own_host()))
    document.id.revision = policy.stages[*stage].delay / 1ms;
  return document;
}

void HostPolicy::set_newest_policy(const Bytes& encoding, std::uint64_t version) {
  previous_version_ = newest_.id.version;
  newest_ = make_document(encoding, version);
  newest_policy_ = decode_policy(encoding, operator_key_);
  arrival_time_ = get_current_time();
  refusal_.clear();
  phase_ = Phase::Waiting;
  due_time_ = {};
}

Result<> HostPolicy::offer_policy(const Bytes& encoding) {
  TOCSIN_ASSIGN_OR_RETURN(policy, verify_policy(encoding, operator_key_));
  if (!(newest_.id < make_document(encoding, policy.version).id)) {
    return make_error("policy version={} is not newer than version={}", policy.version,
                      newest_.id.version);
  }
  set_newest_policy(encoding, policy.version);
  context_.events.write_event("policy_received", {{"policy_version", policy.version}});
  is_saved_ = false;
  schedule_review();
  return {};
}

bool HostPolicy::needs_applied_policy(const overlay::DocumentId& id) const {
  const bool is_skipped = id.version > previous_version_ && id.version < newest_.id.version;
  const auto delay = required_delays_ms_.find(id.version);
  return context_.config.follows_policy && id.version > applied_.id.version &&
         (is_skipped || get_current_time() < start_time_ + kCatchUpPeriod) &&
         missed_encoding_.empty() &&
         (delay == required_delays_ms_.end() || id.revision >= delay->second);
}

Result<> HostPolicy::offer_applied_policy(const overlay::DocumentId& id, const Bytes& encoding) {
  TOCSIN_ASSIGN_OR_RETURN(signed_policy, verify_policy(encoding, operator_key_));
  if (signed_policy.version != id.version)
    return make_error("policy version={} is not version={}", signed_policy.version, id.version);
  // It may have arrived as the newest one meanwhile.
  if (!needs_applied_policy(id)) return {};
  std::ignore = offer_policy(encoding);
  std::uint64_t& required_delay_ms = required_delays_ms_[id.version] = UINT64_MAX;
  const Result<Policy> policy = decode_policy(encoding, operator_key_);
  if (!policy || !policy->find_stage(context_.get_own_host())) return {};
  const std::uint64_t delay_ms = make_applied_document(encoding, *policy).id.revision;
  if (id.revision < delay_ms) {
    required_delay_ms = delay_ms;
  } else {
    missed_encoding_ = encoding;
    schedule_review();
  }
  return {};
}

bool HostPolicy::has_run_recently(const std::string& name) const {
  const auto entry = running_times_.find(name);
  return services_.is_running(name) ||
         get_current_time() <
             (entry == running_times_.end() ? start_time_ : entry->second) + kMinStopDuration;
}

Result<> HostPolicy::check_policy(const Policy& policy) const {
  PolicyState state = settings_.state;
  state.site = context_.get_own_host().site;
  Config config = services_.get_file_config();
  // A misspelt name would otherwise end the protection of a service that runs.
  const std::map<std::string, std::string> units = policy.list_units(state.site);
  for (const auto& [name, adoption] : state.adoptions) {
    for (const auto& [new_name, new_unit] : units) {
      if ((new_name == name) == (new_unit == adoption.unit) || !has_run_recently(name) ||
          find_unit_table(config, adoption.unit) != nullptr)
        continue;
      return make_error(
          "service={} runs as unit={}, but the policy has service={} with unit={}. To change that, "
          "stop the unit for a minute, or first apply a version without the service",
          name, adoption.unit, new_name, new_unit);
    }
  }
  return impose_policy(policy, state, config);
}

Config HostPolicy::impose_settings(Config config) const {
  if (settings_.policy) std::ignore = impose_policy(*settings_.policy, settings_.state, config);
  return config;
}

bool HostPolicy::retires_filter(std::string_view service, const BugId& filter_id) const {
  return settings_.policy && context_.config.follows_policy &&
         settings_.policy->retires_filter(settings_.state.site, service, filter_id.to_hex());
}

std::optional<std::string> HostPolicy::find_retired_filter(const Directive& directive) const {
  if (!settings_.policy || directive.kind != DirectiveKind::DisableFilters ||
      directive.duration_ms != 0)
    return std::nullopt;
  for (const PolicyRule& rule : settings_.policy->rules) {
    if ((!directive.service.empty() && !rule.has_service(directive.service)) ||
        (!directive.site.empty() && !rule.has_site(directive.site)))
      continue;
    for (const std::string& prefix : directive.filter_id_prefixes) {
      const auto is_overlapping = [&](const std::string& retired_prefix) {
        return prefix.starts_with(retired_prefix) || retired_prefix.starts_with(prefix);
      };
      if (std::ranges::any_of(rule.retired_filters, is_overlapping)) return prefix;
    }
  }
  return std::nullopt;
}

void HostPolicy::await_review(CompletionHandler handler) {
  review_handlers_.push_back(std::move(handler));
  is_saved_ = false;
  schedule_review();
}

void HostPolicy::schedule_review() {
  if (newest_.encoding || operator_key_ != context_.config.operator_key)
    schedule_call(timer_, {}, [this] { review_policy(); });
}

void HostPolicy::review_policy() {
  if (is_changing_) return;
  const TimePoint current_time = get_current_time();
  if (services_.is_being_configured())
    return schedule_call(timer_, current_time + kBusyInterval, [this] { review_policy(); });
  if (std::exchange(operator_key_, context_.config.operator_key) != context_.config.operator_key) {
    newest_ = applied_ = {};
    required_delays_ms_.clear();
    missed_encoding_.clear();
    phase_ = Phase::None;
    if (settings_.policy)
      key_warning_ =
          "the policy ends when the agent restarts, unless the new operator key signs one";
  }
  if (!newest_.encoding) return;
  for (const auto& [name, adoption] : settings_.state.adoptions) {
    if (services_.is_running(name)) running_times_[name] = current_time;
  }
  std::erase_if(uninstalled_reasons_,
                [&](const auto& entry) { return !is_uninstalled(entry.first); });
  if (apply_newest_policy() || apply_missed_policy() || update_adoptions()) return;
  if (!is_saved_ || (phase_ == Phase::Waiting && current_time >= save_time_)) save_state();
  probe_next_unit();
  TimePoint review_time = overlay::kNever;
  if (phase_ == Phase::Waiting) review_time = std::min(due_time_, save_time_);
  if (phase_ == Phase::Refused) review_time = due_time_;
  if (!settings_.state.adoptions.empty())
    review_time = std::min(review_time, current_time + kProbeInterval);
  if (!probe_ && !list_probed_names().empty())
    review_time = std::min(review_time, std::max(probe_time_, current_time + 1s));
  schedule_call(timer_, review_time, [this] { review_policy(); });
}

bool HostPolicy::apply_newest_policy() {
  const TimePoint current_time = get_current_time();
  if (!context_.config.follows_policy || newest_.id.digest == applied_.id.digest) {
    phase_ = context_.config.follows_policy ? Phase::InForce : Phase::Ignored;
    refusal_.clear();
    return false;
  }
  if (phase_ == Phase::Refused && current_time < due_time_) return false;
  if (!newest_policy_) {
    refuse_policy(newest_policy_.error().message);
    return false;
  }
  const RosterHost host = context_.get_own_host();
  const std::optional<std::size_t> stage = newest_policy_->find_stage(host);
  if (!stage) {
    phase_ = Phase::NotInStage;
    return false;
  }
  // A host reports a refusal before its stage is due, so that the operator can still correct it.
  if (const Result<> check = check_policy(*newest_policy_); !check) {
    refuse_policy(check.error().message);
    return false;
  }
  due_time_ = arrival_time_ + newest_policy_->stages[*stage].delay;
  if (current_time < due_time_) {
    phase_ = Phase::Waiting;
    refusal_.clear();
    return false;
  }
  apply_policy(*newest_policy_, *newest_.encoding);
  return true;
}

bool HostPolicy::apply_missed_policy() {
  if (missed_encoding_.empty()) return false;
  const Bytes encoding = std::exchange(missed_encoding_, {});
  const Result<Policy> policy = decode_policy(encoding, operator_key_);
  if (!policy || policy->version <= applied_.id.version || !check_policy(*policy)) return false;
  apply_policy(*policy, encoding);
  return true;
}

void HostPolicy::apply_policy(const Policy& policy, const Bytes& encoding) {
  Settings settings{policy, settings_.state};
  settings.state.applied_encoding = encoding;
  settings.state.site = context_.get_own_host().site;
  const Document document = make_applied_document(encoding, policy);
  change_settings(std::move(settings), [this, document](const Result<>& result) {
    if (!result && document.id.digest == newest_.id.digest) refuse_policy(result.error().message);
    if (!result) return;
    applied_ = document;
    key_warning_.clear();
    probe_time_ = {};
    context_.events.write_event("policy_applied", {{"policy_version", document.id.version}});
    services_.announce_documents();
  });
}

void HostPolicy::refuse_policy(const std::string& reason) {
  phase_ = Phase::Refused;
  due_time_ = get_current_time() + kRefusalRetryInterval;
  if (std::exchange(refusal_, reason) == reason) return;
  spdlog::error("policy version={} is refused: {}", newest_.id.version, reason);
  context_.events.write_event("policy_refused",
                              {{"policy_version", newest_.id.version}, {"error", reason}});
}

bool HostPolicy::update_adoptions() {
  if (!settings_.policy || !context_.config.follows_policy) {
    absences_.clear();
    return false;
  }
  PolicyState state = settings_.state;
  state.site = context_.get_own_host().site;
  const std::map<std::string, std::string> units = settings_.policy->list_units(state.site);
  std::erase_if(state.adoptions, [&](const auto& entry) {
    return !units.contains(entry.first) || units.at(entry.first) != entry.second.unit;
  });
  for (auto& [name, adoption] : state.adoptions)
    adoption.has_recorded_build |= services_.has_recorded_build(name);
  // A unit that has a table stays attached when the table is removed.
  for (const auto& [name, unit] : units) {
    const ServiceConfig* const table = find_unit_table(services_.get_file_config(), unit);
    if (table != nullptr && services_.has_recorded_build(table->name))
      state.adoptions[name] = {unit, true};
  }
  const auto is_absent = [&](const std::string& name) {
    return units.contains(name) && !get_service_config(context_.config, name);
  };
  std::erase_if(absences_, [&](const auto& entry) { return !is_absent(entry.first); });
  for (const auto& [name, unit] : units) {
    if (is_absent(name)) absences_.try_emplace(name, Absence{"it has not been looked for yet"});
  }
  if (state == settings_.state || get_current_time() < retry_time_) return false;
  change_settings({settings_.policy, state}, [this](const Result<>& result) {
    if (result) return;
    spdlog::error("the policy could not change a service: {}", result.error().message);
    retry_time_ = get_current_time() + kProbeInterval;
  });
  return true;
}

bool HostPolicy::is_stopped_adoption(const std::string& name) const {
  const auto adoption = settings_.state.adoptions.find(name);
  const Config& config = services_.get_file_config();
  return config.follows_policy && adoption != settings_.state.adoptions.end() &&
         !services_.has_process(name) &&
         (!running_times_.contains(name) || !has_run_recently(name)) &&
         !get_service_config(config, name) &&
         find_unit_table(config, adoption->second.unit) == nullptr;
}

bool HostPolicy::is_uninstalled(const std::string& name) const {
  return uninstalled_reasons_.contains(name) && is_stopped_adoption(name);
}

std::set<std::string> HostPolicy::list_probed_names() const {
  std::set<std::string> names;
  if (!context_.config.follows_policy) return names;
  for (const auto& [name, absence] : absences_) names.insert(name);
  for (const auto& [name, adoption] : settings_.state.adoptions) {
    if (is_stopped_adoption(name)) names.insert(name);
  }
  return names;
}

void HostPolicy::probe_next_unit() {
  if (probe_ || pending_save_count_ > 0) return;
  const std::set<std::string> names = list_probed_names();
  if (names.empty()) return;
  if (unprobed_names_.empty() && get_current_time() >= probe_time_) {
    probe_time_ = get_current_time() + kProbeInterval;
    unprobed_names_.assign(names.begin(), names.end());
  }
  std::erase_if(unprobed_names_, [&](const auto& name) { return !names.contains(name); });
  if (unprobed_names_.empty()) return;
  const std::string name = std::move(unprobed_names_.back());
  unprobed_names_.pop_back();
  const std::string unit = settings_.policy->list_units(settings_.state.site)[name];
  probe_ =
      probe_unit(context_.io_context, context_.config, unit,
                 [this, name, unit](const UnitProbe& result) { finish_probe(name, unit, result); });
}

void HostPolicy::finish_probe(const std::string& name, const std::string& unit,
                              const UnitProbe& result) {
  // The probe owns the arguments.
  const std::shared_ptr<void> probe = std::exchange(probe_, nullptr);
  schedule_review();
  if (!list_probed_names().contains(name)) return;
  if (is_changing_ || services_.is_being_configured()) return unprobed_names_.push_back(name);
  if (!absences_.contains(name)) {
    uninstalled_reasons_.erase(name);
    if (result.state == UnitState::NotInstalled) uninstalled_reasons_[name] = result.error;
    return;
  }
  Absence& absence = absences_.at(name) = {result.error, result.state};
  if (result.state != UnitState::Running) return;
  for (const ServiceConfig& service : context_.config.services) {
    if (service.target.unit != result.unit && service.target.unit != unit) continue;
    absence.reason = fmt::format(
        "this host protects it as service={}, which the other hosts' alerts do not name; rename it "
        "in {}",
        service.name, context_.config.path.string());
    return;
  }
  absence = {"it is being adopted"};
  Settings settings = settings_;
  settings.state.adoptions[name] = {unit};
  change_settings(std::move(settings), [this, name, unit](const Result<>& change) {
    if (change && get_service_config(context_.config, name))
      return context_.events.write_event("unit_adopted", {{"service", name}, {"unit", unit}});
    absences_[name] = {change ? "the host has too many services" : change.error().message,
                       UnitState::Running};
  });
}

void HostPolicy::change_settings(Settings settings, CompletionHandler handler) {
  is_changing_ = true;
  services_.reconfigure([this, previous = std::exchange(settings_, std::move(settings)),
                         handler = std::move(handler)](const Result<>& result) {
    const auto finish_change = [this, handler, result](const Result<>& /*restoration*/) {
      is_changing_ = false;
      is_saved_ = is_saved_ && !result;
      handler(result);
      schedule_call(timer_, {}, [this] { review_policy(); });
    };
    if (result) return finish_change({});
    settings_ = previous;
    services_.reconfigure(finish_change);
  });
}

void HostPolicy::save_state() {
  const TimePoint current_time = get_current_time();
  PolicyState state = settings_.state;
  state.host_key = context_.get_own_host().public_key.get_bytes();
  state.newest_encoding = *newest_.encoding;
  state.waited_ms = (current_time - arrival_time_) / 1ms;
  is_saved_ = true;
  save_time_ = current_time + kSaveInterval;
  ++pending_save_count_;
  const Path path = get_policy_state_path(context_.config);
  context_.submit_write(
      "the policy",
      [path, backup_path = get_backup_path(context_.config, path),
       content = encode_policy_state(state)] {
        // The directory of key_file may be read-only.
        if (std::error_code error; !write_file_atomically(backup_path, content))
          std::filesystem::remove(backup_path, error);
        return write_file_atomically(path, content);
      },
      [this, version = applied_.id.version,
       handlers = std::exchange(review_handlers_, {})](const Result<>& result) {
        --pending_save_count_;
        if (result && std::exchange(notified_version_, version) != version)
          services_.notify_loader();
        for (const CompletionHandler& handler : handlers) handler(result);
        schedule_review();
      });
}

nlohmann::json HostPolicy::describe_policy() const {
  const TimePoint current_time = get_current_time();
  nlohmann::json absent_units = nlohmann::json::array();
  for (const auto& [name, absence] : absences_)
    absent_units.push_back({{"service", name}, {"reason", absence.reason}});
  for (const auto& [name, reason] : uninstalled_reasons_) {
    if (is_uninstalled(name)) absent_units.push_back({{"service", name}, {"reason", reason}});
  }
  const bool is_in_force = settings_.policy && context_.config.follows_policy;
  return {{"version", is_in_force ? applied_.id.version : 0},
          {"newest_version", newest_.id.version},
          {"state", kPhaseNames.at(static_cast<std::size_t>(phase_))},
          {"remaining_delay_ms",
           phase_ == Phase::Waiting ? (std::max(due_time_, current_time) - current_time) / 1ms : 0},
          {"error", refusal_},
          {"absent_units", absent_units}};
}

std::vector<std::string> HostPolicy::list_unprotected_services() const {
  std::vector<std::string> names;
  for (const auto& [name, absence] : absences_) {
    if (absence.state == UnitState::Running) names.push_back(name);
  }
  return names;
}

std::vector<std::string> HostPolicy::list_warnings() const {
  std::vector<std::string> warnings;
  for (const auto& [name, absence] : absences_) {
    if (absence.state == UnitState::Running || absence.state == UnitState::Unknown)
      warnings.push_back(
          fmt::format("the policy's service={} is not adopted: {}", name, absence.reason));
  }
  if (!refusal_.empty())
    warnings.push_back(
        fmt::format("policy version={} is refused: {}", newest_.id.version, refusal_));
  if (!key_warning_.empty()) warnings.push_back(key_warning_);
  // The host's own file may have changed since.
  if (const Result<> check = settings_.policy ? check_policy(*settings_.policy) : Result<>();
      !check)
    warnings.push_back("the policy in force does not apply to " + check.error().message);
  return warnings;
}

}  // namespace tocsin
