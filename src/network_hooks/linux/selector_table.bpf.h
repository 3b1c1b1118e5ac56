// Who has, or had, server sockets at an address. See struct Selector.
#pragma once

#include "network_hooks/linux/service_lookup.bpf.h"

enum { kSelectorCapacity = 16384 };

DEFINE_PINNED_MAP(network_selectors, BPF_MAP_TYPE_LRU_HASH, struct SelectorKey, struct Selector,
                  kSelectorCapacity);
DEFINE_PINNED_MAP(network_ports, BPF_MAP_TYPE_ARRAY, __u32, struct PortOwners, 1);

// The addresses at which a server socket of any cgroup belongs to a service. Only the loader writes
// it. The value is an attachment_id.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, kSelectorCapacity);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, struct SelectorKey);
  __type(value, __u32);
} network_reserved SEC(".maps");

static const struct Selector kEmptySelector;

static __always_inline __u16* find_port_owner(__u16 port) {
  const __u32 index = 0;
  struct PortOwners* owners = bpf_map_lookup_elem(&network_ports, &index);
  return owners ? &owners->service_ids[bound_index(port, 1 << 16)] : 0;
}

static __always_inline __u16 get_port_owner(__u16 port) {
  const __u16* owner = find_port_owner(port);
  return owner ? *owner : 0;
}

static __always_inline int may_have_selector(__u16 port) { return get_port_owner(port) != 0; }

static __always_inline int is_port_owner(__u16 port, __u32 attachment_id) {
  const __u16 owner = get_port_owner(port);
  return owner == kSharedPort || owner == attachment_id % kServiceIdLimit;
}

static __always_inline void add_port_owner(__u16 port, __u32 attachment_id) {
  __u16* owner = find_port_owner(port);
  const __u16 service_id = attachment_id % kServiceIdLimit;
  if (owner && service_id && *owner != service_id && *owner != kSharedPort)
    *owner = get_attachment_id(*owner) ? kSharedPort : service_id;
}

static __always_inline struct SelectorKey make_packet_key(__u64 namespace_cookie,
                                                          const struct PacketHeader* packet) {
  const __u32* address = packet->flow.service_address;
  return (struct SelectorKey){namespace_cookie,
                              {address[0], address[1], address[2], address[3]},
                              packet->flow.service_port,
                              packet->protocol};
}

static __always_inline void set_wildcard(struct SelectorKey* key, int is_ipv4) {
  key->address[0] = key->address[1] = key->address[3] = 0;
  key->address[2] = is_ipv4 ? __builtin_bswap32(0xffff) : 0;
}

// Returns an attachment_id, or 0.
static __always_inline __u32 find_reservation(const struct SelectorKey* key) {
  const __u32* attachment_id = bpf_map_lookup_elem(&network_reserved, key);
  return attachment_id && is_attached(*attachment_id) ? *attachment_id : 0;
}

static __always_inline int is_entry_in_use(const struct SelectorEntry* entry) {
  return entry->owner_id == kForeignOwner ? entry->socket_count > 0 : is_attached(entry->owner_id);
}

// A member of 0 accepts every entry.
struct EntryFilter {
  __u32 owner_id;
  __u32 cgroup_id;
  __u32 min_service_id;  // For an enumeration by ID. kForeignOwner has the service ID 0.
  __u32 needs_socket;
  __u32 needs_scan;
  __u64 tags;  // From get_packet_tags. One must be the verdict of the entry's service.
};

// The parts of an entry's rank. Below them, a service precedes another program, and lower IDs come
// first.
enum { kExactAddressRank = 1 << kServiceIdBitCount, kOpenSocketRank = 2 << kServiceIdBitCount };

// Returns 0 for an entry that the filter rejects, and otherwise its owner_id below its rank.
GLOBAL_FUNCTION __u64 rank_entry(const struct SelectorEntry* entry,
                                 const struct EntryFilter* filter) {
  if (!entry || !filter) return 0;
  const __u32 owner_id = entry->owner_id;
  const __u64 has_socket = entry->socket_count > 0;
  const __u32 service_id = owner_id % kServiceIdLimit;
  if ((filter->owner_id && filter->owner_id != owner_id) ||
      (filter->cgroup_id && filter->cgroup_id != entry->cgroup_id) ||
      service_id < filter->min_service_id || has_socket < filter->needs_socket ||
      entry->is_scanned < filter->needs_scan || !is_entry_in_use(entry))
    return 0;
  const struct AttachmentRecord* attachment =
      bpf_map_lookup_elem(&network_attachments, &service_id);
  if (filter->tags && !(attachment && contains_verdict(filter->tags, attachment))) return 0;
  return (has_socket * kOpenSocketRank | -service_id % kServiceIdLimit) << 32 | owner_id;
}

GLOBAL_FUNCTION __u64 find_best_entry(const struct Selector* selector,
                                      const struct EntryFilter* filter, __u64 best) {
  for (int index = 0; selector && index < kSelectorEntryCount; ++index) {
    if (!selector->entries[index].owner_id) break;
    const __u64 rank = rank_entry(&selector->entries[index], filter);
    if (rank > best) best = rank;
  }
  return best;
}

// Returns the owner_id of the best entry for the address or for its family's wildcard, or 0.
static __always_inline __u32 select_owner(struct SelectorKey key, struct EntryFilter filter) {
  __u64 best = find_best_entry(bpf_map_lookup_elem(&network_selectors, &key), &filter, 0);
  if (best && !filter.min_service_id) best |= (__u64)kExactAddressRank << 32;
  set_wildcard(&key, is_ipv4_address(key.address));
  return find_best_entry(bpf_map_lookup_elem(&network_selectors, &key), &filter, best);
}

// Returns whether the entry is now the owner's.
GLOBAL_FUNCTION int take_entry(struct SelectorEntry* entry, __u32 owner_id) {
  if (!entry) return 0;
  const __u32 previous_id = entry->owner_id;
  if (!is_entry_in_use(entry) &&
      __sync_val_compare_and_swap(&entry->owner_id, previous_id, owner_id) == previous_id)
    entry->socket_count = entry->cgroup_id = entry->is_scanned = 0;
  return entry->owner_id == owner_id;
}

// Returns the index of the owner's entry, or kSelectorEntryCount.
GLOBAL_FUNCTION __u32 find_entry_index(struct Selector* selector, __u32 owner_id, int may_add) {
  if (!selector) return kSelectorEntryCount;
  for (__u32 index = 0; index < kSelectorEntryCount; ++index) {
    if (selector->entries[index].owner_id == owner_id) return index;
  }
  for (__u32 index = 0; may_add && index < kSelectorEntryCount; ++index) {
    if (take_entry(&selector->entries[index], owner_id)) return index;
  }
  return kSelectorEntryCount;
}

static __always_inline struct SelectorEntry* find_entry(struct Selector* selector, __u32 owner_id,
                                                        int may_add) {
  const __u32 index = find_entry_index(selector, owner_id, may_add);
  return index < kSelectorEntryCount ? &selector->entries[bound_index(index, kSelectorEntryCount)]
                                     : 0;
}

GLOBAL_FUNCTION int update_selector(const struct SelectorUpdate* update) {
  if (!update) return 0;
  const int may_add = update->kind <= kBoundSocket;
  const struct SelectorKey key = update->key;  // Linux 6.1 accepts no argument as a key.
  struct Selector* selector = bpf_map_lookup_elem(&network_selectors, &key);
  if (!selector && may_add) {
    bpf_map_update_elem(&network_selectors, &key, &kEmptySelector, BPF_NOEXIST);
    selector = bpf_map_lookup_elem(&network_selectors, &key);
  }
  if (may_add) add_port_owner(update->key.port, update->owner_id);
  if (!selector) return 0;
  struct SelectorEntry* entry = find_entry(selector, update->owner_id, may_add);
  if (!entry) return 0;
  if (!may_add) {
    if (entry->socket_count > 0) __sync_fetch_and_add(&entry->socket_count, -1);
    if (update->kind == kClosedClientSocket) entry->is_scanned = 0;
    if (update->kind == kClosedClientSocket && entry->socket_count <= 0 &&
        !selector->entries[1].owner_id)
      bpf_map_delete_elem(&network_selectors, &key);
    return 0;
  }
  if (update->is_scanned) entry->is_scanned = 1;
  if (update->cgroup_id) entry->cgroup_id = update->cgroup_id;
  if (update->kind == kBoundSocket) return __sync_fetch_and_add(&entry->socket_count, 1);
  if (entry->socket_count < update->socket_count) entry->socket_count = update->socket_count;
  // The socket may have been bound before the service was attached, or received it.
  struct SelectorEntry* foreign = find_entry(selector, kForeignOwner, 0);
  if (foreign && update->owner_id != kForeignOwner && foreign->cgroup_id == update->cgroup_id)
    foreign->socket_count = 0;
  return 0;
}

// Changes update->key.
static __always_inline void update_selectors(struct SelectorUpdate* update) {
  update_selector(update);
  if (!update->is_dual_stack) return;
  set_wildcard(&update->key, 1);
  update_selector(update);
}
