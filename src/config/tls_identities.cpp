#include "config/tls_identities.h"

#include <map>
#include <mutex>

#include "tls/stream.h"

namespace tocsin {
namespace {

Result<> load_identity(const TlsFiles& files, ServiceConfig& service) {
  TOCSIN_ASSIGN_OR_RETURN(certificate, read_file(files.certificate, kMaxTlsFileBytes));
  TOCSIN_ASSIGN_OR_RETURN(key, read_file(files.key, kMaxTlsFileBytes));
  TOCSIN_RETURN_IF_ERROR(tls::create_server_context({certificate, key}));
  service.guard.tls = {std::move(certificate), std::move(key)};
  return add_replica_identity(service.supervisor.replica);
}

}  // namespace

Result<> load_tls_identities(Config& config) {
  for (ServiceConfig& service : config.services) {
    const std::optional<TlsFiles>& files = service.supervisor.replica.tls;
    if (!files) continue;
    if (const Result<> result = load_identity(*files, service); !result) {
      return make_error(R"({}: service "{}": tls.certificate="{}" and tls.key="{}": {})",
                        config.path.string(), service.name, files->certificate, files->key,
                        result.error().message);
    }
  }
  return {};
}

Result<> add_replica_identity(ReplicaSettings& settings) {
  if (!settings.tls) return {};
  // The service may permit only the cipher suites of its own type of key.
  const tls::KeyType type =
      tls::read_key_type(read_file(settings.tls->certificate, kMaxTlsFileBytes).value_or(""));
  static std::mutex mutex;
  static std::map<tls::KeyType, tls::Identity> identities;
  const std::scoped_lock lock(mutex);
  if (!identities.contains(type)) {
    TOCSIN_ASSIGN_OR_RETURN(identity, tls::generate_identity(type));
    identities.emplace(type, std::move(identity));
  }
  settings.tls->replica_certificate = identities.at(type).certificate;
  settings.tls->replica_key = identities.at(type).key;
  return {};
}

}  // namespace tocsin
