#include "overlay/node.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "overlay/directive_exchange.h"
#include "overlay/documents/document_exchange.h"
#include "overlay/fleet_query/fleet_query.h"
#include "overlay/flood/log_receiver.h"
#include "overlay/lease/lease.h"
#include "overlay/test_alert_flood.h"
#include "overlay/topology/roster_downloader.h"
#include "overlay/topology/roster_uploader.h"
#include "overlay/topology/topology.h"

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTopologyDelay = 100ms;  // Coalesces link changes.

}  // namespace

// Owns the components, and routes each event to those that it concerns.
class Node::Components {
 public:
  explicit Components(Context initial_context)
      : context(std::move(initial_context)),
        checks(context,
               {.on_covered = [this](const Record& record) { router.relay_covered_record(record); },
                .on_unchecked_forward = std::bind_front(&Components::forward_unchecked_alert, this),
                .on_unchecked_failure = [this] { sender.request_proofs(); },
                .on_progress = [this] { handle_check_progress(); }}) {}

  // Runs `handle_event`, then the components that are due, and sets the timer.
  template <typename Handler>
  void process_event(TimePoint current_time, const Handler& handle_event) {
    context.current_time = current_time;
    handle_event();
    const auto components = std::to_array<Component*>(
        {&directives, &checks, &relay, &receiver, &sender, &wan.downloader, &wan.broadcaster,
         &wan.reconciler, &wan.summaries, &wan.stripes, &tests, &roster, &roster_uploader,
         &documents, &query.querier, &query.server, &lease, &topology, &links});
    while (std::any_of(components.begin(), components.end(), std::mem_fn(&Component::run_if_due))) {
    }
    TimePoint deadline = kNever;
    for (const Component* component : components) {
      deadline = std::min(deadline, component->get_due_time());
    }
    if (std::exchange(timer_deadline_, deadline) != deadline) context.network.set_timer(deadline);
  }

  void handle_timer() {
    timer_deadline_ = kNever;
    update_sandbox_states();
    if (context.current_time < next_account_expiry_time_) return;
    next_account_expiry_time_ = context.current_time + 1min;
    context.expire_accounts();
  }

  Result<> handle_message(HostIndex index, ByteView encoding) {
    Peer* peer = context.peers.find_peer(index);
    if (peer == nullptr || peer->phase < LinkPhase::Connected) return {};
    ++context.counters.received_message_count;
    auto& budget = peer->account->message_budget;
    if (!budget.try_take_tokens(context.current_time, count_tokens(encoding.size()))) {
      ++context.counters.rate_limited_message_count;
      reject_peer(*peer);
      return {};
    }
    Result<> result = dispatch_message(*peer, encoding);
    if (result) return result;
    ++context.counters.malformed_message_count;
    // The link stays open, because the peer could answer its closure with a handshake.
    budget.take_tokens(context.current_time, kConnectionTokenCount);
    if (!peer->is_ready()) reject_peer(*peer);
    if (context.is_muted(*peer)) return {};
    context.penalise_host(context.get_host_id(index));
    return result;
  }

  void handle_datagram(std::optional<HostIndex> sender, ByteView payload) {
    if (sender && DirectiveExchange::is_own_datagram(payload))
      return directives.handle_datagram(*sender, payload);
    if (sender && DocumentExchange::is_own_datagram(payload))
      return documents.handle_datagram(*sender, payload);
    if (sender && fleet_query::is_query_datagram(payload))
      return query.handle_datagram(*sender, payload);
    if (wan::is_wan_datagram(payload)) return wan.handle_datagram(sender, payload);
    if (lease::is_lease_datagram(payload) && lease.handle_datagram(sender, payload)) return;
    ++context.counters.malformed_message_count;
  }

  void publish_record(const Record& record, bool is_origin) {
    const bool is_new_bug = !context.logs.verified.contains_key(compute_claim_key(record.claim));
    if (is_new_bug) catch_up_monitor.record_new_bug();
    if (!router.publish_record(record)) return;
    auto role = wan::SpreadRole::Other;
    if (record.is_in_origin_site && is_new_bug) role = wan::SpreadRole::OriginSite;
    if (is_origin) role = wan::SpreadRole::Origin;
    wan.spread_newest_record(LogKind::Verified, record.encoded_alert, role);
    if (is_new_bug) wan.stripes.handle_new_bug(record.encoded_alert, is_origin);
  }

  void forward_unchecked_alert(const Record& source, HostIndex excluded_peer) {
    const Record record{
        .sequence = 1,
        .alert_id = source.alert_id,
        .claim = source.claim,
        .encoded_alert = compress_alert(source.encoded_alert).value_or(source.encoded_alert),
        .is_in_origin_site = source.is_in_origin_site};
    if (record.encoded_alert.size() > context.settings.max_wan_push_bytes) return;
    wan.broadcaster.spread_unchecked_alert(record, excluded_peer);
    sender.push_unchecked_alert(record, excluded_peer);
  }

  void reject_peer(Peer& peer) {
    links.reject_peer(peer);
    handle_link_loss();
  }

  void handle_link_loss() {
    topology.schedule_run(kTopologyDelay);
    lease.handle_catch_up_progress();
  }

  void handle_check_progress() {
    receiver.schedule_run();
    lease.handle_catch_up_progress();
  }

  void update_sandbox_states() {
    bool has_changed = false;
    for (LocalService& service : context.services) {
      const bool has_failure = context.host.has_sandbox_failure(service.build.service);
      if (has_failure == service.has_sandbox_failure()) continue;
      service.sandbox_failure_time = has_failure ? context.current_time : kNever;
      has_changed = true;
    }
    if (!has_changed) return;
    checks.review_deferred_alerts();
    // Peers sign what this host must now relay, and it may have dropped what it can now check.
    links.broadcast_hello();
    fetch_alerts_again();
  }

  void fetch_alerts_again() {
    router.resubmit_relayed_log();
    receiver.reset_cursors();
    wan.handle_service_change();
  }

  // Returns whether a name or build is new.
  bool replace_services(std::vector<ServiceBuild> builds) {
    assert(builds.size() <= kMaxServiceCount);
    std::vector<LocalService> previous = std::exchange(context.services, {});
    bool has_new_build = false;
    for (ServiceBuild& build : builds) {
      if (const auto same = std::ranges::find(previous, build, &LocalService::build);
          same != previous.end()) {
        context.services.push_back(std::move(*same));
        previous.erase(same);
      } else {
        has_new_build = true;
        const ServiceKeys keys = compute_service_keys(build.service, build.build_id);
        context.services.push_back({std::move(build), keys});
      }
      context.services.back().mask = ServiceMask{1} << ((context.services.size() - 1) % 64);
    }
    for (const LocalService& service : previous) checks.handle_build_change(service.build.service);
    return has_new_build;
  }

  void replace_membership(std::shared_ptr<const Membership> membership, HostIndex self,
                          const std::vector<HostIndex>& connected_peers) {
    const auto previous_membership = std::exchange(context.membership, std::move(membership));
    const PeerTable previous_peers = std::exchange(context.peers, {});
    context.self = self;
    for (const HostIndex index : connected_peers) {
      Peer& peer = context.get_peer(index);
      const auto previous_index = previous_membership->find_host(context.get_host_id(index));
      Peer* previous = previous_index ? previous_peers.find_peer(*previous_index) : nullptr;
      if (previous != nullptr && previous->phase >= LinkPhase::Connected) {
        peer.phase = previous->phase;
        peer.attempt_time = previous->attempt_time;
        peer.link = std::move(previous->link);
      } else {
        context.network.disconnect_peer(index);
      }
    }
    topology.reset_candidates();
    links.broadcast_hello();
    roster.handle_membership_change(*previous_membership);
    roster_uploader.handle_membership_change(*previous_membership);
    wan.handle_membership_change(*previous_membership);
    lease.handle_membership_change();
  }

  Context context;
  LinkManager links{context};
  CohortDirectory cohorts{context};
  Topology topology{context, links, cohorts};
  CheckScheduler checks;
  LogSender sender{context};
  RelayQueue relay{context, sender, [this](const Bytes& encoded_alert) {
                     wan.spread_newest_record(LogKind::Relayed, encoded_alert,
                                              wan::SpreadRole::Other);
                   }};
  AlertRouter router{context, checks, relay, sender};
  LogReceiver receiver{context, router, checks};
  RosterDownloader roster{context};
  RosterUploader roster_uploader{context, links};
  wan::WanOverlay wan{context, router, checks, [this](HostIndex peer, const TestAlert& alert) {
                        tests.handle_alert(peer, alert);
                      }};
  TestAlertFlood tests{context, wan.broadcaster};
  lease::CatchUpMonitor catch_up_monitor{context, links, checks, wan};
  lease::Lease lease{context, catch_up_monitor};
  DirectiveExchange directives{context};
  DocumentExchange documents{context};
  fleet_query::FleetQuery query{context};

 private:
  Result<> handle_unchecked_alert(Peer& peer, Record record) {
    if (!context.settings.is_flooding_enabled) return {};
    const Record offer{.alert_id = record.alert_id, .claim = record.claim};
    sender.record_peer_check(peer, offer);
    if (peer.interest >= Interest::Repair)
      TOCSIN_RETURN_IF_ERROR(router.route_unchecked_alert(peer.index, std::move(record)));
    checks.run_if_due();
    if (checks.needs_alert(offer) && !checks.is_speculating(offer.alert_id))
      sender.request_proof(peer);
    return {};
  }

  Result<> dispatch_message(Peer& peer, ByteView encoding) {
    TOCSIN_ASSIGN_OR_RETURN(message, decode_message(encoding));
    if (!peer.is_ready() && !std::holds_alternative<Hello>(message)) {
      return make_error("first message has type_index={}, expected a hello", message.index());
    }
    if (peer.is_remote && !is_roster_transfer(peer, message)) {
      reject_peer(peer);
      return {};
    }
    if (auto* batch = std::get_if<RecordBatch>(&message)) {
      if (context.is_catching_up) handle_check_progress();
      const LogKind log = batch->log;
      TOCSIN_RETURN_IF_ERROR(receiver.handle_record_batch(peer, std::move(*batch)));
      if (log == LogKind::Verified) sender.handle_verified_batch(peer);
      return {};
    }
    if (const auto* request = std::get_if<FetchRequest>(&message)) {
      return sender.handle_fetch_request(peer, *request);
    }
    if (auto* unchecked = std::get_if<UncheckedAlert>(&message)) {
      return handle_unchecked_alert(peer, std::move(unchecked->record));
    }
    if (const auto* test_alert = std::get_if<TestAlert>(&message)) {
      tests.handle_alert(peer.index, *test_alert);
    } else if (auto* hello = std::get_if<Hello>(&message)) {
      handle_hello(peer, std::move(*hello));
    } else if (const auto* state = std::get_if<LinkState>(&message)) {
      links.handle_link_state(peer, *state);
      if (state->interest >= Interest::Repair) sender.announce_heads(peer);
    } else if (const auto* ping = std::get_if<Ping>(&message)) {
      sender.handle_ping(peer);
      links.handle_ping(peer, ping->nonce);
    } else if (const auto* pong = std::get_if<Pong>(&message)) {
      links.handle_pong(peer, pong->nonce);
      receiver.handle_heads(peer, pong->heads);
      lease.handle_catch_up_progress();
    } else if (auto* request = std::get_if<SyncRequest>(&message)) {
      sender.handle_sync_request(peer, std::move(*request));
    } else {
      dispatch_management_message(peer, message);
    }
    return {};
  }

  // A link between sites has no other use, so it gives a hostile peer no way to request traffic.
  [[nodiscard]] bool is_roster_transfer(const Peer& peer, const Message& message) const {
    const std::uint64_t version = context.membership->get_version();
    if (const auto* hello = std::get_if<Hello>(&message)) {
      return !peer.is_ready() && (hello->roster_version > version ||
                                  (hello->roster_version < version && peer.is_roster_recipient));
    }
    return std::holds_alternative<RosterRequest>(message) ||
           std::holds_alternative<RosterChunk>(message) || std::holds_alternative<Pong>(message);
  }

  void dispatch_management_message(Peer& peer, Message& message) {
    if (const auto* cohort_request = std::get_if<CohortRequest>(&message)) {
      cohorts.handle_request(peer, *cohort_request);
    } else if (const auto* reply = std::get_if<CohortReply>(&message)) {
      cohorts.handle_reply(peer, *reply);
      topology.schedule_run(kTopologyDelay);
    } else if (const auto* roster_request = std::get_if<RosterRequest>(&message)) {
      roster_uploader.handle_request(peer, *roster_request);
    } else if (const auto* chunk = std::get_if<RosterChunk>(&message)) {
      roster.handle_chunk(peer, *chunk);
    }
  }

  void handle_hello(Peer& peer, Hello hello) {
    if (!peer.is_ready()) {
      sender.handle_link_ready(peer);
      lease.handle_link_ready(peer.index);
      directives.handle_link_ready(peer.index);
      documents.handle_link_ready(peer.index);
    }
    links.handle_hello(peer, std::move(hello));
    roster.handle_hello(peer);
    topology.schedule_run(kTopologyDelay);
  }

  TimePoint timer_deadline_ = kNever;
  TimePoint next_account_expiry_time_ = kDistantPast;
};

Node::Node(const Settings& settings, std::shared_ptr<const Membership> membership, HostIndex self,
           std::uint64_t random_seed, NetworkEnvironment& network, HostEnvironment& host)
    : components_(std::make_unique<Components>(Context{
          settings, std::move(membership), self, RandomGenerator(random_seed), network, host})) {}

Node::~Node() = default;

void Node::start(std::vector<ServiceBuild> services,
                 const std::vector<VerifiedAlert>& stored_alerts, TimePoint current_time,
                 Duration max_dial_delay) {
  Components& node = *components_;
  node.process_event(current_time, [&] {
    node.replace_services(std::move(services));
    for (const VerifiedAlert& alert : stored_alerts) node.router.add_stored_alert(alert);
    node.links.set_start_time(current_time + max_dial_delay);
    node.topology.reset_candidates();
    node.wan.handle_service_change();
    node.roster_uploader.start();
    node.lease.start(max_dial_delay);
  });
}

void Node::set_services(std::vector<ServiceBuild> services, TimePoint current_time,
                        std::string_view extended_service) {
  Components& node = *components_;
  node.process_event(current_time, [&] {
    const std::size_t previous_count = node.context.services.size();
    const LocalService* const extended = node.context.find_service(extended_service);
    const bool stays_open = extended != nullptr && extended->is_open;
    const bool has_new_build = node.replace_services(std::move(services));
    for (LocalService& service : node.context.services)
      service.is_open |= stays_open && service.build.service == extended_service;
    if (has_new_build || node.context.services.size() != previous_count) {
      node.lease.handle_service_change(has_new_build && !stays_open);
      node.fetch_alerts_again();
    }
    if (has_new_build) node.links.set_start_time(current_time);
    node.cohorts.clear_referrals();
    node.links.broadcast_hello();
    node.topology.schedule_run();
  });
}

void Node::handle_replica_change(TimePoint current_time) {
  Components& node = *components_;
  node.process_event(current_time, [&] {
    node.update_sandbox_states();
    node.checks.handle_replica_change();
    node.lease.handle_service_change(false);
    node.fetch_alerts_again();
  });
}

void Node::set_membership(std::shared_ptr<const Membership> membership, HostIndex self,
                          const std::vector<HostIndex>& connected_peers, TimePoint current_time) {
  components_->process_event(current_time, [&] {
    components_->replace_membership(std::move(membership), self, connected_peers);
  });
}

void Node::set_directives(std::vector<Bytes> encodings, TimePoint current_time) {
  components_->process_event(current_time,
                             [&] { components_->directives.set_directives(std::move(encodings)); });
}

void Node::announce_documents(DocumentStore& store, bool is_origin, TimePoint current_time) {
  components_->process_event(current_time,
                             [&] { components_->documents.announce_documents(store, is_origin); });
}

void Node::offer_documents(HostIndex host, TimePoint current_time) {
  components_->process_event(current_time, [&] { components_->documents.offer_documents(host); });
}

void Node::handle_connected(HostIndex peer, TimePoint current_time) {
  Components& node = *components_;
  node.process_event(current_time,
                     [&] { node.links.handle_connected(node.context.get_peer(peer)); });
}

void Node::handle_disconnected(HostIndex peer, TimePoint current_time) {
  Components& node = *components_;
  node.process_event(current_time, [&] {
    Peer& entry = node.context.get_peer(peer);
    const bool is_repeated_failure = entry.has_failed && entry.phase == LinkPhase::Dialing;
    node.links.handle_disconnected(entry);
    if (!is_repeated_failure) node.handle_link_loss();
  });
}

Result<> Node::handle_message(HostIndex peer, ByteView message, TimePoint current_time) {
  Result<> result;
  components_->process_event(current_time,
                             [&] { result = components_->handle_message(peer, message); });
  return result;
}

void Node::handle_datagram(std::optional<HostIndex> sender, ByteView payload,
                           TimePoint current_time) {
  components_->process_event(current_time, [&] { components_->handle_datagram(sender, payload); });
}

void Node::handle_timer(TimePoint current_time) {
  components_->process_event(current_time, [&] { components_->handle_timer(); });
}

void Node::handle_check_result(CheckId check_id, Verdict verdict, const BugId& bug_id,
                               TimePoint current_time) {
  Components& node = *components_;
  node.process_event(current_time, [&] {
    node.update_sandbox_states();
    node.receiver.handle_check_end();
    if (auto record = node.checks.finish_check(check_id, verdict, bug_id)) {
      node.publish_record(*record, false);
    }
  });
}

void Node::publish_alert(const Claim& claim, Bytes encoded_alert, TimePoint current_time) {
  Components& node = *components_;
  node.process_event(current_time, [&] {
    node.sender.include_other_builds(compute_service_keys(claim.service, claim.build_id));
    const AlertId alert_id = compute_alert_id(encoded_alert);
    node.publish_record({.alert_id = alert_id,
                         .claim = claim,
                         .encoded_alert = std::move(encoded_alert),
                         .is_in_origin_site = true},
                        true);
  });
}

void Node::handle_filter_enforced(const Claim& claim, TimePoint current_time) {
  components_->process_event(current_time, [&] {
    components_->checks.add_enforced_filter(claim);
    components_->handle_check_progress();
  });
}

void Node::publish_test_alert(Bytes encoding, TimePoint current_time) {
  components_->process_event(current_time,
                             [&] { components_->tests.publish_alert({std::move(encoding)}); });
}

Result<> Node::start_fleet_query(const std::vector<HostIndex>& hosts, ReportDetail detail,
                                 Duration timeout, FleetQueryHandler handler,
                                 TimePoint current_time) {
  Result<> result;
  components_->process_event(current_time, [&] {
    result = components_->query.querier.start_query(hosts, detail, timeout, std::move(handler));
  });
  return result;
}

NodeStatus Node::get_status(TimePoint current_time) const {
  const Context& context = components_->context;
  NodeStatus status{.peer_count = context.peers.count_peers(std::mem_fn(&Peer::is_neighbour)),
                    .flood_peer_count = context.peers.count_peers(std::mem_fn(&Peer::is_flooding)),
                    .queued_alert_count = components_->checks.get_queue().size(),
                    .counters = context.counters};
  components_->lease.fill_status(status, current_time);
  status.newer_format_services = components_->router.list_newer_format_services();
  for (const auto& [host_id, account] : context.accounts) {
    const auto host = context.membership->find_host(host_id);
    if (host && account.mute_end_time > current_time) status.muted_hosts.push_back(*host);
    if (host && account.throttle_end_time > current_time) status.throttled_hosts.push_back(*host);
  }
  std::sort(status.muted_hosts.begin(), status.muted_hosts.end());
  std::sort(status.throttled_hosts.begin(), status.throttled_hosts.end());
  return status;
}

}  // namespace tocsin::overlay
