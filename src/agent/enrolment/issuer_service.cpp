#include "agent/enrolment/issuer_service.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>

#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

// A crash sets the issuer's clocks back by at most this.
constexpr Duration kSaveInterval = 1min;
constexpr Duration kRetryInterval = 1s;
constexpr std::size_t kMaxRegistryBytes = std::size_t{256} << 20;

Path get_registry_path(const Config& config) { return config.data_directory / "issuer"; }

}  // namespace

IssuerService::IssuerService(const EnrolmentContext& context, const RosterUpdates& updates,
                             RevisionHandler on_revision)
    : context_(context),
      updates_(updates),
      on_revision_(std::move(on_revision)),
      timer_(context.io_context) {}

IssuerService::~IssuerService() {
  if (is_authorised_ && issuer_) save_state();
}

// A damaged file is set aside. That voids the tokens, and the roster supplies the hosts.
Result<IssuerRegistry> IssuerService::load_registry() const {
  const Path path = get_registry_path(context_.config);
  std::error_code error;
  if (!exists(path, error) && !error) return IssuerRegistry();
  TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(path, kMaxRegistryBytes));
  if (Result<IssuerRegistry> registry = decode_issuer_registry(encoding)) return registry;
  spdlog::error("{} is damaged, so its tokens are void", path.string());
  std::filesystem::rename(path, path.parent_path() / "damaged-issuer", error);
  return IssuerRegistry();
}

Issuer::Handlers IssuerService::make_handlers() {
  return {[this](const PublicKey& key, const Endpoint& address, const enrolment::Message& message) {
            context_.network.send_introduction(key, address, enrolment::encode_message(message));
          },
          [this](const PublicKey& key) {
            if (const auto index = context_.get_identity().roster->find_host(key))
              context_.node.offer_documents(*index, get_current_time());
          },
          [this](std::string_view action, const IssuerRegistry::Registration& entry) {
            context_.events.write_event("roster_changed",
                                        {{"action", action},
                                         {"name", entry.host.name},
                                         {"site", entry.host.site},
                                         {"address", to_string(entry.host.address)},
                                         {"token_id", entry.token_id}});
          }};
}

void IssuerService::set_roster(const RosterPointer& roster) {
  roster_ = roster;
  const PrivateKey& key = context_.get_identity().key;
  const std::optional<HostIndex> index = roster->find_host(key.get_public_key());
  is_authorised_ = index && roster->is_issuer(*index);
  if (is_authorised_ && issuer_) {
    issuer_->set_roster(roster);
  } else if (is_authorised_) {
    Result<IssuerRegistry> registry = load_registry();
    error_ = registry ? "" : registry.error().message;
    if (registry)
      issuer_.emplace(key, std::move(*registry), roster, make_handlers(), get_current_time());
  }
  // A saved registry that is two versions behind loses its tokens and expired hosts.
  if (issuer_ && issuer_->get_registry().roster_version != saved_roster_version_) save_state();
  schedule_run();
}

Result<Issuer*> IssuerService::get_issuer() {
  if (is_authorised_ && issuer_) {
    const TimePoint current_time = get_current_time();
    const overlay::LeaseState state = context_.node.get_status(current_time).lease_state;
    issuer_->advance_time(current_time, state != overlay::LeaseState::NoQuorum);
    save_token_expiries();
    return &*issuer_;
  }
  if (is_authorised_) return make_error("the issuer cannot start: {}", error_);
  const Supplement* const supplement = roster_->get_supplement();
  const auto index = supplement ? roster_->find_host(supplement->grant.issuer_key) : std::nullopt;
  if (!index) return make_error("this fleet has no issuer; see `tocsin issuer authorise --help`");
  return make_error("run this on the issuer, host={}", roster_->get_host(*index).name);
}

void IssuerService::handle_message(const PublicKey& sender, const Endpoint& source,
                                   const enrolment::Message& message) {
  if (!is_authorised_ || !get_issuer()) return;
  if (const auto* request = std::get_if<enrolment::Request>(&message))
    issuer_->handle_request(sender, source, *request);
  if (const auto* reply = std::get_if<enrolment::ProbeReply>(&message))
    issuer_->handle_probe_reply(sender, *reply);
  schedule_run();
}

void IssuerService::save_token_expiries() {
  const IssuerRegistry& registry = issuer_->get_registry();
  const auto has_just_expired = [&](const auto& item) {
    return item.second.expiry_time_ms > saved_run_time_ms_ &&
           item.second.expiry_time_ms <= registry.run_time_ms;
  };
  if (std::ranges::any_of(registry.tokens, has_just_expired)) save_state();
}

void IssuerService::schedule_run() {
  if (!is_authorised_ || unsaved_revision_) return;
  const TimePoint time = issuer_ && !has_waiting_revision() ? issuer_->get_next_time()
                                                            : get_current_time() + kRetryInterval;
  if (time >= run_time_) return;
  run_time_ = time;
  schedule_call(timer_, time, [this] { run_issuer(); });
}

void IssuerService::run_issuer() {
  run_time_ = overlay::kNever;
  if (!issuer_) return set_roster(RosterPointer(roster_));
  if (unsaved_revision_ || !get_issuer()) return;
  if (has_waiting_revision()) return schedule_run();
  Result<std::optional<Issuer::Revision>> revision = issuer_->make_revision();
  error_ = revision ? "" : revision.error().message;
  if (revision && *revision) {
    unsaved_revision_ = std::move(*revision);
    return save_revision();
  }
  if (get_current_time() >= save_time_) save_state();
  schedule_run();
}

void IssuerService::save_revision() {
  save_state([this](const Result<>& result) {
    if (!result)
      return schedule_call(timer_, get_current_time() + kRetryInterval,
                           [this] { save_revision(); });
    on_revision_(*std::exchange(unsaved_revision_, std::nullopt));
    schedule_run();
  });
}

// A write replaces a waiting one, so each includes the unsaved roster.
void IssuerService::save_state(BackgroundWriter::ResultHandler handler) {
  save_time_ = get_current_time() + kSaveInterval;
  saved_roster_version_ = issuer_->get_registry().roster_version;
  saved_run_time_ms_ = issuer_->get_registry().run_time_ms;
  context_.submit_write(
      "the issuer's registry",
      [config = context_.config, encoding = encode_issuer_registry(issuer_->get_registry()),
       roster = unsaved_revision_ ? unsaved_revision_->roster : nullptr]() -> Result<> {
        TOCSIN_RETURN_IF_ERROR(write_file_atomically(get_registry_path(config), encoding, 0600));
        return roster ? save_newer_roster(config, *roster) : Result<>();
      },
      std::move(handler));
  schedule_run();
}

std::vector<std::string> IssuerService::list_warnings() const {
  std::vector<std::string> warnings;
  if (is_authorised_ && !error_.empty()) warnings.push_back("the issuer admits no host: " + error_);
  if (is_authorised_ && issuer_ && issuer_->has_foreign_revision()) {
    warnings.emplace_back(
        "the fleet has a revision of the roster that this agent has not signed. Unless this host's "
        "disk was restored, the issuer's key is stolen: run `tocsin issuer revoke`");
  }
  if (is_authorised_ && issuer_ && issuer_->is_probation_stalled()) {
    const std::vector<std::string>& names = issuer_->get_unknown_hosts();
    warnings.push_back(fmt::format(
        "no probation ends, because {} listed hosts have never contacted the issuer, starting with "
        "{}: upgrade them to version 0.7.0, start them, or run `tocsin issuer remove`",
        names.size(), names.front()));
  }
  return warnings;
}

}  // namespace tocsin
