#include "sandbox/linux/spec/tls_substitution.h"

#include "sandbox/linux/spec/key_substitution.h"
#include "sandbox/linux/spec/spec_builder.h"

namespace tocsin {
namespace {

void replace_content(ReplicaFile& file, const Bytes& content) {
  if (file.role != FileRole::Seed) file.role = FileRole::Support;
  file.descriptor = nullptr;
  file.content = content;
}

ReplicaSpec substitute_configured_files(ReplicaSpec spec, std::set<Bytes>* known_keys) {
  const TlsFiles files = *spec.settings.tls;
  ReplicaSpecBuilder builder(std::move(spec));
  // This records their modes. Files that the caller cannot read are substituted all the same.
  for (const std::string& path : {files.certificate, files.key}) {
    std::ignore = builder.add_file(path, FileRole::Support);
  }
  const Path certificate_path = builder.add_symlinks(files.certificate);
  const Path key_path = builder.add_symlinks(files.key);
  spec = builder.get_spec();

  // Some services read both from one file.
  const Bytes pair = files.replica_key + files.replica_certificate;
  replace_content(spec.files[certificate_path], files.replica_certificate);
  replace_content(spec.files[key_path], key_path == certificate_path ? pair : files.replica_key);
  std::set<Bytes> own_keys;
  std::set<Bytes>& keys = known_keys != nullptr ? *known_keys : own_keys;
  keys.insert(read_key_text(key_path));
  keys.erase("");
  for (const Bytes& key_text : keys) {
    for (auto& [path, file] : spec.files) {
      if (file.content.find(key_text) != Bytes::npos) replace_content(file, pair);
    }
  }
  for (auto& [path, file] : spec.files) {
    if (const auto content = substitute_former_identity(files, file.content))
      replace_content(file, *content);
  }
  return spec;
}

}  // namespace

ReplicaSpec substitute_tls_files(ReplicaSpec spec, std::set<Bytes>* known_keys) {
  if (spec.settings.tls) spec = substitute_configured_files(std::move(spec), known_keys);
  substitute_private_keys(spec);
  return spec;
}

}  // namespace tocsin
