#include "roster/keys.h"

#include <gtest/gtest.h>

#include "platform/files.h"
#include "tests/roster/sample_roster.h"
#include "tests/support/operating_system.h"

namespace tocsin {
namespace {

using std::filesystem::perms;

TEST(Keys, verifies_signature_only_for_same_key_and_message) {
  const PrivateKey key = make_sample_key(0);
  const Bytes signature = key.sign_message("message");
  EXPECT_TRUE(key.get_public_key().verify_signature("message", signature));
  EXPECT_FALSE(key.get_public_key().verify_signature("massage", signature));
  EXPECT_FALSE(key.get_public_key().verify_signature("message", signature.substr(1)));
  EXPECT_FALSE(make_sample_key(1).get_public_key().verify_signature("message", signature));
}

TEST(Keys, generates_file_once_with_mode_0600) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "host.key";
  const PublicKey first_key = require_value(PrivateKey::load_or_generate(path)).get_public_key();
  EXPECT_EQ(require_value(PrivateKey::load_or_generate(path)).get_public_key(), first_key);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);

  if (kIsWindows) return;  // See tests/platform/windows.
  EXPECT_EQ(status(path).permissions(), perms{0600});
  permissions(path, perms{0640});
  EXPECT_TRUE(has_error(PrivateKey::load(path), "mode=0640, expected 0600"));
}

TEST(Keys, keeps_existing_file_that_is_not_a_key) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "notes.txt";
  require_value(write_file(path, "notes", 0600));
  EXPECT_TRUE(has_error(PrivateKey::load_or_generate(path), "not an unencrypted Ed25519"));
  EXPECT_EQ(require_value(read_file(path)), "notes");
}

}  // namespace
}  // namespace tocsin
