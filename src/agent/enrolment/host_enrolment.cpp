#include "agent/enrolment/host_enrolment.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>

#include "agent/policy/host_policy.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using overlay::DocumentKind;

// Each adoption rebuilds the overlay's layout, and each save writes the whole roster.
constexpr Duration kAdoptionIntervalPerHost = 20us;
constexpr Duration kSaveIntervalPerHost = 2ms;
// Hosts get a revision at different times, so their budgets differ by a moment.
constexpr Duration kMinReportedWait = 30s;
constexpr std::size_t kMinCountedHostCount = 3;  // For one of them to be down.

}  // namespace

HostEnrolment::HostEnrolment(const EnrolmentContext& context, HostPolicy& policy,
                             RosterAdopter adopt_roster)
    : context_(context),
      policy_(policy),
      adopt_roster_(std::move(adopt_roster)),
      updates_(context.get_identity().roster),
      issuer_(context, updates_,
              [this](Issuer::Revision revision) {
                updates_.install_roster(revision.roster, std::move(revision.delta),
                                        get_current_time());
                if (updates_.get_accepted_roster() == revision.roster)
                  saved_roster_ = revision.roster;
                std::ignore = adopt_accepted_roster();
                announce_documents(true);
              }),
      transfer_(context,
                [this](Bytes encoding) {
                  if (offer_supplement(std::move(encoding))) announce_documents(false);
                }),
      saved_roster_(context.get_identity().roster),
      adoption_timer_(context.io_context),
      save_timer_(context.io_context) {}

HostEnrolment::~HostEnrolment() {
  if (saved_roster_ != context_.get_identity().roster) save_roster();
}

void HostEnrolment::start() {
  counted_host_count_ = count_counted_hosts(*context_.get_identity().roster);
  issuer_.set_roster(updates_.get_accepted_roster());
  renewal_.follow_roster(true);
  transfer_.follow_roster();
  announce_documents(false);
}

Result<> HostEnrolment::install_roster(const RosterPointer& roster, bool is_saved) {
  if (!roster->is_newer_than(*updates_.get_accepted_roster())) return {};
  updates_.install_roster(roster, {}, get_current_time());
  if (is_saved) saved_roster_ = roster;
  save_time_ = {};
  Result<> result = adopt_accepted_roster();
  announce_documents(is_saved);
  return result;
}

void HostEnrolment::announce_documents(bool is_origin) {
  context_.node.announce_documents(*this, is_origin, get_current_time());
}

void HostEnrolment::handle_introduction(const PublicKey& sender, const Endpoint& source,
                                        ByteView payload) {
  const Result<enrolment::Message> message = enrolment::decode_message(payload);
  if (!message) return;
  if (const auto* content = std::get_if<enrolment::SupplementMessage>(&*message))
    return transfer_.handle_message(sender, source, *content);
  issuer_.handle_message(sender, source, *message);
  renewal_.handle_message(sender, source, *message);
}

// The Node may be calling, so the adoption waits for the event loop.
void HostEnrolment::schedule_adoption() {
  const bool is_new = updates_.get_accepted_roster() != context_.get_identity().roster;
  schedule_call(adoption_timer_, is_new ? adoption_time_ : updates_.get_ready_time(), [this] {
    updates_.accept_ready_roster(get_current_time());
    if (const Result<> result = adopt_accepted_roster(); !result)
      spdlog::warn("the fleet has a newer roster: {}", result.error().message);
  });
}

Result<> HostEnrolment::adopt_accepted_roster() {
  const RosterPointer roster = updates_.get_accepted_roster();
  const TimePoint current_time = get_current_time();
  adoption_time_ = current_time + roster->get_host_count() * kAdoptionIntervalPerHost;
  Result<> result = adopt_roster_(roster);
  is_listed_ = result.has_value();
  counted_host_count_ = count_counted_hosts(*context_.get_identity().roster);
  issuer_.set_roster(roster);
  renewal_.follow_roster(is_listed_);
  transfer_.follow_roster();
  if (saved_roster_ != context_.get_identity().roster)
    schedule_call(save_timer_, save_time_, [this] { save_roster(); });
  schedule_call(adoption_timer_, updates_.get_ready_time(), [this] { schedule_adoption(); });
  return result;
}

void HostEnrolment::save_roster(BackgroundWriter::ResultHandler handler) {
  save_timer_.cancel();
  if (handler && context_.get_identity().roster->get_revision() == 0) return handler({});
  saved_roster_ = context_.get_identity().roster;
  save_time_ = get_current_time() + saved_roster_->get_host_count() * kSaveIntervalPerHost;
  context_.submit_write(
      "the new roster",
      [config = context_.config, roster = saved_roster_] {
        return save_newer_roster(config, *roster);
      },
      std::move(handler));
}

overlay::DocumentId HostEnrolment::get_document_id(DocumentKind kind) {
  if (kind == DocumentKind::Supplement) return updates_.get_supplement_id();
  if (kind == DocumentKind::Roster) return {updates_.get_newest_roster()->get_version()};
  return policy_.get_document(kind).id;
}

overlay::SharedBytes HostEnrolment::find_document(DocumentKind kind) {
  const RosterPointer& roster = updates_.get_newest_roster();
  if (kind == DocumentKind::Roster) return {roster, &roster->get_encoding()};
  if (kind != DocumentKind::Supplement) return policy_.get_document(kind).encoding;
  if (roster->get_supplement() == nullptr) return nullptr;
  return {roster, &roster->get_supplement()->encoding};
}

overlay::SharedBytes HostEnrolment::find_delta(DocumentKind kind, const overlay::DocumentId& base) {
  return kind == DocumentKind::Supplement ? updates_.find_delta(base) : nullptr;
}

bool HostEnrolment::needs_document(DocumentKind kind, const overlay::DocumentId& id) {
  if (kind == DocumentKind::AppliedPolicy) return policy_.needs_applied_policy(id);
  return get_document_id(kind) < id && (kind == DocumentKind::Policy ||
                                        id.version == updates_.get_newest_roster()->get_version());
}

bool HostEnrolment::offer_update(DocumentKind kind, const overlay::DocumentId& id, Bytes update) {
  if (kind == DocumentKind::Supplement) return offer_supplement(std::move(update));
  if (kind == DocumentKind::AppliedPolicy)
    return policy_.offer_applied_policy(id, update).has_value();
  // The same bytes may just have come as a peer's AppliedPolicy.
  return policy_.offer_policy(update) || policy_.get_document(kind).id == id;
}

bool HostEnrolment::offer_supplement(Bytes update) {
  if (!updates_.offer_update(std::move(update), get_current_time())) return false;
  // If the issuer is the only witness that a returning host knows, nobody else can confirm what it
  // has missed. It then trusts the signature, as a joining host does.
  const Roster& accepted = *updates_.get_accepted_roster();
  const auto issuer =
      accepted.find_host(updates_.get_newest_roster()->get_supplement()->grant.issuer_key);
  if (transfer_.is_catching_up() && issuer && accepted.get_host(*issuer).is_counted() &&
      count_counted_hosts(accepted) == 1)
    updates_.install_roster(RosterPointer(updates_.get_newest_roster()), {}, get_current_time());
  schedule_adoption();
  return true;
}

std::optional<overlay::DocumentStore::ConfirmationGoal> HostEnrolment::select_confirmation_goal() {
  const std::optional<overlay::DocumentDigest> digest = updates_.select_confirmation_goal();
  if (!digest) return std::nullopt;
  const PublicKey& issuer_key = updates_.get_newest_roster()->get_supplement()->grant.issuer_key;
  return ConfirmationGoal{*digest, context_.get_identity().roster->find_host(issuer_key)};
}

void HostEnrolment::handle_confirmation() {
  updates_.handle_confirmation(get_current_time());
  schedule_adoption();
}

nlohmann::json HostEnrolment::describe_enrolment() const {
  const Roster& roster = *context_.get_identity().roster;
  const Supplement* const supplement = roster.get_supplement();
  const auto issuer = supplement ? roster.find_host(supplement->grant.issuer_key) : std::nullopt;
  return {{"issuer", issuer ? roster.get_host(*issuer).name : ""},
          {"revision", roster.get_revision()},
          {"renewal_error", renewal_.get_refusal()},
          {"newest_revision", updates_.get_newest_roster()->get_revision()},
          {"on_probation", context_.get_own_host().is_on_probation}};
}

std::string HostEnrolment::describe_witness_shortage() const {
  const Roster& roster = *context_.get_identity().roster;
  if (roster.get_revision() <= 1 ||
      counted_host_count_ >= std::min<std::size_t>(kMinCountedHostCount, roster.get_host_count()))
    return "";
  return fmt::format(
      "the fleet has only {}, and enforced services hold their input while {} is down. Wait for "
      "the probations to end, or run `tocsin issuer authorise --new-hosts confirm`",
      counted_host_count_ == 1 ? "one witness" : "two witnesses",
      counted_host_count_ == 1 ? "it" : "either");
}

std::vector<std::string> HostEnrolment::list_warnings() const {
  std::vector<std::string> warnings = issuer_.list_warnings();
  if (!is_listed_) warnings.emplace_back("the fleet's newest roster does not list this host");
  if (!renewal_.get_refusal().empty()) {
    warnings.push_back(
        fmt::format("the issuer does not renew this host: {}. To join again, stop "
                    "the agent and run `tocsin join`",
                    renewal_.get_refusal()));
  }
  if (const std::optional<RosterHost> issuer = renewal_.find_silent_issuer()) {
    warnings.push_back(
        fmt::format("the issuer, host={}, does not answer. If this host has expired and the issuer "
                    "was replaced "
                    "since, stop the agent and run `tocsin join`",
                    issuer->name));
  }
  const bool holds_input =
      std::ranges::any_of(context_.config.services, [](const ServiceConfig& service) {
        return service.guard.mode == GuardMode::Enforce &&
               service.guard.gate_policy == GatePolicy::Hold;
      });
  if (std::string shortage = describe_witness_shortage(); holds_input && !shortage.empty())
    warnings.push_back(std::move(shortage));
  if (holds_input && counted_host_count_ >= kMinCountedHostCount &&
      updates_.get_accepted_roster()->get_revision() > 0) {
    const overlay::NodeStatus node = context_.node.get_status(get_current_time());
    if (node.heard_witnesses.size() == node.witness_quorum) {
      warnings.push_back(fmt::format(
          "only {} witnesses are heard, so input waits if one more stops. Start the others, or run "
          "`tocsin issuer remove` for them",
          node.witness_quorum));
    }
  }
  const TimePoint ready_time = updates_.get_ready_time();
  if (ready_time != overlay::kNever && ready_time > get_current_time() + kMinReportedWait) {
    warnings.push_back(fmt::format(
        "the issuer's changes exceed its grant, and wait for {} s or for the witnesses' "
        "confirmation. Unless this host was away, the issuer's key may be stolen",
        (ready_time - get_current_time()) / 1s));
  }
  return warnings;
}

}  // namespace tocsin
