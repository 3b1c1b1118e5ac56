// Copies the secrets of a service's TLS handshakes to its SecretTable. The programs change no task,
// and record nothing for a task outside the cgroups of the services that have a table.
#include "process_hooks/linux/service_maps.bpf.h"
#include "tls_hooks/linux/probe_cookie.h"
#include "tls_hooks/linux/secret_table.h"

char LICENSE[] SEC("license") = "GPL";  // The kernel requires it for the helpers used here.

// From 1.1.1 on, OpenSSL keeps its secrets in consecutive arrays of 64 bytes. These count back from
// the exporter secret. The guard uses the two values only if they yield the server's secret.
enum { kMasterSecretDistance = 8 * 64, kServerFinishedHashDistance = 4 * 64 };

// Indexed by service ID.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, kServiceIdLimit);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
  __type(key, __u32);
  __array(
      values, struct {
        __uint(type, BPF_MAP_TYPE_ARRAY);
        __uint(max_entries, 1);
        __uint(map_flags, BPF_F_MMAPABLE);
        __uint(key_size, sizeof(__u32));
        __uint(value_size, sizeof(struct SecretTable));
      });
} tls_secrets SEC(".maps");

struct Probe {
  struct SecretTable* table;
  struct ProbeCookie cookie;
  const char* arguments[kProbeArgumentCount];
};

static __always_inline int open_probe(struct pt_regs* registers, struct Probe* probe) {
  const __u32 service_id = find_current_service(), table_index = 0;
  void* tables = service_id ? bpf_map_lookup_elem(&tls_secrets, &service_id) : 0;
  probe->table = tables ? bpf_map_lookup_elem(tables, &table_index) : 0;
  if (!probe->table) return 0;
  const __u64 cookie = bpf_get_attach_cookie(registers);
  __builtin_memcpy(&probe->cookie, &cookie, sizeof cookie);
#pragma unroll
  for (int index = 0; index < kProbeArgumentCount; ++index) {
    bpf_probe_read_kernel(&probe->arguments[index], sizeof(char*),
                          (char*)registers + probe->cookie.register_offsets[index]);
  }
  return 1;
}

// The pointers are the task's.
static __always_inline void append_secret(struct SecretTable* table, enum SecretKind kind,
                                          const char* client_random, const char* server_random,
                                          const char* secret, __u32 length) {
  if (length != 32 && length != kMaxSecretBytes) return;
  const __u32 number = __sync_fetch_and_add(&table->entry_count, 1);
  __u64 index = number;
  asm volatile("" : "+r"(index));  // The verifier needs the mask on the register that is used.
  index &= kSecretCapacity - 1;
  struct SecretEntry* entry = &table->entries[index];
  entry->commit_number = 0;
  asm volatile("" ::: "memory");  // Sufficient for the store order of x86-64.
  entry->kind = kind;
  entry->length = length;
  if (bpf_probe_read_user(entry->client_random, kHelloRandomBytes, client_random) ||
      bpf_probe_read_user(entry->server_random, kHelloRandomBytes, server_random) ||
      bpf_probe_read_user(entry->secret, length == 32 ? 32 : kMaxSecretBytes, secret))
    return;
  table->tags[index] = *(__u32*)&entry->client_random[kHelloRandomBytes - sizeof(__u32)];
  asm volatile("" ::: "memory");
  entry->commit_number = number + 1;
}

// The labels are those of the key log format (RFC 9850). Returns kSecretKindCount for another.
static __always_inline enum SecretKind classify_label(const char* label) {
  const int is_client = label[0] == 'C';
  if (!is_client && label[0] != 'S') return kSecretKindCount;
  switch (label[sizeof "CLIENT_" - 1]) {
    case 'R':  // CLIENT_RANDOM
      return kMasterSecret;
    case 'E':  // CLIENT_EARLY_TRAFFIC_SECRET
      return kClientEarlySecret;
    case 'H':  // CLIENT_HANDSHAKE_TRAFFIC_SECRET
      return is_client ? kClientHandshakeSecret : kServerHandshakeSecret;
    default:  // CLIENT_TRAFFIC_SECRET_0. The guard derives the later ones.
      if (label[sizeof "CLIENT_TRAFFIC_SECRET_" - 1] != '0') return kSecretKindCount;
      return is_client ? kClientApplicationSecret : kServerApplicationSecret;
  }
}

// The function that offers each secret to the key log callback, whether or not there is one. Its
// arguments are the connection, the label, the secret and its length.
SEC("uprobe")
int export_logged_secret(struct pt_regs* registers) {
  struct Probe probe;
  char label[24] = {};
  if (!open_probe(registers, &probe)) return 0;
  bpf_probe_read_user_str(label, sizeof label, probe.arguments[1]);
  const char* client_random = probe.arguments[0] + probe.cookie.client_random_offset;
  const char* server_random = probe.arguments[0] + probe.cookie.server_random_offset;
  const char* secret = probe.arguments[2];
  const __u32 length = (__u64)probe.arguments[3];
  const enum SecretKind kind = classify_label(label);
  if (kind != kSecretKindCount) {
    append_secret(probe.table, kind, client_random, server_random, secret, length);
  } else if (probe.cookie.is_openssl && label[0] == 'E' && label[1] == 'X') {  // EXPORTER_SECRET
    append_secret(probe.table, kTls13MasterSecret, client_random, server_random,
                  secret - kMasterSecretDistance, length);
    append_secret(probe.table, kServerFinishedHash, client_random, server_random,
                  secret - kServerFinishedHashDistance, length);
  }
  return 0;
}

// GnuTLS logs nothing when it resumes a session before TLS 1.3, but it expands the master secret.
// The arguments are the secret's length, the secret, the label, and the stack, which has the seed.
SEC("uprobe")
int export_expanded_secret(struct pt_regs* registers) {
  struct Probe probe;
  char label[4] = {};
  const char* seed = 0;
  if (!open_probe(registers, &probe)) return 0;
  bpf_probe_read_user(label, sizeof label, probe.arguments[2]);
  bpf_probe_read_user(&seed, sizeof seed, probe.arguments[3] + sizeof(void*));
  if (label[0] != 'k' || label[1] != 'e' || label[2] != 'y' || label[3] != ' ') return 0;
  append_secret(probe.table, kMasterSecret, seed + kHelloRandomBytes, seed, probe.arguments[1],
                (__u64)probe.arguments[0]);
  return 0;
}
