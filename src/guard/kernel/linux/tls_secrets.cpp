#include "guard/kernel/linux/tls_secrets.h"

#include <sys/mman.h>

#include <atomic>
#include <cstring>

#include "guard/kernel/linux/capture_rings.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using tls::SessionSecrets;

// The searches take about 50 ms at once, and 5% of a core in the long run.
constexpr std::size_t kMaxSearchBudgetBytes = std::size_t{64} << 20;
constexpr Duration kSearchBudgetPerByte = std::chrono::nanoseconds(16);

// By SecretKind.
constexpr std::array<Bytes SessionSecrets::*, kSecretKindCount> kSecretMembers = {
    &SessionSecrets::master_secret,
    &SessionSecrets::client_early_secret,
    &SessionSecrets::client_handshake_secret,
    &SessionSecrets::server_handshake_secret,
    &SessionSecrets::client_application_secret,
    &SessionSecrets::server_application_secret,
    &SessionSecrets::tls13_master_secret,
    &SessionSecrets::server_finished_hash};

// Returns nothing while a writer has the entry.
std::optional<SecretEntry> copy_entry(const SecretEntry& shared_entry) {
  const std::uint32_t commit_number = load_shared(shared_entry.commit_number);
  const SecretEntry entry = shared_entry;
  std::atomic_signal_fence(std::memory_order_seq_cst);  // x86-64 keeps the order of loads.
  const bool is_valid = commit_number != 0 &&
                        load_shared(shared_entry.commit_number) == commit_number &&
                        entry.kind < kSecretKindCount && entry.length <= kMaxSecretBytes;
  return is_valid ? std::optional(entry) : std::nullopt;
}

}  // namespace

void TlsSecrets::map_file(const FileDescriptor& file) {
  void* const address = mmap(nullptr, sizeof(SecretTable), PROT_READ, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return;
  if (!table_) first_table_time_ = get_current_time();
  madvise(address, sizeof(SecretTable), MADV_DONTDUMP);
  table_ = {static_cast<SecretTable*>(address),
            [](void* start) { munmap(start, sizeof(SecretTable)); }};
}

SessionSecrets TlsSecrets::find_secrets(ByteView client_random, ByteView server_random) {
  SessionSecrets secrets;
  if (!table_ || client_random.size() != kHelloRandomBytes) return secrets;
  std::uint32_t tag = 0;
  std::memcpy(&tag, &client_random[kHelloRandomBytes - sizeof(tag)], sizeof(tag));
  const std::uint64_t end = load_shared(table_->entry_count);
  for (std::uint64_t number = end;
       number-- > end - std::min<std::uint64_t>(end, kSecretCapacity);) {
    const std::size_t index = number % kSecretCapacity;
    if (table_->tags[index] != tag) continue;
    const std::optional<SecretEntry> entry = copy_entry(table_->entries[index]);
    if (!entry || ByteView(entry->client_random, kHelloRandomBytes) != client_random) continue;
    // OpenSSL logs the early secret before it chooses its random, so the handshake's is the last
    // one before its other secrets. A wrong one authenticates no record.
    if (entry->kind == kClientEarlySecret) {
      if (!secrets.server_random.empty() && secrets.client_early_secret.empty())
        secrets.client_early_secret.assign(entry->secret, entry->length);
      continue;
    }
    // A client can repeat its random, so the server's identifies the handshake.
    const ByteView entry_random(entry->server_random, kHelloRandomBytes);
    if (!server_random.empty() && entry_random != server_random) continue;
    server_random = secrets.server_random = entry_random;
    (secrets.*kSecretMembers.at(entry->kind)).assign(entry->secret, entry->length);
  }
  return secrets;
}

std::size_t& TlsSecrets::get_search_budget() {
  const TimePoint current_time = get_current_time();
  const auto added_bytes = static_cast<std::size_t>(
      (current_time - std::exchange(refill_time_, current_time)) / kSearchBudgetPerByte);
  search_budget_bytes_ = std::min(kMaxSearchBudgetBytes, search_budget_bytes_ + added_bytes);
  return search_budget_bytes_;
}

}  // namespace tocsin
