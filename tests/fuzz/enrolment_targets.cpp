#include "config/applied_policy.h"
#include "enrolment/issuer.h"
#include "overlay/documents/datagrams.h"
#include "roster/host_record.h"
#include "tests/enrolment/sample_fleet.h"
#include "tests/fuzz/fuzz_target.h"

namespace tocsin::fuzz {
namespace {

const RosterPointer& get_first_roster() {
  static const RosterPointer roster = make_issued_roster(4, {.sites = {"site-0", "new"}});
  return roster;
}

Bytes make_revision() {
  return sign_revision(get_first_roster(), [](SupplementContent& content) {
    add_host(content, make_counted_host(5));
    add_host(content, make_counted_host(6, "new"));
    content.removed_indexes = {1, 2};
  });
}

Bytes remove_suffix(const Bytes& bytes, std::size_t byte_count) {
  return bytes.substr(0, bytes.size() - byte_count);
}

// The target adds the signature, as a thief of the issuer's key would.
std::vector<Bytes> make_supplement_seeds() {
  return {remove_suffix(make_revision(), kSignatureBytes)};
}

bool run_supplement(ByteView input) {
  static const PrivateKey key = make_sample_key(0);
  Bytes encoding(input);
  append_signature(encoding, "TOCSIN SUPPLEMENT 1\n", key);
  const Result<RosterPointer> roster = Roster::add_supplement(get_first_roster(), encoding);
  if (!check_result(roster)) return false;
  const Supplement& first = *get_first_roster()->get_supplement();
  const Bytes delta = make_supplement_delta(first, *(*roster)->get_supplement());
  check_invariant(apply_supplement_delta(first.encoding, delta).value_or("") == encoding,
                  "a delta gives its revision");
  const RosterChange change = compare_rosters(*get_first_roster(), **roster);
  check_invariant(4 + change.admission_count - change.removal_count >= (*roster)->get_host_count(),
                  "each new host is charged");
  const std::vector<RosterHost> hosts = (*roster)->list_hosts();
  check_invariant(std::ranges::count(hosts, "site-1", &RosterHost::site) == 1 &&
                      std::ranges::count(hosts, make_counted_host(3, "site-1")) == 1,
                  "a site outside the grant is unchanged");
  for (const RosterHost& host : hosts)
    check_printable(host.name + host.site + to_string(host.address));
  return true;
}

std::vector<Bytes> make_delta_seeds() {
  const RosterPointer next =
      require_value(Roster::add_supplement(get_first_roster(), make_revision()));
  return {make_supplement_delta(*get_first_roster()->get_supplement(), *next->get_supplement())};
}

bool run_delta(ByteView input) {
  static const Bytes expected = make_revision();
  RosterUpdates updates(get_first_roster());
  if (!check_result(updates.offer_update(Bytes(input), kStartTime))) return false;
  check_invariant(updates.get_newest_roster()->get_supplement()->encoding == expected,
                  "a delta forges nothing");
  return true;
}

std::vector<Bytes> make_grant_seeds() {
  return {
      remove_suffix(Bytes(get_first_roster()->get_supplement()->encoded_grant), kSignatureBytes)};
}

bool run_grant(ByteView input) {
  static const PrivateKey key = make_sample_operator_key();
  Bytes encoding(input);
  append_signature(encoding, "TOCSIN ISSUER 1\n", key);
  const Result<IssuerGrant> grant = decode_issuer_grant(encoding, key.get_public_key());
  if (!check_result(grant)) return false;
  check_invariant(sign_issuer_grant(*grant, key).value_or("") == encoding,
                  "a grant has one encoding");
  return true;
}

std::vector<Bytes> make_token_seeds() {
  const PublicKey key = make_sample_key(0).get_public_key();
  return {
      format_token(JoinToken{key, key, {"::1", 17400}, Bytes(kTokenSecretBytes, 's')}),
      format_token(FoundingToken{Bytes(kKeySeedBytes, 's'), get_first_roster()->encode_file()})};
}

bool run_token(ByteView input) {
  const Result<Token> token = parse_token(input);
  if (!check_result(token)) return false;
  check_invariant(require_value(parse_token(format_token(*token))) == *token,
                  "a token survives formatting");
  return true;
}

IssuerRegistry make_registry() {
  const Bytes secret = "secret";
  return {.tokens = {{compute_token_id(secret),
                      {Bytes(compute_sha256(secret).as_bytes()), "site-0", 9, 0, 1000}}}};
}

std::vector<Bytes> make_request_seeds() {
  return {enrolment::encode_message(enrolment::Request{1, {}, "secret", "name", 17400}),
          enrolment::encode_message(enrolment::Request{1, {}, "", "", 17400})};
}

bool run_request(ByteView input) {
  static const PrivateKey key = make_sample_key(0);
  const Result<enrolment::Message> message = enrolment::decode_message(input);
  if (!check_result(message) || !std::holds_alternative<enrolment::Request>(*message)) return false;
  auto request = std::get<enrolment::Request>(*message);
  const auto handle_reply = [&](const PublicKey& /*key*/, const Endpoint& /*address*/,
                                const enrolment::Message& reply) {
    check_invariant(enrolment::encode_message(reply).size() <= kMaxDatagramBytes,
                    "a reply fits a datagram");
    if (const auto* challenge = std::get_if<enrolment::Challenge>(&reply))
      request.cookie = challenge->cookie;
  };
  Issuer issuer(key, make_registry(), get_first_roster(),
                {handle_reply, [](auto&&) {}, [](auto&&...) {}}, kStartTime);
  for (const std::size_t index : {1, 1, 7, 7})
    issuer.handle_request(make_sample_key(index).get_public_key(), {"192.0.2.1", 17400},
                          enrolment::Request(request));
  check_invariant(issuer.make_revision().has_value(), "no request makes the roster invalid");
  return true;
}

// The target adds the checksum.
std::vector<Bytes> make_registry_seeds() {
  IssuerRegistry registry = make_registry();
  registry.hosts[make_sample_key(1).get_public_key()] = {make_counted_host(1)};
  return {remove_suffix(encode_issuer_registry(registry), kDigestBytes)};
}

bool run_registry(ByteView input) {
  return check_result(
      decode_issuer_registry(Bytes(input).append(compute_sha256(input).as_bytes())));
}

std::vector<Bytes> make_chunk_seeds() {
  std::vector<Bytes> parts;
  for (const auto& chunk : overlay::documents::make_chunks({.chunk_mask = 3}, Bytes(1200, 'x')))
    parts.push_back(overlay::documents::encode_datagram(chunk));
  return {join_parts(parts)};
}

bool run_chunks(ByteView input) {
  using overlay::documents::UpdateAssembler;
  UpdateAssembler assembler(overlay::DocumentKind::Supplement, {});
  for (const Bytes& part : split_parts(input)) {
    const auto datagram = overlay::documents::decode_datagram(part);
    const auto* chunk = datagram ? std::get_if<overlay::documents::Chunk>(&*datagram) : nullptr;
    if (chunk == nullptr || assembler.add_chunk(*chunk) != UpdateAssembler::Progress::Complete)
      continue;
    check_invariant(assembler.take_update().size() == chunk->total_bytes,
                    "an update has its stated size");
    return true;
  }
  return false;
}

std::vector<Bytes> make_policy_seeds() {
  return {R"(version = 7
rule = [{ service = "a", unit = "a", mode = "enforce", retired_filters = ["0123abcd"] },
        { sites = ["site-0"], gate_policy = "screen", exempt_networks = ["10.0.0.0/8"] }]
stage = [{ hosts = ["b"], share = 0.5, delay = "1h" }, {}])"};
}

bool run_policy(ByteView input) {
  const Result<Policy> policy = parse_policy(input, "policy.toml");
  if (!check_result(policy)) return false;
  PolicyState state{.site = "site-0"};
  for (const auto& [name, unit] : policy->list_units(state.site))
    state.adoptions[name] = {unit, true};
  Config config;
  check_invariant(impose_policy(*policy, state, config).has_value(),
                  "its own units take a valid policy");
  for (const ServiceConfig& service : config.services) {
    check_invariant(service.supervisor.command.empty() && service.target.cgroup.empty() &&
                        !service.target.unit.empty(),
                    "a policy adds only units");
  }
  return true;
}

// The target adds the checksum.
std::vector<Bytes> make_policy_state_seeds() {
  return {remove_suffix(
      encode_policy_state({"applied", "newest", 5, "site", {{"a", {"a.service", true}}}}),
      kDigestBytes)};
}

bool run_policy_state(ByteView input) {
  check_result(decode_policy_state(input));
  const Result<PolicyState> state =
      decode_policy_state(Bytes(input).append(compute_sha256(input).as_bytes()));
  if (!check_result(state)) return false;
  check_invariant(require_value(decode_policy_state(encode_policy_state(*state))) == *state,
                  "the state survives encoding");
  return true;
}

}  // namespace

std::vector<Target> list_enrolment_targets() {
  return {{"supplement", make_supplement_seeds, run_supplement},
          {"supplement_delta", make_delta_seeds, run_delta},
          {"issuer_grant", make_grant_seeds, run_grant},
          {"join_token", make_token_seeds, run_token},
          {"join_request", make_request_seeds, run_request},
          {"issuer_registry", make_registry_seeds, run_registry},
          {"document_chunks", make_chunk_seeds, run_chunks},
          {"policy", make_policy_seeds, run_policy},
          {"policy_state", make_policy_state_seeds, run_policy_state}};
}

}  // namespace tocsin::fuzz
