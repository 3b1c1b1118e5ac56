#include "sandbox/linux/spec/key_store_substitution.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>

#include <algorithm>

#include "common/text.h"
#include "platform/linux/io/open_file.h"
#include "tls/identity.h"

namespace tocsin {
namespace {

using KeyStore = std::unique_ptr<PKCS12, decltype(&PKCS12_free)>;
using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

// Each test of a password takes several milliseconds.
constexpr std::size_t kMaxPasswordCount = 256;

KeyStore parse_key_store(ByteView content) {
  const auto* data = reinterpret_cast<const unsigned char*>(content.data());
  return {d2i_PKCS12(nullptr, &data, static_cast<long>(content.size())), PKCS12_free};
}

// The arguments, and the words of each line that mentions a password.
std::vector<std::string> list_configured_passwords(const ReplicaSpec& spec) {
  std::vector<std::string> passwords = spec.arguments;
  passwords.insert(passwords.begin(), {"changeit", ""});
  const auto add_lines = [&](ByteView text) {
    for (const std::string& line : split_words(text, "\r\n")) {
      const auto is_mentioned = [&](ByteView word) { return line.find(word) != Bytes::npos; };
      if (std::ranges::none_of(std::array{"pass", "Pass", "PASS"}, is_mentioned)) continue;
      passwords.push_back(line.substr(line.find('=') + 1));
      std::ranges::move(split_words(line, " \t\"'=:<>"), std::back_inserter(passwords));
    }
  };
  std::ranges::for_each(spec.arguments, add_lines);
  std::ranges::for_each(spec.environment, add_lines);
  for (const auto& [path, file] : spec.files) {
    if (file.role == FileRole::Configuration) add_lines(file.content);
  }
  passwords.resize(std::min(passwords.size(), kMaxPasswordCount));
  return passwords;
}

// Returns an empty result for a store without a key, and on failure.
Bytes create_substitute(PKCS12* store, const std::string& password) {
  EVP_PKEY* parsed_key = nullptr;
  X509* parsed_certificate = nullptr;
  PKCS12_parse(store, password.c_str(), &parsed_key, &parsed_certificate, nullptr);
  const Key original_key(parsed_key, EVP_PKEY_free);
  const tls::Certificate original_certificate(parsed_certificate, X509_free);
  if (!original_key || !original_certificate) return {};
  const Bytes key_text =
      tls::generate_identity(tls::get_key_type(parsed_key)).value_or(tls::Identity()).key;
  const std::unique_ptr<BIO, decltype(&BIO_free)> bio(
      BIO_new_mem_buf(key_text.data(), static_cast<int>(key_text.size())), BIO_free);
  const Key key(PEM_read_bio_PrivateKey(bio.get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  if (!key) return {};
  int alias_length = 0;
  const unsigned char* const alias_bytes = X509_alias_get0(parsed_certificate, &alias_length);
  const std::string alias(alias_bytes, alias_bytes + alias_length);
  const KeyStore substitute(
      PKCS12_create(password.c_str(), alias.empty() ? nullptr : alias.c_str(), key.get(),
                    tls::create_self_signed_certificate(key.get()).get(), nullptr, 0, 0, 0, 0, 0),
      PKCS12_free);
  Bytes encoding(substitute ? std::max(i2d_PKCS12(substitute.get(), nullptr), 0) : 0, '\0');
  auto* output = reinterpret_cast<unsigned char*>(encoding.data());
  if (!encoding.empty()) i2d_PKCS12(substitute.get(), &output);
  return encoding;
}

Bytes find_substitute(const ReplicaSpec& spec, const Path& path) {
  const Result<FileDescriptor> file = open_regular_file(path);
  const Bytes content = file ? read_open_file(file->get(), 0, kMaxTlsFileBytes).value_or("") : "";
  const KeyStore store = parse_key_store(content);
  if (!store) return {};
  // A discovery asks again for each of its starts.
  static std::map<Bytes, Bytes> substitutes_by_content;
  Bytes& substitute = substitutes_by_content[content];
  for (const std::string& password : list_configured_passwords(spec)) {
    if (substitute.empty() && PKCS12_verify_mac(store.get(), password.c_str(), -1) == 1)
      substitute = create_substitute(store.get(), password);
  }
  return substitute;
}

}  // namespace

bool is_key_store(ByteView content) {
  const bool is_parsed = parse_key_store(content) != nullptr;
  ERR_clear_error();
  return is_parsed;
}

void substitute_key_stores(ReplicaSpec& spec) {
  std::erase_if(spec.unlisted_files, [&](const std::string& path) {
    Bytes substitute = find_substitute(spec, path);
    if (substitute.empty()) return false;
    spec.files[path] = {.role = FileRole::Support, .content = std::move(substitute)};
    return true;
  });
  ERR_clear_error();
}

}  // namespace tocsin
