// Measures the time and memory that an agent needs to load a roster of 40,000 hosts.

#include "benchmarks/measurement.h"
#include "platform/random.h"
#include "roster/roster.h"

int main() {
  using namespace tocsin;
  std::vector<RosterHost> hosts(40'000);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    hosts[index] = {fmt::format("terminal-{:05}", index),
                    fmt::format("depot-{}", index % 60),
                    {fmt::format("10.100.{}.{}", index / 256, index % 256), kDefaultPeerPort},
                    PublicKey::from_bytes(generate_random_bytes(kPublicKeyBytes)).value()};
  }
  const PrivateKey key = PrivateKey::generate().value();
  const Bytes encoding = sign_roster(1, hosts, key).value();

  const std::size_t initial_heap_bytes = get_heap_bytes();
  std::shared_ptr<const Roster> roster;
  std::vector<double> samples(20);
  for (double& sample : samples) {
    sample = measure_milliseconds(
        [&] { roster = Roster::decode(encoding, key.get_public_key()).value(); });
  }
  print_distribution("load_ms", samples);
  fmt::print("encoding_bytes={} heap_bytes={}\n", encoding.size(),
             get_heap_bytes() - initial_heap_bytes);
  return roster->list_hosts() == hosts ? 0 : 1;
}
