#include "agent/tls_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/pem_text.h"
#include "common/text.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFormerDigestCount = 384;  // A key with its certificate has three.

std::vector<std::string> list_current_digests(const Config& config) {
  std::set<std::string> digests;
  for (const ServiceConfig& service : config.services) {
    if (!service.guard.tls) continue;
    digests.merge(list_key_digests(service.guard.tls->key));
    digests.merge(list_certificate_digests(service.guard.tls->certificate));
  }
  return {digests.begin(), digests.end()};
}

}  // namespace

void update_tls_history(Config& config) {
  const std::vector<std::string> current = list_current_digests(config);
  if (current.empty()) return;
  const Path path = config.data_directory / "tls-digests";
  const Result<Bytes> stored = read_file(path);
  std::vector<std::string> digests = split_words(stored.value_or(""), "\n");  // Oldest first.
  for (const std::string& digest : current) std::erase(digests, digest);
  if (digests.size() > kMaxFormerDigestCount)
    digests.erase(digests.begin(), digests.end() - kMaxFormerDigestCount);
  for (ServiceConfig& service : config.services) {
    if (auto& files = service.supervisor.replica.tls) files->former_digests = digests;
  }
  digests.insert(digests.end(), current.begin(), current.end());
  const std::string content = fmt::format("{}\n", fmt::join(digests, "\n"));
  if (stored == content) return;
  std::error_code error;
  const Result<> result = !stored && exists(path, error)
                              ? Result<>(forward_error(stored))
                              : write_file_atomically(path, content, 0600);
  if (!result) spdlog::warn("cannot record the TLS keys in use: {}", result.error().message);
}

}  // namespace tocsin
