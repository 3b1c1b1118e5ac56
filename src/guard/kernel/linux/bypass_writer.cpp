#include "guard/kernel/linux/bypass_writer.h"

#include <algorithm>

#include "guard/kernel/linux/capture_rings.h"
#include "network_hooks/linux/flow_key.h"
#include "platform/random.h"

namespace tocsin {

BypassWriter::BypassWriter(BypassTable& table) : table_(table) {
  set_enabled(false);
  remove_all_flows();
  set_attackers({});
  set_known_clients({});
  for (__u32& key : table_.hash_keys) key = static_cast<__u32>(generate_random_uint64());
}

void BypassWriter::set_enabled(bool is_enabled) { store_shared(table_.is_enabled, is_enabled); }

void BypassWriter::set_deadline(TimePoint deadline) {
  store_shared(table_.deadline_ns, to_kernel_time(deadline));
}

void BypassWriter::set_known_deadline(TimePoint deadline) {
  store_shared(table_.known_deadline_ns, to_kernel_time(deadline));
}

bool BypassWriter::add_flow(const FlowKey& flow, __u8 protocol) {
  if (table_.is_enabled == 0 || may_be_attacker(&table_, flow.client_address) != 0) return false;
  const __u64 hash = hash_flow(&table_, &flow, protocol);
  if (contains_flow(&table_, hash) != 0) return true;
  const std::span bucket(table_.flow_fingerprints[get_bucket_index(hash)]);
  const auto free_slot = std::ranges::find(bucket, 0U);
  store_shared(
      free_slot != bucket.end() ? *free_slot : bucket[++replacement_count_ % bucket.size()],
      get_fingerprint(hash));
  return true;
}

void BypassWriter::remove_all_flows() {
  set_deadline({});
  set_known_deadline({});
  std::memset(table_.flow_fingerprints, 0, sizeof(table_.flow_fingerprints));
}

void BypassWriter::set_attackers(std::span<const asio::ip::address> addresses) {
  write_bloom_filter(addresses, table_.attackers);
  store_shared(table_.has_attackers, !addresses.empty());
}

void BypassWriter::set_known_clients(std::span<const asio::ip::address> addresses) {
  write_bloom_filter(addresses, table_.known_clients);
}

// An address that is in both the old and the new set is never absent.
void BypassWriter::write_bloom_filter(std::span<const asio::ip::address> addresses,
                                      std::span<__u64> shared_words) const {
  std::vector<__u64> words(shared_words.size());
  for (const asio::ip::address& address : addresses) {
    const auto mapped_address = std::bit_cast<std::array<__u32, 4>>(to_mapped_address(address));
    const __u64 hash = hash_client(&table_, mapped_address.data());
    words[get_word_index(hash, words.size())] |= get_word_mask(hash);
  }
  for (std::size_t index = 0; index < words.size(); ++index)
    store_shared(shared_words[index], words[index]);
}

bool BypassWriter::may_bypass(const PacketHeader& header, TimePoint current_time) const {
  return may_bypass_guard(&table_, &header, to_kernel_time(current_time)) != 0;
}

}  // namespace tocsin
