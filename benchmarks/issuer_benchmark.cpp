// Measures the CPU time of one revision with 84 joins and removals, among 50,000 joined hosts.
#include <ctime>

#include "agent/overlay_network.h"
#include "enrolment/issuer.h"
#include "platform/random.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kHostCount = 50'000;
constexpr std::size_t kChangeCount = 84;

RosterHost make_host(std::size_t index) {
  return {fmt::format("host-{:011}", index),
          fmt::format("site-{}", index % 600),
          {fmt::format("10.100.{}.{}", index / 256, index % 256), kDefaultPeerPort},
          PublicKey::from_bytes(generate_random_bytes(kPublicKeyBytes)).value()};
}

void measure_step(std::string_view name, const std::function<void()>& run_step) {
  const std::clock_t start_time = std::clock();
  run_step();
  fmt::print(" {}_ms={:.0f}", name,
             1000.0 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
}

RosterPointer make_roster(const PrivateKey& key) {
  RosterHost founder = make_host(0);
  founder.public_key = key.get_public_key();
  const RosterPointer base =
      Roster::decode(sign_roster(1, {founder}, key).value(), key.get_public_key()).value();
  const RosterPointer first =
      authorise_issuer(base, {.issuer_key = key.get_public_key(), .rate = {500, 1min}}, key)
          .value();
  SupplementContent content = get_supplement_content(*first);
  ++content.revision;
  for (std::size_t index = 1; index < kHostCount; ++index) {
    const RosterHost host = make_host(index);
    content.added_hosts[host.public_key] = {host, content.tick};
  }
  content.tick += kMatureAge;
  return Roster::add_supplement(base, sign_supplement(content, *base, key)).value();
}

void run_benchmark() {
  const PrivateKey key = PrivateKey::generate().value();
  const RosterPointer roster = make_roster(key);
  TimePoint time{24h};
  enrolment::Request request{.port = kDefaultPeerPort};
  const auto handle_reply = [&](const PublicKey& /*key*/, const Endpoint& /*address*/,
                                const enrolment::Message& reply) {
    if (const auto* challenge = std::get_if<enrolment::Challenge>(&reply))
      request.cookie = challenge->cookie;
  };
  Issuer issuer(key, {}, roster, {handle_reply, [](auto&&) {}, [](auto&&...) {}}, time);
  RosterUpdates updates(roster);
  request.token_secret = issuer.create_token("site-1", kHostCount, 1h).value().secret;
  for (std::size_t first_index = 1; first_index < 4 * kChangeCount; first_index += kChangeCount) {
    issuer.advance_time(time += 10s, true);
    std::vector<std::string> names;
    for (std::size_t index = first_index; index < first_index + kChangeCount; ++index) {
      const RosterHost host = make_host(kHostCount + index);
      request.name = host.name;
      for (int count = 0; count < 2; ++count)
        issuer.handle_request(host.public_key, host.address, enrolment::Request(request));
      names.push_back(make_host(index).name);
    }
    std::ignore = issuer.remove_hosts(names).value();
    Issuer::Revision revision;
    fmt::print("issuer:");
    measure_step("signing", [&] { revision = issuer.make_revision().value().value(); });
    measure_step("encoding", [&] { std::ignore = encode_issuer_registry(issuer.get_registry()); });
    measure_step("indexing", [&] { issuer.set_roster(revision.roster); });
    fmt::print("; every host:");
    measure_step("checking", [&] { std::ignore = updates.offer_update(revision.delta, time); });
    measure_step("layout", [&] { std::ignore = make_membership(*revision.roster); });
    if (updates.get_accepted_roster()->get_revision() != revision.roster->get_revision())
      throw std::runtime_error("the host has not accepted the revision");
    fmt::print("; delta_bytes={} supplement_bytes={}\n", revision.delta.size(),
               revision.roster->get_supplement()->encoding.size());
  }
}

}  // namespace
}  // namespace tocsin

int main() { tocsin::run_benchmark(); }
