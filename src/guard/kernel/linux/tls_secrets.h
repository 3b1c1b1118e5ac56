#pragma once

#include <memory>

#include "common/time.h"
#include "platform/file_descriptor.h"
#include "tls/captured_connection.h"
#include "tls_hooks/linux/secret_table.h"

namespace tocsin {

// A read-only view of a service's SecretTable. Without a table it finds nothing.
class TlsSecrets final : public tls::SecretSource {
 public:
  // Replaces the table. A file that cannot be mapped is ignored.
  void map_file(const FileDescriptor& file);
  [[nodiscard]] bool has_table() const { return table_ != nullptr; }
  // Whether the probes came after a connection that started at that time.
  [[nodiscard]] bool is_before_table(TimePoint time) const { return time < first_table_time_; }

  [[nodiscard]] tls::SessionSecrets find_secrets(ByteView client_random,
                                                 ByteView server_random) override;
  [[nodiscard]] std::size_t& get_search_budget() override;

 private:
  std::shared_ptr<const SecretTable> table_;
  TimePoint first_table_time_;
  std::size_t search_budget_bytes_ = 0;
  TimePoint refill_time_;
};

}  // namespace tocsin
