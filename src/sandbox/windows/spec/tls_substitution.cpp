#include "sandbox/windows/spec/tls_substitution.h"

#include <algorithm>

#include "sandbox/key_text.h"

namespace tocsin {
namespace {

// Returns std::nullopt if replicas can have the file as it is.
std::optional<Bytes> select_substitute(const ReplicaSpec& spec, const TlsFiles& tls,
                                       const Path& path, ByteView content) {
  std::error_code ignored_error;
  if (equivalent(path, tls.key, ignored_error) ||
      std::ranges::any_of(spec.key_texts,
                          [&](const Bytes& text) { return content.find(text) != ByteView::npos; }))
    return tls.replica_key + tls.replica_certificate;
  if (equivalent(path, tls.certificate, ignored_error)) return tls.replica_certificate;
  return substitute_former_identity(tls, content);
}

}  // namespace

Result<> substitute_tls_files(ReplicaSpec& spec) {
  spec.substituted_files.clear();
  if (!spec.settings.tls) return {};
  const TlsFiles& tls = *spec.settings.tls;
  spec.key_texts.insert(read_key_text(tls.key));
  spec.key_texts.erase("");
  std::erase_if(spec.configuration_files, [&](const auto& entry) {
    const auto content = select_substitute(spec, tls, entry.first, *entry.second.content);
    if (content) spec.substituted_files[entry.first] = *content;
    return content.has_value();
  });
  for (const SeedData& seed : spec.settings.seed_data) {
    TOCSIN_ASSIGN_OR_RETURN(paths, list_files(seed.source));
    for (const Path& path : paths) {
      TOCSIN_ASSIGN_OR_RETURN(original, read_file(path, kMaxCopiedFileBytes));
      if (const auto content = select_substitute(spec, tls, path, original))
        spec.substituted_files[get_seed_destination(seed, path)] = *content;
    }
  }
  spec.substituted_files[tls.key] = tls.replica_key;
  // Some services read both from one file.
  spec.substituted_files[tls.certificate] =
      (tls.key == tls.certificate ? tls.replica_key : "") + tls.replica_certificate;
  return {};
}

}  // namespace tocsin
