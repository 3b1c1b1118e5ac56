// Says which input needs no verdict although its service has a filter. The guard writes it, and the
// kernel programs read it. Both C and C++. With all zeros, no input bypasses the guard.
#pragma once

#include "network_hooks/linux/packet_header.h"

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum {
  kBypassBucketCount = 4096,
  kBypassBucketCapacity = 4,
  kAttackerWordCount = 1 << 9,
  kKnownClientWordCount = 1 << 12,
};

struct BypassTable {
  __u64 deadline_ns;        // Until then the input of all flows bypasses the guard.
  __u64 known_deadline_ns;  // The same for the flows of known clients.
  __u32 is_enabled;
  __u32 has_attackers;
  __u32 hash_keys[10];  // Secret, so that no client can aim at another's fingerprint.
  // Bloom filters, in which an address sets three bits of one word.
  __u64 attackers[kAttackerWordCount];
  __u64 known_clients[kKnownClientWordCount];
  __u32 flow_fingerprints[kBypassBucketCount][kBypassBucketCapacity];  // 0 is a free slot.
};

// One term of the NH hash function.
static inline __u64 hash_word_pair(const __u32* keys, __u32 first, __u32 second) {
  return (__u64)(first + keys[0]) * (second + keys[1]);
}

static inline __u64 mix_hash(__u64 hash) { return (hash ^ hash >> 32) * 0x9e3779b97f4a7c15ULL; }

static inline __u64 hash_flow(const struct BypassTable* table, const struct FlowKey* flow,
                              __u32 protocol) {
  const __u32* keys = table->hash_keys;
  __u64 hash = hash_word_pair(keys, (__u32)flow->client_port << 16 | flow->service_port, protocol);
  for (int word = 0; word < 4; ++word) {
    hash += hash_word_pair(&keys[2 + 2 * word], flow->client_address[word],
                           flow->service_address[word]);
  }
  return mix_hash(hash);
}

static inline __u32 get_bucket_index(__u64 flow_hash) { return flow_hash >> 52; }
static inline __u32 get_fingerprint(__u64 flow_hash) { return (__u32)(flow_hash >> 20) | 1; }

// Of an IPv4 address, or of the /64 network of an IPv6 address.
static inline __u64 hash_client(const struct BypassTable* table, const __u32* address) {
  const int is_ipv4 = !address[0] && !address[1];
  return mix_hash(hash_word_pair(table->hash_keys, is_ipv4 ? address[3] : address[0], address[1]));
}

// word_count is a power of two up to 2^12.
static inline __u32 get_word_index(__u64 client_hash, __u32 word_count) {
  return (client_hash >> 52) % word_count;
}

static inline __u64 get_word_mask(__u64 client_hash) {
  return 1ULL << (client_hash >> 46) % 64 | 1ULL << (client_hash >> 40) % 64 |
         1ULL << (client_hash >> 34) % 64;
}

static inline int may_contain_client(const struct BypassTable* table, const __u64* words,
                                     __u32 word_count, const __u32* address) {
  const __u64 hash = hash_client(table, address);
  return (~words[get_word_index(hash, word_count)] & get_word_mask(hash)) == 0;
}

static inline int may_be_attacker(const struct BypassTable* table, const __u32* address) {
  return table->has_attackers &&
         may_contain_client(table, table->attackers, kAttackerWordCount, address);
}

static inline int contains_flow(const struct BypassTable* table, __u64 flow_hash) {
  const __u32* bucket = table->flow_fingerprints[get_bucket_index(flow_hash)];
  for (int slot = 0; slot < kBypassBucketCapacity; ++slot) {
    if (bucket[slot] == get_fingerprint(flow_hash)) return 1;
  }
  return 0;
}

static inline void erase_flow(struct BypassTable* table, __u64 flow_hash) {
  __u32* bucket = table->flow_fingerprints[get_bucket_index(flow_hash)];
  for (int slot = 0; slot < kBypassBucketCapacity; ++slot) {
    if (bucket[slot] == get_fingerprint(flow_hash)) bucket[slot] = 0;
  }
}

// For input that the gate serves.
static inline int may_bypass_guard(const struct BypassTable* table,
                                   const struct PacketHeader* packet, __u64 time_ns) {
  const __u32* client = packet->flow.client_address;
  return table->is_enabled && !may_be_attacker(table, client) &&
         (time_ns < table->deadline_ns ||
          (time_ns < table->known_deadline_ns &&
           may_contain_client(table, table->known_clients, kKnownClientWordCount, client)) ||
          contains_flow(table, hash_flow(table, &packet->flow, packet->protocol)));
}
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
