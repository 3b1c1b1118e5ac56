// The members of Issuer that answer hosts.
#include "enrolment/issuer.h"
#include "platform/random.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using enrolment::Deferral;
using enrolment::Refusal;

constexpr Duration kCookieInterval = 1min;
constexpr Duration kProbeInterval = 400ms;
constexpr Duration kProbeTimeout = 4s;
constexpr int kMinProbeCount = 8;
constexpr Duration kMoveInterval = 30s;
constexpr Duration kUploadByteInterval = 31us;
constexpr Duration kUploadBurst = 8s;
constexpr std::size_t kPeerCount = 8;
constexpr std::size_t kKeyPrefixBytes = 8;
constexpr std::size_t kSupplementReserveBytes = std::size_t{1} << 20;

Deferral make_deferral(Duration delay, std::string reason) {
  return {0, static_cast<std::uint32_t>(std::clamp<Duration>(delay, 20ms, 24h) / 1ms),
          std::move(reason)};
}

template <typename... Arguments>
Refusal make_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {0, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace

void Issuer::handle_request(const PublicKey& key, const Endpoint& source,
                            const enrolment::Request& request) {
  const enrolment::Cookie cookie = compute_cookie(key, source, current_time_);
  if (request.cookie != cookie &&
      request.cookie != compute_cookie(key, source, current_time_ - kCookieInterval)) {
    return handlers_.send_message(key, source, enrolment::Challenge{request.request_id, cookie});
  }
  const Objection objection = request.token_secret.empty() ? renew_host(key, source, request)
                                                           : join_host(key, source, request);
  enrolment::Message reply =
      objection ? *objection : make_admission(registry_.hosts.at(key), request);
  std::visit(
      [&](auto& content) {
        if constexpr (requires { content.request_id; }) content.request_id = request.request_id;
      },
      reply);
  handlers_.send_message(key, source, reply);
}

void Issuer::handle_probe_reply(const PublicKey& key, const enrolment::ProbeReply& reply) {
  const auto probe = probes_.find(key);
  if (probe != probes_.end() && probe->second.nonce == reply.nonce)
    probe->second.is_answered = true;
}

enrolment::Cookie Issuer::compute_cookie(const PublicKey& key, const Endpoint& source,
                                         TimePoint time) const {
  Bytes input = cookie_secret_ + Bytes(key.get_bytes());
  append_big_endian<std::uint64_t>(input, time.time_since_epoch() / kCookieInterval);
  return shorten_digest(compute_sha256(input + to_string(source)));
}

Issuer::Objection Issuer::join_host(const PublicKey& key, const Endpoint& source,
                                    const enrolment::Request& request) {
  const std::string token_id = compute_token_id(request.token_secret);
  const auto item = registry_.tokens.find(token_id);
  if (item == registry_.tokens.end() ||
      item->second.secret_digest != compute_sha256(request.token_secret).as_bytes())
    return make_refusal("the issuer has no token with id={}", token_id);
  IssuerRegistry::TokenRecord& token = item->second;
  const RosterHost host{
      request.name, token.site, {source.address, request.port}, key, request.is_intermittent != 0};
  if (const Result<> result = validate_roster_hosts({host}); !result)
    return Refusal{0, result.error().message.substr(0, 1024)};

  const auto known = registry_.hosts.find(key);
  const bool is_member =
      known != registry_.hosts.end() && known->second.state == HostState::Active &&
      known->second.host.name == host.name && known->second.host.site == host.site &&
      (known->second.host.is_intermittent || !host.is_intermittent);
  // A repeated request does not use the token again.
  if (const std::string fault = find_token_fault(token);
      !fault.empty() && !(is_member && known->second.token_id == token_id && token.is_revoked == 0))
    return make_refusal("the token with id={} is {}", token_id, fault);
  if (is_member) return move_host(known->second, host.address);
  if (known != registry_.hosts.end() && !is_removal_complete(known->second) &&
      !get_grant().allows_site(known->second.host.site))
    return make_refusal("this host belongs to site={}, which is not the issuer's",
                        known->second.host.site);
  if (Objection objection = check_site_has_relay(host.site)) return objection;
  if (Objection objection = admit_host(host, source, true)) return objection;
  ++token.use_count;
  registry_.hosts.at(key).token_id = token_id;
  return {};
}

// A witness before version 0.7.0 answers only hosts of the operator's roster, so a joined host
// needs one of those in its site to relay the lease.
Issuer::Objection Issuer::check_site_has_relay(const std::string& site) const {
  if (3 * unknown_names_.size() <= counted_host_count_) return {};
  const auto can_relay = [&](const auto& item) {
    const Registration& entry = item.second;
    return entry.host.site == site && entry.state == HostState::Active &&
           (entry.contact == Contact::Renewed || item.first == key_.get_public_key()) &&
           roster_->get_base()->find_host(item.first);
  };
  if (std::ranges::any_of(registry_.hosts, can_relay)) return {};
  if (!are_renewals_overdue()) return make_deferral(1s, "the issuer waits for the listed hosts");
  return make_refusal(
      "a host of site={} would get no lease, because {} listed hosts have never contacted the "
      "issuer and may run a version before 0.7.0. Upgrade them, or a listed host of that site",
      site, unknown_names_.size());
}

Issuer::Objection Issuer::renew_host(const PublicKey& key, const Endpoint& source,
                                     const enrolment::Request& request) {
  const auto item = registry_.hosts.find(key);
  if (item == registry_.hosts.end() || item->second.state == HostState::Removed)
    return make_refusal("the issuer has removed this host, or does not know it");
  Registration& entry = item->second;
  entry.contact = Contact::Renewed;
  entry.renewal_time_ms = registry_.lease_time_ms;
  RosterHost host = entry.host;
  if (request.port != 0) host.address = {source.address, request.port};
  host.is_installed = true;
  if (entry.state == HostState::Expired) return admit_host(host, source, false);
  if (host.address != entry.host.address) return move_host(entry, host.address);
  // An absent host that must wait for the rate loses nothing, and tries again with each renewal.
  if (!entry.host.is_installed && get_grant().allows_site(host.site) &&
      (is_in_roster(host) || !check_renewal_rate()))
    activate_host(host);
  return {};
}

// Any host can move or return, so those changes leave half of the rate to joins.
Issuer::Objection Issuer::check_renewal_rate() const {
  return check_rate({.admission_count = 1 + get_grant().rate.count / 2});
}

Issuer::Objection Issuer::move_host(Registration& entry, const Endpoint& address) {
  if (address == entry.host.address) return {};
  if (!get_grant().allows_site(entry.host.site))
    return make_refusal("the issuer may not move a host of site={}", entry.host.site);
  if (const auto move = move_times_.find(entry.host.public_key); move != move_times_.end())
    return make_deferral(move->second - current_time_, "this host has just changed its address");
  if (Objection objection = check_renewal_rate()) return objection;
  const Liveness liveness = probe_host(entry.host);
  if (liveness == Liveness::Running) {
    return make_refusal(
        "this host is a clone, because an agent with its key runs at {}; delete its key_file",
        to_string(entry.host.address));
  }
  if (liveness == Liveness::Unknown)
    return make_deferral(kProbeInterval, "the issuer checks whether the former address answers");
  probes_.erase(entry.host.public_key);
  move_times_[entry.host.public_key] = current_time_ + kMoveInterval;
  RosterHost host = entry.host;
  host.address = address;
  activate_host(host);
  return {};
}

Issuer::Objection Issuer::admit_host(const RosterHost& host, const Endpoint& source,
                                     bool may_replace) {
  const ByteView prefix = host.public_key.get_bytes().substr(0, kKeyPrefixBytes);
  const auto similar = registry_.hosts.lower_bound(
      PublicKey::from_bytes(Bytes(prefix).append(kPublicKeyBytes - kKeyPrefixBytes, '\0')).value());
  if (similar != registry_.hosts.end() && similar->first != host.public_key &&
      similar->first.get_bytes().starts_with(prefix))
    return make_refusal("another host's key starts like this one's; generate a new key");
  if (host.public_key == key_.get_public_key()) return make_refusal("this is the issuer's key");
  if (roster_->get_host_count() + pending_keys_.size() >= kMaxRosterHostCount ||
      roster_->get_supplement()->encoding.size() + kSupplementReserveBytes > kMaxRosterBytes)
    return make_refusal("the roster is full");

  const auto find_holder = [&](const auto& keys, const std::string& text) -> Registration* {
    const auto item = keys.find(text);
    if (item == keys.end() || item->second == host.public_key) return nullptr;
    return &registry_.hosts.at(item->second);
  };
  Registration* const namesake = find_holder(keys_by_name_, host.name);
  Registration* occupant = find_holder(keys_by_address_, to_string(host.address));
  const auto is_replaceable = [&](const Registration& entry) {
    return may_replace && entry.host.site == host.site && entry.contact != Contact::Unknown &&
           entry.host.public_key != key_.get_public_key();
  };
  if (namesake != nullptr && !is_replaceable(*namesake)) {
    return make_refusal(
        "name={} belongs to a host of site={}; pass another --name, or run `tocsin issuer remove` "
        "on "
        "the issuer",
        host.name, namesake->host.site);
  }
  RosterChange change{.admission_count = 1};
  if (namesake != nullptr) {
    const Liveness liveness = probe_host(namesake->host);
    if (liveness == Liveness::Running)
      return make_refusal("name={} belongs to a host that is running; pass another --name",
                          host.name);
    if (liveness == Liveness::Unknown)
      return make_deferral(kProbeInterval, "the issuer checks whether the former host runs");
    add_change({namesake->host, HostState::Removed}, change);
  }
  if (Objection objection = check_rate(change)) return objection;
  if (namesake != nullptr) set_host_state(*namesake, HostState::Removed);
  // The request came from its address, so it has moved or gone. If it runs, it returns by itself.
  if (occupant != nullptr && occupant != namesake && source == host.address &&
      is_replaceable(*occupant))
    set_host_state(*occupant, HostState::Expired);
  activate_host(host);
  return {};
}

Issuer::Objection Issuer::check_rate(RosterChange change) const {
  for (const PublicKey& key : pending_keys_) {
    const Registration& entry = registry_.hosts.at(key);
    change.admission_count += entry.state == HostState::Active && entry.host.is_installed ? 1 : 0;
  }
  const Duration delay = get_delay(change);
  if (delay <= 0s) return {};
  if (get_delay({.lost_counted_count = change.lost_counted_count}) == delay)
    return make_deferral(delay,
                         "half of the counted hosts have left within one probation, so the former "
                         "host keeps its name: pass another --name, or have the operator run "
                         "`tocsin issuer authorise --new-hosts confirm`");
  return make_deferral(delay,
                       fmt::format("the issuer has reached rate={}", to_string(get_grant().rate)));
}

// The joining host's repeated requests drive the probes.
Issuer::Liveness Issuer::probe_host(const RosterHost& host) {
  const auto item =
      probes_.try_emplace(host.public_key, PendingProbe{generate_random_uint64(), current_time_})
          .first;
  PendingProbe& probe = item->second;
  if (probe.is_answered) {
    probes_.erase(item);
    return Liveness::Running;
  }
  if (current_time_ < probe.send_time + kProbeInterval / 2) return Liveness::Unknown;
  if (probe.send_count >= kMinProbeCount && current_time_ >= probe.start_time + kProbeTimeout)
    return Liveness::Silent;
  ++probe.send_count;
  probe.send_time = current_time_;
  handlers_.send_message(host.public_key, host.address, enrolment::Probe{probe.nonce});
  return Liveness::Unknown;
}

enrolment::Message Issuer::make_admission(const Registration& entry,
                                          const enrolment::Request& request) {
  const RosterHost& host = entry.host;
  if (!is_in_roster(host))
    return make_deferral(revision_time_ - current_time_,
                         "the issuer has not signed the roster yet");
  enrolment::Admission admission{.host_count = roster_->get_host_count()};
  if (request.token_secret.empty()) return admission;

  const std::uint16_t site_index = roster_->get_site_index(*roster_->find_host(host.public_key));
  const HostIndex first_index = generate_random_uint64() % admission.host_count;
  for (HostIndex count = 0; count < admission.host_count && admission.peers.size() < kPeerCount;
       ++count) {
    const HostIndex index = (first_index + count) % admission.host_count;
    if (roster_->get_site_index(index) != site_index) continue;
    const RosterHost peer = roster_->get_host(index);
    if (peer.public_key != host.public_key &&
        (roster_->is_issuer(index) ||
         registry_.hosts.at(peer.public_key).contact == Contact::Renewed)) {
      admission.peers.push_back(
          {enrolment::to_wire_host(peer).key, peer.address.address, peer.address.port});
    }
  }
  if (!admission.peers.empty() && request.needs_documents == 0) return admission;

  // The first host of a site fetches the documents over the WAN, at 32 kB/s for all such hosts.
  if (upload_time_ > current_time_ + kUploadBurst) {
    return make_deferral(std::min<Duration>(upload_time_ - kUploadBurst - current_time_, 10s),
                         "the issuer is sending the roster to other new sites");
  }
  const auto byte_count = static_cast<std::int64_t>(roster_->get_encoding().size() +
                                                    roster_->get_supplement()->encoding.size());
  upload_time_ = std::max(upload_time_, current_time_) + byte_count * kUploadByteInterval;
  handlers_.offer_documents(host.public_key);
  admission.peers.clear();
  return admission;
}

}  // namespace tocsin
