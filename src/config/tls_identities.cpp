#include "config/tls_identities.h"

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
  static const Result<tls::Identity> identity = tls::generate_identity();
  TOCSIN_RETURN_IF_ERROR(identity);
  settings.tls->replica_certificate = identity->certificate;
  settings.tls->replica_key = identity->key;
  return {};
}

}  // namespace tocsin
