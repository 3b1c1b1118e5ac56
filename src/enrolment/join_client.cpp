#include "enrolment/join_client.h"

#include <asio/io_context.hpp>

#include "enrolment/messages.h"
#include "overlay/documents/datagrams.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "roster/unicode.h"
#include "transport/datagram_port.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using overlay::DocumentKind;
using overlay::documents::UpdateAssembler;

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kIssuerTimeout = 30s;
constexpr Duration kLocalChunkTimeout = 100ms;
constexpr Duration kRemoteChunkTimeout = 1s;
constexpr int kMaxRequestCount = 6;
// A revision reaches every site well within this time.
constexpr Duration kMinPeerTimeout = 2s;
constexpr Duration kPeerTimeoutPerHost = 300us;
// A host of the site that sends more slowly than this is replaced.
constexpr Duration kLocalByteInterval = 2us;

class JoinClient {
 public:
  JoinClient(const JoinToken& token, const PrivateKey& key, const JoinOptions& options)
      : token_(token),
        key_(key),
        options_(options),
        deadline_(get_current_time() + options.timeout) {}

  [[nodiscard]] bool may_be_admitted() const { return may_be_admitted_; }

  Result<JoinResult> join_fleet() {
    TOCSIN_RETURN_IF_ERROR(start_listening());
    Error error;
    for (bool needs_documents = false; get_current_time() < deadline_;) {
      TOCSIN_ASSIGN_OR_RETURN(admission, request_admission(needs_documents));
      const bool is_local = !admission.peers.empty();
      TOCSIN_ASSIGN_OR_RETURN(peers, list_peers(admission));
      port_->set_roster(peers);
      const TimePoint end_time =
          get_current_time() + kMinPeerTimeout + admission.host_count * kPeerTimeoutPerHost;
      for (HostIndex count = 0;
           count < peers->get_host_count() || (is_local && get_current_time() < end_time);
           ++count) {
        Result<JoinResult> result = fetch_documents(count % peers->get_host_count(), is_local);
        if (result) return result;
        error = result.error();
        run_until([] { return false; }, kLocalChunkTimeout);
      }
      needs_documents = is_local;
    }
    return make_error("this host is admitted, but got no roster: {}. Run this command again",
                      error.message);
  }

  // Without a token secret the request is a renewal, which changes nothing for an unknown key.
  bool is_issuer_answering() {
    return start_listening() && !request_admission(false) && reply_.has_value();
  }

 private:
  // The cipher needs a roster, and that needs any signature.
  [[nodiscard]] Result<RosterPointer> make_roster(const std::vector<RosterHost>& hosts) const {
    TOCSIN_ASSIGN_OR_RETURN(encoding, sign_roster(1, hosts, key_));
    return Roster::decode(std::move(encoding), key_.get_public_key());
  }

  [[nodiscard]] Result<RosterPointer> list_peers(const enrolment::Admission& admission) const {
    std::vector<RosterHost> hosts;
    for (const enrolment::Peer& peer : admission.peers) {
      const RosterHost host = enrolment::from_wire_host(
          {peer.key, std::to_string(hosts.size()), "site", peer.address, peer.port});
      if (std::ranges::count(hosts, host.address, &RosterHost::address) == 0) hosts.push_back(host);
    }
    if (hosts.empty())
      hosts.push_back({"issuer", "site", token_.issuer_address, token_.issuer_key});
    return make_roster(hosts);
  }

  Result<> start_listening() {
    TOCSIN_ASSIGN_OR_RETURN(roster, list_peers({}));
    TOCSIN_ASSIGN_OR_RETURN(cipher, DatagramCipher::create(key_, roster));
    port_ = std::make_shared<DatagramPort>(io_context_, std::move(cipher), 0,
                                           std::bind_front(&JoinClient::handle_datagram, this));
    port_->set_introduction_handler(
        [this](const PublicKey& sender, const Endpoint& /*source*/, ByteView payload) {
          Result<enrolment::Message> message = enrolment::decode_message(payload);
          if (sender == token_.issuer_key && message &&
              enrolment::get_request_id(*message) == request_id_)
            reply_ = std::move(*message);
        });
    const Endpoint& issuer = token_.issuer_address;
    const bool is_ipv6 = issuer.address.find(':') != std::string::npos;
    const std::string address = is_ipv6 ? (is_loopback(issuer) ? "::1" : "::")
                                        : (is_loopback(issuer) ? "127.0.0.1" : "0.0.0.0");
    const Result<> result = port_->start_listening({address, options_.port});
    if (!result) return make_error("{}; choose another with --port", result.error().message);
    return {};
  }

  // Returns whether the condition holds.
  bool run_until(const std::function<bool()>& is_done, Duration timeout) {
    const TimePoint end_time = std::min(deadline_, get_current_time() + timeout);
    while (!is_done() && get_current_time() < end_time)
      io_context_.run_one_for(end_time - get_current_time());
    return is_done();
  }

  Result<enrolment::Admission> request_admission(bool needs_documents) {
    request_id_ = generate_random_uint64();
    enrolment::Request request{
        .request_id = request_id_,
        .token_secret = token_.secret,
        .name = options_.name,
        .port = options_.port,
        .is_intermittent = static_cast<std::uint8_t>(options_.is_intermittent),
        .needs_documents = static_cast<std::uint8_t>(needs_documents)};
    for (TimePoint reply_time = get_current_time();
         get_current_time() < std::min(deadline_, reply_time + kIssuerTimeout);) {
      reply_.reset();
      port_->send_introduction(token_.issuer_key, token_.issuer_address,
                               enrolment::encode_message(request));
      if (!run_until([this] { return reply_.has_value(); }, kRetryInterval)) continue;
      may_be_admitted_ = !std::holds_alternative<enrolment::Refusal>(*reply_);
      if (const auto* admission = std::get_if<enrolment::Admission>(&*reply_)) return *admission;
      if (const auto* refusal = std::get_if<enrolment::Refusal>(&*reply_))
        return make_error("the issuer refuses: {}", make_printable(refusal->reason));
      if (const auto* challenge = std::get_if<enrolment::Challenge>(&*reply_)) {
        request.cookie = challenge->cookie;
      } else if (const auto* deferral = std::get_if<enrolment::Deferral>(&*reply_)) {
        const std::chrono::milliseconds delay(deferral->delay_ms);
        if (get_current_time() + delay >= deadline_) {
          return make_error("{}; the wait of {} s exceeds --timeout",
                            make_printable(deferral->reason), (delay + 999ms) / 1s);
        }
        run_until([] { return false; }, delay);
        reply_time = get_current_time();
      }
    }
    return make_error(
        "the issuer at {} does not answer. Its agent must run, UDP must pass to and from that "
        "port, and the operator must not have revoked it",
        to_string(token_.issuer_address));
  }

  void handle_datagram(std::optional<HostIndex> sender, ByteView payload) {
    if (!assembler_ || sender != peer_ || is_finished()) return;
    const auto datagram = overlay::documents::decode_datagram(payload);
    const auto* chunk = datagram ? std::get_if<overlay::documents::Chunk>(&*datagram) : nullptr;
    if (chunk != nullptr) progress_ = std::max(progress_, assembler_->add_chunk(*chunk));
  }

  [[nodiscard]] bool is_finished() const {
    return progress_ >= UpdateAssembler::Progress::Complete;
  }

  // Returns no bytes if the peer has no such document.
  Result<Bytes> fetch_document(DocumentKind kind, bool is_local) {
    assembler_.emplace(kind, overlay::DocumentId());
    const TimePoint start_time = get_current_time();
    for (int request_count = 0; request_count < kMaxRequestCount; ++request_count) {
      const auto byte_count = static_cast<std::int64_t>(assembler_->get_buffered_bytes());
      if (is_local && get_current_time() > start_time + 5s + byte_count * kLocalByteInterval) break;
      progress_ = UpdateAssembler::Progress::None;
      port_->send_datagram(peer_, std::nullopt,
                           overlay::documents::encode_datagram(assembler_->make_request()),
                           DatagramSecurity::Sealed);
      run_until([this] { return progress_ >= UpdateAssembler::Progress::Window; },
                is_local ? kLocalChunkTimeout : kRemoteChunkTimeout);
      if (progress_ == UpdateAssembler::Progress::Complete) return assembler_->take_update();
      if (progress_ == UpdateAssembler::Progress::Refused) return Bytes();
      if (progress_ != UpdateAssembler::Progress::None) request_count = -1;
    }
    return make_error("no host of its site answers over UDP, nor the issuer");
  }

  Result<JoinResult> fetch_documents(HostIndex peer, bool is_local) {
    peer_ = peer;
    TOCSIN_ASSIGN_OR_RETURN(encoding, fetch_document(DocumentKind::Roster, is_local));
    TOCSIN_ASSIGN_OR_RETURN(base, Roster::decode(std::move(encoding), token_.operator_key));
    TOCSIN_ASSIGN_OR_RETURN(supplement, fetch_document(DocumentKind::Supplement, is_local));
    TOCSIN_ASSIGN_OR_RETURN(roster, Roster::add_supplement(base, std::move(supplement)));
    TOCSIN_ASSIGN_OR_RETURN(index, roster->get_host_index(key_.get_public_key()));
    if (const RosterHost host = roster->get_host(index);
        host.name != options_.name || (options_.is_intermittent && !host.is_intermittent))
      return make_error("the peer's roster is old");
    TOCSIN_ASSIGN_OR_RETURN(newest_policy, fetch_document(DocumentKind::Policy, is_local));
    TOCSIN_ASSIGN_OR_RETURN(applied_policy, fetch_document(DocumentKind::AppliedPolicy, is_local));
    return JoinResult{roster, newest_policy, applied_policy};
  }

  const JoinToken& token_;
  const PrivateKey& key_;
  const JoinOptions& options_;
  TimePoint deadline_;
  asio::io_context io_context_{1};
  std::shared_ptr<DatagramPort> port_;
  std::uint64_t request_id_ = 0;
  bool may_be_admitted_ = false;
  std::optional<enrolment::Message> reply_;
  HostIndex peer_ = 0;
  std::optional<UpdateAssembler> assembler_;
  UpdateAssembler::Progress progress_ = UpdateAssembler::Progress::None;
};

}  // namespace

Result<JoinResult> join_fleet(const JoinToken& token, const PrivateKey& host_key,
                              const JoinOptions& options, bool& may_be_admitted) {
  JoinClient client(token, host_key, options);
  Result<JoinResult> result = client.join_fleet();
  may_be_admitted = client.may_be_admitted();
  return result;
}

bool is_issuer_answering(JoinToken token) {
  token.secret.clear();
  const Result<PrivateKey> key = PrivateKey::from_seed(generate_random_bytes(kKeySeedBytes));
  const JoinOptions options{.port = 0, .timeout = kMinPeerTimeout};
  return key && JoinClient(token, *key, options).is_issuer_answering();
}

}  // namespace tocsin
