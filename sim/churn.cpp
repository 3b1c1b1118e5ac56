#include "sim/churn.h"

#include <numeric>

namespace tocsin::sim {
namespace {

using namespace std::chrono_literals;
using overlay::DocumentKind;

// Of a real supplement with names of 16 bytes. The issuer's tests check the two deltas.
constexpr std::size_t kRecordBytes = 72;
constexpr std::size_t kAdmissionBytes = 84;
constexpr std::size_t kRemovalBytes = 14;
constexpr std::size_t kDeltaHeaderBytes = 128;
constexpr Duration kStep = 100ms;
// `tocsin join` waits until a host of the site has the revision, and then starts the agent.
constexpr Duration kJoinDelay = 3s;

std::size_t count_joins(const ChurnSettings& settings, Duration duration) {
  return settings.joins_per_minute * (duration / 1ms) / 60'000;
}

std::vector<HostSpec> add_joining_hosts(std::vector<HostSpec> hosts, std::size_t count,
                                        overlay::RandomGenerator& random) {
  for (const std::size_t first_count = hosts.size(); count > 0; --count)
    hosts.push_back(
        {.site_index = hosts[random.draw_index(first_count)].site_index, .is_counted = false});
  return hosts;
}

// Its first byte tells a delta from a document, and its last ones are the revision.
overlay::SharedBytes make_update(char type, std::size_t byte_count, std::uint64_t revision) {
  Bytes update(byte_count, type);
  append_big_endian(update, revision);
  return std::make_shared<const Bytes>(std::move(update));
}

}  // namespace

Churn::Churn(const WorldSettings& world, const std::vector<HostSpec>& hosts,
             const ChurnSettings& settings)
    : settings_(settings),
      random_(world.seed),
      initial_host_count_(hosts.size()),
      fleet_(world, add_joining_hosts(hosts, count_joins(settings, settings.duration), random_)),
      listed_hosts_(hosts.size()),
      admitted_host_count_(hosts.size()) {
  for (SimulatedHost& host : fleet_.get_hosts()) stores_.emplace_back(*this, host);
  std::iota(listed_hosts_.begin(), listed_hosts_.end(), 0);
  add_revision(0);
}

void Churn::add_revision(std::size_t delta_bytes) {
  std::vector<overlay::Member> members;
  members.reserve(listed_hosts_.size());
  for (const HostIndex host : listed_hosts_)
    members.push_back(fleet_.get_world().get_membership()->get_member(host));
  const Bytes roster =
      revisions_.empty() ? fleet_.sign_roster(members) : fleet_.sign_revision(members);
  revisions_.push_back({fleet_.get_rosters().find(roster),
                        make_update('S', members.size() * kRecordBytes, revisions_.size()),
                        make_update('D', delta_bytes, revisions_.size()), fleet_.get_time()});
}

void Churn::start_agents() { start_hosts(initial_host_count_); }

void Churn::start_hosts(HostIndex end_host) {
  const HostIndex first_host = std::exchange(started_host_count_, end_host);
  for (HostIndex host = first_host; host < end_host; ++host) {
    stores_[host].revision = stores_[host].first_revision = revisions_.size() - 1;
    fleet_.get_host(host).switch_roster(revisions_.back().roster);
    fleet_.get_host(host).set_document_store(stores_[host]);
    fleet_.get_host(host).start_agent(random_.draw_duration(kStep));
  }
}

void Churn::publish_revision() {
  const auto revision_count = static_cast<std::int64_t>(revisions_.size());
  const std::size_t end_host = std::min(
      fleet_.get_hosts().size(),
      initial_host_count_ + count_joins(settings_, revision_count * settings_.revision_interval));
  std::size_t delta_bytes = kDeltaHeaderBytes;
  for (; admitted_host_count_ < end_host; ++admitted_host_count_) {
    const auto departed = listed_hosts_.begin() + 1 +
                          static_cast<std::ptrdiff_t>(random_.draw_index(listed_hosts_.size() - 1));
    if (settings_.replaces_hosts && *departed < initial_host_count_) {
      fleet_.get_host(*departed).cut_power();
      listed_hosts_.erase(departed);
      delta_bytes += kRemovalBytes;
    }
    listed_hosts_.push_back(admitted_host_count_);
    delta_bytes += kAdmissionBytes;
  }
  add_revision(delta_bytes);
  overlay::Node& issuer = fleet_.get_host(0).get_node();
  stores_[0].offer_update(DocumentKind::Supplement, {}, *revisions_.back().delta);
  issuer.announce_documents(stores_[0], true, fleet_.get_time());
}

void Churn::run_interval(const std::function<void()>& on_step) {
  for (Duration elapsed = kStep; elapsed <= settings_.revision_interval; elapsed += kStep) {
    fleet_.run_for(kStep);
    if (elapsed >= std::min(kJoinDelay, settings_.revision_interval))
      start_hosts(admitted_host_count_);
    if (on_step) on_step();
  }
}

bool Churn::has_newest_revision(const SimulatedHost& host) const {
  const Store& store = stores_[host.get_index()];
  return store.is_lying || store.revision + 1 == revisions_.size();
}

Duration Churn::get_max_spread_time() const {
  return std::ranges::max_element(stores_, {}, &Store::max_spread_time)->max_spread_time;
}

std::size_t Churn::get_whole_download_count() const {
  std::size_t count = 0;
  for (const Store& store : stores_) count += store.whole_download_count;
  return count;
}

overlay::DocumentId Churn::Store::get_document_id(DocumentKind kind) {
  if (kind != DocumentKind::Supplement) return {};
  return {1, is_lying ? UINT32_MAX : revision};
}

overlay::SharedBytes Churn::Store::find_document(DocumentKind kind) {
  if (kind != DocumentKind::Supplement) return nullptr;
  return is_lying ? churn_.junk_ : churn_.revisions_[revision].document;
}

overlay::SharedBytes Churn::Store::find_delta(DocumentKind kind, const overlay::DocumentId& base) {
  if (kind != DocumentKind::Supplement || base.revision < first_revision ||
      base.revision >= revision)
    return nullptr;
  return churn_.revisions_[base.revision + 1].delta;
}

bool Churn::Store::offer_update(DocumentKind /*kind*/, const overlay::DocumentId& /*id*/,
                                Bytes update) {
  if (update.size() <= sizeof(std::uint64_t)) return false;
  const auto next =
      load_big_endian<std::uint64_t>(update.substr(update.size() - sizeof(std::uint64_t)));
  if (next <= revision || next >= churn_.revisions_.size()) return false;
  const Revision& offered = churn_.revisions_[next];
  const bool is_delta = next == revision + 1 && update == *offered.delta;
  if (!is_delta && update != *offered.document) return false;
  if (host_.is_honest()) {
    max_spread_time =
        std::max(max_spread_time, host_.get_time() - churn_.revisions_[revision + 1].time);
    whole_download_count += is_delta ? 0 : 1;
  }
  revision = next;
  if (!is_delta) first_revision = next;
  host_.schedule_roster(offered.roster);
  return true;
}

}  // namespace tocsin::sim
