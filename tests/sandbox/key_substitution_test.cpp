#include "sandbox/linux/spec/key_substitution.h"

#include <openssl/pem.h>

#include <random>

#include "tests/sandbox/fixture_pool.h"
#include "tls/identity.h"

namespace tocsin {
namespace {

using testing::HasSubstr;
using testing::Not;

bool is_key_of_certificate(ByteView key_text, ByteView certificate_text) {
  const auto open_text = [](ByteView text) {
    return std::unique_ptr<BIO, decltype(&BIO_free)>(
        BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  };
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(open_text(key_text).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  const tls::Certificate certificate(
      PEM_read_bio_X509(open_text(certificate_text).get(), nullptr, nullptr, nullptr), X509_free);
  return key && certificate && X509_check_private_key(certificate.get(), key.get()) == 1;
}

ReplicaSpec substitute_files(const std::map<std::string, Bytes>& contents) {
  ReplicaSpec spec;
  for (const auto& [path, content] : contents)
    spec.files[path] = {.role = FileRole::Configuration, .content = content};
  substitute_private_keys(spec);
  return spec;
}

Bytes replace_newlines(ByteView text, ByteView newline) {
  Bytes result;
  for (const char byte : text) result += byte == '\n' ? newline : ByteView(&byte, 1);
  return result;
}

// The last full line is secret in a key of any type.
Bytes get_secret_line(const Bytes& key) {
  const std::size_t end = key.rfind('\n', key.rfind("\n-----END") - 1);
  return key.substr(end - 24, 24);
}

TEST(KeySubstitutionTest, certificate_matches_a_new_key_of_the_same_type) {
  const tls::Identity other = require_value(tls::generate_identity());
  for (const tls::KeyType& type : {tls::KeyType(), {"EC", "P-384"}, {"RSA", "", 2048}}) {
    const auto [certificate, key] = require_value(tls::generate_identity(type));
    ReplicaSpec spec =
        substitute_files({{"/key", key}, {"/chain", certificate}, {"/other", other.certificate}});
    const ReplicaFile new_key = spec.files.at("/key");
    const ReplicaFile new_chain = spec.files.at("/chain");
    EXPECT_THAT(new_key.content, Not(HasSubstr(get_secret_line(key))));
    EXPECT_TRUE(is_key_of_certificate(new_key.content, new_chain.content));
    EXPECT_EQ(tls::read_key_type(new_chain.content), tls::read_key_type(certificate));
    EXPECT_EQ(new_key.role, FileRole::Support);
    EXPECT_EQ(new_chain.role, FileRole::Support);
    EXPECT_EQ(spec.files.at("/other").content, other.certificate);

    substitute_private_keys(spec);
    EXPECT_EQ(spec.files.at("/key").content, new_key.content);
    EXPECT_EQ(spec.files.at("/chain").content, new_chain.content);
  }
}

TEST(KeySubstitutionTest, certificate_matches_the_substitute_for_an_unreadable_key) {
  const Bytes certificate = require_value(tls::generate_identity({"RSA", "", 2048})).certificate;
  const ReplicaSpec spec =
      substitute_files({{"/key", make_unreadable_key()}, {"/chain", certificate}});
  for (const char* path : {"/key", "/chain"})
    EXPECT_TRUE(is_key_of_certificate(spec.files.at("/key").content, spec.files.at(path).content));
}

TEST(KeySubstitutionTest, keeps_the_text_around_an_embedded_key) {
  const Bytes key = require_value(tls::generate_identity()).key;
  const Bytes new_key = substitute_files({{"/key", key}}).files.at("/key").content;
  for (const ByteView newline : {"\n", "\n    ", "\\n"}) {
    const auto embed_key = [&](ByteView text) {
      return "key: \"" + replace_newlines(text, newline) + "\", port: 1";
    };
    EXPECT_EQ(substitute_files({{"/a", embed_key(key)}}).files.at("/a").content,
              embed_key(new_key));
  }
}

TEST(KeySubstitutionTest, keeps_source_code_that_only_mentions_the_markers) {
  const Bytes source = R"(wrap("-----BEGIN PRIVATE KEY-----", text, "-----END PRIVATE KEY-----"))";
  EXPECT_EQ(substitute_files({{"/a.js", source}}).files.at("/a.js").content, source);
}

TEST(KeySubstitutionTest, no_key_survives_among_random_fragments) {
  constexpr unsigned kSeed = 40;
  std::mt19937 random(kSeed);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto [certificate, key] = require_value(tls::generate_identity());
  const std::vector<Bytes> fragments = {key,
                                        replace_newlines(key, "\r\n"),
                                        certificate,
                                        certificate.substr(0, 90),
                                        "-----BEGIN ",
                                        "-----BEGIN OPENSSH PRIVATE KEY-----",
                                        "-----END OPENSSH PRIVATE KEY-----",
                                        "-----END PRIVATE KEY-----",
                                        "-----END CERTIFICATE-----",
                                        "\n",
                                        Bytes(40, 'A')};
  for (int round = 0; round < 300; ++round) {
    Bytes content;
    for (int count = 0; count < 6; ++count) content += fragments[random() % fragments.size()];
    EXPECT_THAT(substitute_files({{"/a", content}}).files.at("/a").content,
                Not(HasSubstr(get_secret_line(key))))
        << "seed=" << kSeed << " round=" << round;
  }
}

}  // namespace
}  // namespace tocsin
