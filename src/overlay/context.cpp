#include "overlay/context.h"

#include "overlay/wan/datagrams.h"

namespace tocsin::overlay {

using namespace std::chrono_literals;

namespace {

constexpr std::uint64_t kUncountedDrawDivisor = 4;

}  // namespace

Duration compute_backoff(Duration initial, std::uint32_t exponent, Duration maximum) {
  return std::min(std::min(initial, maximum) * (1 << std::min(exponent, 16U)), maximum);
}

Duration compute_penalty_duration(std::uint32_t previous_count) {
  return compute_backoff(2s, 2 * previous_count, 2min);
}

Peer& Context::get_peer(HostIndex index) {
  Peer* peer = peers.find_peer(index);
  if (peer == nullptr) {
    peer = &peers.add_peer(index, !membership->is_same_site(self, index));
    peer->account = &get_account(get_host_id(index));
  }
  return *peer;
}

Account& Context::get_account(HostId host_id) {
  Account& account = accounts[host_id];
  account.last_use_time = current_time;
  return account;
}

bool Context::is_muted(const Peer& peer) const {
  return counters.penalty_count > 0 && peer.account->mute_end_time > current_time;
}

bool Context::is_muted(HostIndex index) const {
  const auto account = accounts.find(get_host_id(index));
  return account != accounts.end() && account->second.mute_end_time > current_time;
}

bool Context::is_throttled(const Peer& peer) const {
  return is_muted(peer) ||
         (counters.penalty_count > 0 && peer.account->throttle_end_time > current_time);
}

bool Context::lacks_working_link(const Peer& peer) const {
  return peer.interest >= Interest::Repair && !is_muted(peer) &&
         (!peer.is_ready() || network.is_delivery_stalled(peer.index));
}

void Context::expire_accounts() {
  // By then every budget of an account is full and every count has expired.
  constexpr Duration kRetention = 20min;
  for (const auto& peer : peers) peer->account->last_use_time = current_time;
  std::erase_if(accounts, [&](const auto& account) {
    const Duration unused_time = current_time - account.second.last_use_time;
    return unused_time > kRetention || (unused_time > 0s && account.second.is_blank(current_time));
  });
}

void Context::penalise_host(HostId host_id) {
  ++counters.penalty_count;
  Account& account = get_account(host_id);
  const std::uint32_t previous_count = account.penalty_count.add_event(current_time);
  account.mute_end_time = current_time + compute_penalty_duration(previous_count);
}

HostIndex Context::draw_site_host(std::size_t site_index) {
  const auto& counted_hosts = membership->get_counted_site_hosts(site_index);
  const auto& hosts = counted_hosts.empty() || random.draw_index(kUncountedDrawDivisor) == 0
                          ? membership->get_site_hosts(site_index)
                          : counted_hosts;
  return hosts.empty() ? self : hosts[random.draw_index(hosts.size())];
}

HostIndex Context::draw_remote_host() {
  const std::size_t own_site = membership->get_member(self).site_index;
  const std::size_t site_count = membership->get_site_count();
  if (site_count <= 1) return self;
  std::vector<std::size_t> sites;
  for (std::size_t site = 0; site < site_count; ++site) {
    if (site != own_site && !membership->get_counted_site_hosts(site).empty())
      sites.push_back(site);
  }
  if (sites.empty() || random.draw_index(kUncountedDrawDivisor) == 0)
    return draw_site_host((own_site + 1 + random.draw_index(site_count - 1)) % site_count);
  return draw_site_host(sites[random.draw_index(sites.size())]);
}

std::size_t Context::count_sharing_hosts() const {
  const Member& member = membership->get_member(self);
  return member.is_counted ? membership->get_counted_site_hosts(member.site_index).size()
                           : membership->get_site_size(self);
}

const LocalService* Context::find_service(std::string_view name) const {
  for (const LocalService& service : services) {
    if (service.build.service == name) return &service;
  }
  return nullptr;
}

bool Context::runs_claimed_build(const Claim& claim) const {
  const LocalService* service = find_service(claim.service);
  return service != nullptr && service->build.build_id == claim.build_id;
}

bool Context::can_prove_claim(const Claim& claim) const {
  return runs_claimed_build(claim) && !find_service(claim.service)->has_sandbox_failure();
}

bool Context::is_service_open(std::string_view name) const {
  const LocalService* service = find_service(name);
  return service != nullptr ? service->is_open : is_lease_open;
}

std::vector<ServiceKeys> Context::list_verifiable_services() const {
  std::vector<ServiceKeys> keys;
  for (const LocalService& service : services) {
    if (!service.has_sandbox_failure()) keys.push_back(service.keys);
  }
  return keys;
}

std::optional<Record> Context::load_record(LogKind log, std::uint64_t sequence) {
  std::optional<Record> record = logs[log].find_record(sequence);
  if (!record || log == LogKind::Relayed) return record;
  std::optional<Bytes> encoded_alert = host.load_alert(record->alert_id);
  if (!encoded_alert) return std::nullopt;
  record->alert_bytes = encoded_alert->size();
  record->encoded_alert = std::move(*encoded_alert);
  return record;
}

void Context::sign_record(LogKind log, Record& record) {
  if (!record.signature.empty()) return;
  const std::uint64_t sequence = record.sequence & ~wan::kCompressedSequenceBit;
  record.signature = logs[log].find_record(sequence).value().signature;
  if (!record.signature.empty()) return;
  record.signature = network.sign_statement(encode_statement(record));
  logs[log].set_signature(sequence, record.signature);
}

void Context::send_message(const Peer& peer, const Message& message) {
  send_encoded_message(peer, encode_message(message));
}

void Context::send_encoded_message(const Peer& peer, ByteView encoding) {
  ++counters.sent_message_count;
  network.send_message(peer.index, encoding);
}

}  // namespace tocsin::overlay
