// Parsers of bytes that an enrolled but compromised peer chooses.

#include <fmt/format.h>

#include <set>

#include "overlay/lease/datagrams.h"
#include "overlay/node.h"
#include "overlay/protocol/messages.h"
#include "overlay/wan/stripe_chunks.h"
#include "sim/service_model.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/overlay/example_messages.h"
#include "tests/roster/sample_roster.h"
#include "tests/support/result_matchers.h"
#include "transport/datagram_cipher.h"
#include "transport/frames.h"

namespace tocsin::fuzz {
namespace {

using namespace overlay;

std::vector<Bytes> make_link_seeds() {
  Bytes stream;
  append_link_frame(stream, LinkFrameType::Hello, encode_link_hello({1, 2, 3}));
  append_link_frame(stream, LinkFrameType::Ping, "");
  append_link_frame(stream, LinkFrameType::Message, encode_message(Ping{1}));
  return {join_parts({stream.substr(0, 2), stream.substr(2, 9), stream.substr(11)})};
}

// Returns the frames' encoding, or the first error.
Result<Bytes> decode_link_reads(const std::vector<Bytes>& reads) {
  constexpr std::size_t kMaxPayloadBytes = 256;
  LinkFrameDecoder decoder(kMaxPayloadBytes);
  Bytes frames;
  const auto handle_frame = [&](LinkFrameType type, ByteView payload) -> Result<> {
    check_invariant(payload.size() <= kMaxPayloadBytes, "a payload is bounded");
    if (type == LinkFrameType::Hello) TOCSIN_RETURN_IF_ERROR(decode_link_hello(payload));
    append_link_frame(frames, type, payload);
    return {};
  };
  for (const Bytes& read : reads) TOCSIN_RETURN_IF_ERROR(decoder.decode_frames(read, handle_frame));
  return frames;
}

bool run_link(ByteView input) {
  const std::vector<Bytes> reads = split_parts(input);
  const Bytes stream = fmt::to_string(fmt::join(reads, ""));
  const Result<Bytes> frames = decode_link_reads(reads);
  check_invariant(frames.value_or("error") == decode_link_reads({stream}).value_or("error"),
                  "segmentation does not change the frames");
  check_invariant(stream.starts_with(frames.value_or("")), "the frames are a prefix of the stream");
  return check_result(frames);
}

DatagramCipher make_cipher(HostIndex host) {
  return require_value(
      DatagramCipher::create(make_sample_key(host), make_sample_roster(make_sample_hosts(3))));
}

std::vector<Bytes> make_sealed_seeds() {
  Bytes datagram;
  check_invariant(make_cipher(1).seal_payload(0, "payload", datagram), "the keys are valid");
  return {datagram};
}

bool run_sealed_datagram(ByteView input) {
  static DatagramCipher cipher = make_cipher(0);
  const std::optional<HostIndex> sender = cipher.find_sender(input);
  Bytes payload;
  if (!sender || !cipher.open_datagram(*sender, input, payload)) return false;
  check_invariant(*sender == 1 && payload == "payload", "only an unchanged datagram opens");
  return true;
}

std::vector<Bytes> make_message_seeds() {
  std::vector<Bytes> seeds;
  for (const Message& message : list_example_messages()) seeds.push_back(encode_message(message));
  return seeds;
}

bool run_message(ByteView input) {
  const Result<Message> message = decode_message(input);
  if (!check_result(message)) return false;
  check_invariant(require_value(decode_message(encode_message(*message))) == *message,
                  "a message survives encoding");
  return true;
}

// A Node with two connected peers. Every signature is valid.
class NodeHarness : NetworkEnvironment, HostEnvironment {
 public:
  explicit NodeHarness(std::uint16_t second_peer_site = 0) : second_peer_site_(second_peer_site) {
    node_.start({sim::make_service_build(sim::Build::Vulnerable)}, {}, time_);
    node_.publish_alert(claim_, stored_alert_, time_);
    node_.handle_filter_enforced(claim_, time_);
    node_.set_directives({"directive"}, time_);
    for (const HostIndex peer : {1, 2}) node_.handle_connected(peer, time_);
    require_value(node_.start_fleet_query(
        {1, 2}, ReportDetail::Full, std::chrono::minutes(1), [](const auto& /*reports*/) {},
        time_));
  }

  // The last datagram of each type that the node has sent.
  [[nodiscard]] std::map<char, Bytes> get_sent_datagrams() const { return sent_datagrams_; }

  void apply_datagram(ByteView payload) {
    node_.handle_datagram(sender_, payload, time_);
    node_.handle_datagram(std::nullopt, payload, time_);
  }

  // A part of one byte selects the sender, ends the running checks and advances the clock.
  bool apply_part(ByteView part) {
    if (part.size() != 1) return check_result(node_.handle_message(sender_, part, time_));
    const auto value = static_cast<std::uint8_t>(part[0]);
    sender_ = 1 + value % 2;
    const auto verdict = static_cast<Verdict>(value % kVerdictCount);
    for (const CheckId check_id : std::exchange(check_ids_, {})) {
      node_.handle_check_result(check_id, verdict, claim_.bug_id, time_);
      if (verdict == Verdict::Verified) node_.handle_filter_enforced(claim_, time_);
    }
    time_ += std::chrono::milliseconds(value * value);
    node_.handle_timer(time_);
    while (!dialled_peers_.empty())
      node_.handle_connected(dialled_peers_.extract(dialled_peers_.begin()).value(), time_);
    return true;
  }

 private:
  void connect_peer(HostIndex peer) override { dialled_peers_.insert(peer); }
  void disconnect_peer(HostIndex peer) override { dialled_peers_.erase(peer); }
  void send_datagram(HostIndex /*peer*/, ByteView payload, DatagramSecurity /*security*/) override {
    check_invariant(payload.size() <= kMaxDatagramBytes, "a datagram fits every path");
    sent_datagrams_[payload.at(0)] = payload;
  }
  void send_message(HostIndex /*peer*/, ByteView message) override {
    // Otherwise one peer could make the others penalise this host.
    require_value(decode_message(message));
  }
  std::size_t get_queued_bytes(HostIndex /*peer*/) override { return 0; }
  bool is_delivery_stalled(HostIndex peer) override { return peer % 2 == 0; }
  Bytes sign_statement(ByteView /*statement*/) override { return "signature"; }
  bool verify_statement(HostIndex /*signer*/, ByteView /*statement*/,
                        ByteView /*signature*/) override {
    return true;
  }
  void set_timer(TimePoint /*deadline*/) override {}
  void start_check(CheckId check_id, const AlertId& /*alert_id*/, const Alert& alert,
                   CheckAttempt /*attempt*/) override {
    require_value(validate_alert(alert));
    check_ids_.push_back(check_id);
    check_invariant(check_ids_.size() <= Settings{}.max_concurrent_check_count,
                    "at most max_concurrent_check_count checks run");
  }
  Coverage get_coverage(const Alert& /*alert*/) override { return Coverage::None; }
  std::optional<Bytes> load_alert(const AlertId& /*alert_id*/) override { return stored_alert_; }
  void set_lease_deadline(TimePoint /*deadline*/) override {}
  ByteView get_roster_encoding() override { return "roster"; }
  void offer_roster(Bytes /*encoding*/) override {}
  Bytes get_self_report(std::size_t /*max_bytes*/, ReportDetail /*detail*/) override {
    return "report";
  }

  const Claim claim_ = sim::make_claim(sim::Build::Vulnerable, 0);
  const Bytes stored_alert_ = encode_alert(sim::make_exploit_alert({}, 0));
  std::vector<CheckId> check_ids_;
  std::set<HostIndex> dialled_peers_;
  std::map<char, Bytes> sent_datagrams_;
  HostIndex sender_ = 1;
  TimePoint time_{std::chrono::seconds(1)};
  std::uint16_t second_peer_site_;
  Node node_{
      {},
      std::make_shared<Membership>(1, std::vector<Member>{{0}, {1}, {2, second_peer_site_}, {3}}),
      0,
      1,
      *this,
      *this};
};

std::vector<Bytes> make_node_seeds() {
  std::vector<Bytes> messages = make_message_seeds();
  for (const auto& [log, build] : {std::pair(LogKind::Verified, sim::Build::Vulnerable),
                                   std::pair(LogKind::Relayed, sim::Build::LargerBuffer)}) {
    const Bytes alert = encode_alert(sim::make_exploit_alert({1, 1}, 0));
    for (const Bytes& content : {alert, Bytes()}) {
      const Record record{1,      compute_alert_id(alert), sim::make_claim(build, 1), false, 3, "s",
                          content};
      messages.push_back(encode_message(RecordBatch{log, 0, 1, 1, false, {record}}));
    }
  }
  const ServiceBuild build = sim::make_service_build(sim::Build::Vulnerable);
  const Bytes hello = encode_message(
      Hello{2, {compute_service_keys(build.service, build.build_id)}, {Interest::Flood}, 1});
  std::vector<Bytes> seeds;
  seeds.reserve(messages.size());
  for (const Bytes& message : messages)
    seeds.push_back(join_parts({hello, "\x01", hello, message, "\x06", message, "\x30"}));
  return seeds;
}

// Returns whether the first part was accepted.
bool run_node(ByteView input) {
  NodeHarness harness;
  std::vector<bool> results;
  for (const Bytes& part : split_parts(input)) results.push_back(harness.apply_part(part));
  return results.front();
}

std::vector<Bytes> make_datagram_seeds() {
  using namespace lease;
  const std::vector<Heartbeat> heartbeats{{1, 2, 3}, {2, 0, 0}};
  std::vector<Bytes> seeds;
  for (const Datagram& datagram : std::vector<Datagram>{
           HeartbeatBundle{heartbeats}, ForwardedHeartbeats{heartbeats},
           HeartbeatPoll{1, heartbeats}, HeartbeatList{0, heartbeats}, RoundCall{true},
           StatementDemand{{1, 2}, true, {0, 3}}, StatementRequest{}, StatementReply{},
           StatementBatch{{1, 2}, 1, {ShortHash{}}, {{1}}}, BoostRequest{}, EpochVotes{1, {{3}}},
           EpochNotice{1}, AgreementRequest{1}, AgreementReply{1}}) {
    const Bytes payload = encode_datagram(datagram);
    seeds.push_back(join_parts({payload, "\x11", payload, "\x40"}));
  }
  return seeds;
}

std::vector<Bytes> make_wan_seeds() {
  using namespace wan;
  const Bytes alert = encode_alert(sim::make_exploit_alert({1, 1}, kChunkBytes));
  const Record record{.sequence = 1,
                      .alert_id = compute_alert_id(alert),
                      .claim = sim::make_claim(sim::Build::Vulnerable, 1),
                      .origin_id = 3,
                      .signature = "s",
                      .alert_bytes = static_cast<std::uint32_t>(alert.size())};
  const std::uint64_t claim_key = compute_claim_key(record.claim);
  const IndexNode leaf{{{1, claim_key}}};
  const IndexNode root{{}, {{0, ~0U, compute_index_hash(encode_datagram(leaf))}}};
  const IndexHash hash = compute_index_hash(encode_datagram(root));
  std::vector<Bytes> seeds;
  for (const auto& datagrams : std::vector<std::vector<Datagram>>{
           {RecordChunk{false, record}, RecordChunk{false, record, 1, 1, alert.substr(kChunkBytes)},
            RecordChunk{true, record, 0, 0, alert.substr(0, kChunkBytes)}},
           {Summary{{hash, hash}}, root, leaf, ClaimAbsence{claim_key}, NodeRequest{{hash}}},
           {Summary{},
            ClaimRequest{compute_claim_key(sim::make_claim(sim::Build::Vulnerable, 0)), 4096},
            ChunkRequest{false, 1, 1, {0, 1}}, CatchUpNotice{}},
           {Summary{}, ClaimHint{1, claim_key}, ClaimDeferral{}, ProgressNotice{1}}}) {
    for (const char* sender : {"\x02", "\x03"}) {
      std::vector<Bytes> parts{sender};
      for (const Datagram& datagram : datagrams) parts.push_back(encode_datagram(datagram));
      parts.emplace_back("\x20");
      seeds.push_back(join_parts(parts));
    }
  }
  StripeManifest manifest{{true, record}, 1, {}, "s"};
  manifest.offer.record.origin_id = 2;
  const StripeChunk stripe_chunk = split_alert(alert, manifest).front();
  const std::uint64_t key = compute_transfer_key(manifest);
  seeds.push_back(
      join_parts({"\x03", encode_datagram(manifest), "\x0f", encode_datagram(stripe_chunk),
                  encode_datagram(StripeAcknowledgement{key, 0, "\x01", "\x01"}),
                  encode_datagram(StripeNotice{hash}), "\x21"}));
  UncheckedChunk unchecked{
      {false, record, 0, 0, compress_alert(alert.substr(0, 99) + Bytes(9000, 'A')).value()}};
  unchecked.chunk.record.alert_bytes = unchecked.chunk.data.size();
  seeds.push_back(join_parts(
      {"\x03", encode_datagram(unchecked), encode_datagram(TestAlert{"test"}),
       encode_datagram(DescribedDeferral{claim_key, record.alert_id, "TSCA\x09\x01"}), "\x21"}));
  return seeds;
}

// Directives and fleet queries have private encoders, so these seeds are a node's own datagrams,
// and its replies to them.
std::vector<Bytes> make_reflected_seeds() {
  NodeHarness harness;
  harness.apply_part("\x02");
  for (const auto& [type, payload] : harness.get_sent_datagrams()) harness.apply_datagram(payload);
  std::vector<Bytes> seeds;
  for (const auto& [type, payload] : harness.get_sent_datagrams())
    seeds.push_back(join_parts({"\x02", payload, "\x03", payload, "\x20"}));
  return seeds;
}

template <std::uint16_t SecondPeerSite>
bool run_datagrams(ByteView input) {
  NodeHarness harness(SecondPeerSite);
  for (const Bytes& part : split_parts(input)) {
    harness.apply_datagram(part);
    if (part.size() == 1) harness.apply_part(part);
  }
  return true;
}

}  // namespace

std::vector<Target> list_peer_targets() {
  return {{"link_frames", make_link_seeds, run_link},
          {"sealed_datagram", make_sealed_seeds, run_sealed_datagram},
          {"overlay_message", make_message_seeds, run_message},
          {"overlay_datagram", make_datagram_seeds, run_datagrams<0>},
          {"overlay_wan_datagram", make_wan_seeds, run_datagrams<1>},
          {"overlay_reflected_datagram", make_reflected_seeds, run_datagrams<0>},
          {"overlay_node", make_node_seeds, run_node}};
}

}  // namespace tocsin::fuzz
