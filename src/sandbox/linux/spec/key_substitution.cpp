#include "sandbox/linux/spec/key_substitution.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include <algorithm>
#include <functional>

#include "platform/linux/io/open_file.h"
#include "tls/identity.h"

namespace tocsin {
namespace {

using Key = std::shared_ptr<EVP_PKEY>;
using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

constexpr ByteView kBeginMarker = "-----BEGIN ";
constexpr ByteView kDashes = "-----";
constexpr ByteView kKeyLabel = "PRIVATE KEY";
constexpr ByteView kOpenSshLabel = "OPENSSH PRIVATE KEY";
constexpr ByteView kEscapedNewline = "\\n";
constexpr ByteView kBase64Characters =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/=";

struct PemBlock {
  std::string label;
  Bytes text;  // With both markers, one line for each line, and no indentation.
};

Bytes replace_all(Bytes text, ByteView pattern, ByteView replacement) {
  for (std::size_t offset = 0; (offset = text.find(pattern, offset)) != Bytes::npos;
       offset += replacement.size())
    text.replace(offset, pattern.size(), replacement);
  return text;
}

// Source code that only mentions the markers has no such run of base64 characters.
bool has_encoded_line(ByteView text) {
  constexpr std::size_t kMinLineBytes = 32;
  std::size_t length = 0;
  return std::ranges::any_of(text, [&](char byte) {
    length = kBase64Characters.find(byte) == ByteView::npos ? 0 : length + 1;
    return length == kMinLineBytes;
  });
}

// Replaces the blocks for which make_replacement returns a text. A block may be a JSON string or
// an indented YAML value. Returns true if there was one.
bool replace_blocks(Bytes& content,
                    const std::function<std::optional<Bytes>(const PemBlock&)>& make_replacement) {
  bool has_changed = false;
  for (std::size_t begin = 0; (begin = content.find(kBeginMarker, begin)) != Bytes::npos; ++begin) {
    const std::size_t label_offset = begin + kBeginMarker.size();
    const std::string label =
        content.substr(label_offset, content.find_first_of("-\n", label_offset) - label_offset);
    const std::string end_marker = "-----END " + label + "-----";
    const std::size_t end = content.find(end_marker, begin);
    if (end == Bytes::npos) continue;
    const Bytes text = content.substr(begin, end + end_marker.size() - begin);
    if (!has_encoded_line(text)) continue;
    const std::size_t line_end = text.find_last_of('\n');
    const Bytes newline = line_end == Bytes::npos
                              ? Bytes(kEscapedNewline)
                              : text.substr(line_end, text.size() - end_marker.size() - line_end);
    std::optional<Bytes> replacement = make_replacement({label, replace_all(text, newline, "\n")});
    if (!replacement) continue;
    if (replacement->ends_with('\n')) replacement->pop_back();
    content.replace(begin, text.size(), replace_all(std::move(*replacement), "\n", newline));
    has_changed = true;
  }
  return has_changed;
}

Bio open_text(ByteView text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// Returns an empty text on failure.
Bytes write_text(const std::function<int(BIO*)>& write_object) {
  const Bio bio(BIO_new(BIO_s_mem()), BIO_free);
  if (!bio || write_object(bio.get()) <= 0) return {};
  char* data = nullptr;
  const long length = BIO_get_mem_data(bio.get(), &data);
  return {data, static_cast<std::size_t>(length)};
}

// Returns null for an encrypted key.
Key parse_key(ByteView text) {
  std::array<char, 1> empty_passphrase{};  // OpenSSL would otherwise prompt on the terminal.
  return {PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, nullptr, empty_passphrase.data()),
          EVP_PKEY_free};
}

const Bytes& get_throwaway_key(const tls::KeyType& type) {
  static std::map<tls::KeyType, Bytes> keys_by_type;
  Bytes& key = keys_by_type[type];
  if (key.empty()) key = tls::generate_identity(type).value_or(tls::Identity()).key;
  return key;
}

// The format is that of OpenSSH's PROTOCOL.key, which is the only one that it reads for Ed25519.
Bytes encode_openssh_ed25519_key(const Key& key) {
  const auto encode_string = [](ByteView text) {
    Bytes encoding;
    append_big_endian<std::uint32_t>(encoding, text.size());
    return encoding.append(text);
  };
  const auto read_part = [&](auto get_raw_key) {
    Bytes part(32, '\0');
    std::size_t length = part.size();
    if (key) get_raw_key(key.get(), reinterpret_cast<unsigned char*>(part.data()), &length);
    return part;
  };
  const Bytes public_part = read_part(EVP_PKEY_get_raw_public_key);
  const Bytes public_key = encode_string("ssh-ed25519") + encode_string(public_part);
  // Two equal check numbers, the key, an empty comment, and padding to a multiple of 8 bytes.
  Bytes section = Bytes(8, '\0') + public_key +
                  encode_string(read_part(EVP_PKEY_get_raw_private_key) + public_part) +
                  encode_string("");
  for (char padding = 1; section.size() % 8 != 0; ++padding) section += padding;
  Bytes encoding = Bytes("openssh-key-v1") + '\0' + encode_string("none") + encode_string("none") +
                   encode_string("");
  append_big_endian<std::uint32_t>(encoding, 1);
  encoding += encode_string(public_key) + encode_string(section);
  return write_text([&](BIO* bio) {
    return PEM_write_bio(bio, Bytes(kOpenSshLabel).c_str(), "",
                         reinterpret_cast<const unsigned char*>(encoding.data()),
                         static_cast<long>(encoding.size()));
  });
}

// The public key at the start of the block names the type. OpenSSH reads other types as PKCS #8.
Bytes make_openssh_replacement(ByteView text) {
  constexpr std::size_t kHeadBytes = 96;
  Bytes head(text.substr(text.find('\n') + 1));
  std::erase_if(head, [](char byte) { return kBase64Characters.find(byte) == ByteView::npos; });
  head.resize(kHeadBytes, 'A');
  Bytes decoded(kHeadBytes, '\0');
  EVP_DecodeBlock(reinterpret_cast<unsigned char*>(decoded.data()),
                  reinterpret_cast<const unsigned char*>(head.data()), kHeadBytes);
  if (decoded.find("ssh-rsa") != Bytes::npos) return get_throwaway_key({"RSA", "", 2048});
  for (const std::string bit_count : {"256", "384", "521"}) {
    if (decoded.find("nistp" + bit_count) != Bytes::npos)
      return get_throwaway_key({"EC", "P-" + bit_count});
  }
  return encode_openssh_ed25519_key(parse_key(get_throwaway_key({"ED25519", ""})));
}

class KeySubstitution {
 public:
  std::optional<Bytes> replace_key(const PemBlock& block) {
    if (!block.label.ends_with(kKeyLabel)) return std::nullopt;
    if (block.label == kOpenSshLabel) return make_openssh_replacement(block.text);
    const Key key = parse_key(block.text);
    has_encrypted_key_ |= !key;
    if (key) original_keys_.push_back(key);
    return get_throwaway_key(key ? tls::get_key_type(key.get()) : tls::KeyType());
  }

  // The names stay, so that the service still selects the certificate and accepts its chain.
  [[nodiscard]] std::optional<Bytes> replace_certificate(const PemBlock& block) const {
    if (block.label != "CERTIFICATE") return std::nullopt;
    const tls::Certificate certificate(
        PEM_read_bio_X509(open_text(block.text).get(), nullptr, nullptr, nullptr), X509_free);
    const EVP_PKEY* const public_key = certificate ? X509_get0_pubkey(certificate.get()) : nullptr;
    if (public_key == nullptr) return std::nullopt;
    const bool has_key = std::ranges::any_of(
        original_keys_, [&](const Key& key) { return EVP_PKEY_eq(key.get(), public_key) == 1; });
    if (!has_key && !has_encrypted_key_) return std::nullopt;
    const Key key =
        parse_key(get_throwaway_key(has_key ? tls::get_key_type(public_key) : tls::KeyType()));
    if (!key || EVP_PKEY_eq(key.get(), public_key) == 1 ||
        X509_set_pubkey(certificate.get(), key.get()) != 1 ||
        X509_sign(certificate.get(), key.get(), nullptr) <= 0)
      return std::nullopt;
    return write_text([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); });
  }

  [[nodiscard]] bool has_key() const { return has_encrypted_key_ || !original_keys_.empty(); }

 private:
  std::vector<Key> original_keys_;
  bool has_encrypted_key_ = false;  // Any certificate may belong to it.
};

}  // namespace

bool is_pem_file(int descriptor) {
  constexpr std::size_t kExaminedBytes = 1024;
  const Bytes head = read_open_file(descriptor, 0, kExaminedBytes).value_or("");
  // `openssl pkcs12` writes attributes before each block.
  if (!head.starts_with(kBeginMarker) && !head.starts_with("Bag Attributes")) return false;
  const ByteView rest = ByteView(head).substr(std::min(head.find(kBeginMarker), head.size()));
  const ByteView line = rest.substr(0, rest.find(kDashes, kDashes.size()));
  return read_file_metadata(descriptor).size_bytes <= kMaxTlsFileBytes &&
         (line.ends_with(kKeyLabel) || line.ends_with("CERTIFICATE") ||
          line.ends_with("PARAMETERS"));
}

bool has_key_name(const Path& path) {
  return path.extension() == ".key" || path.extension() == ".pem" || path.extension() == ".crt";
}

Bytes make_unreadable_key() {
  return fmt::format("{0}-----BEGIN {1}-----\n{2}\n-----END {1}-----\n",
                     tls::generate_identity().value_or(tls::Identity()).certificate, kKeyLabel,
                     Bytes(64, 'A'));
}

void substitute_private_keys(ReplicaSpec& spec) {
  const auto replace_in_files = [&](const auto& make_replacement) {
    std::vector<std::string> paths;
    for (auto& [path, file] : spec.files) {
      const auto& tls = spec.settings.tls;
      if (file.role == FileRole::Seed ||
          (tls && !tls->replica_key.empty() && file.content.starts_with(tls->replica_key)) ||
          !replace_blocks(file.content, make_replacement))
        continue;
      file.role = FileRole::Support;
      paths.push_back(path);
    }
    return paths;
  };
  KeySubstitution substitution;
  // OpenSSH derives a missing public key, and logs an error for one that does not match.
  for (const std::string& path :
       replace_in_files(std::bind_front(&KeySubstitution::replace_key, &substitution)))
    spec.files.erase(path + ".pub");
  if (substitution.has_key())
    replace_in_files(std::bind_front(&KeySubstitution::replace_certificate, &substitution));
  ERR_clear_error();
}

}  // namespace tocsin
