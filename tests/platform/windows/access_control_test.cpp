#include "platform/windows/security/access_control.h"

#include "platform/private_files.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

TEST(PrivateFiles, accepts_its_own_acl_and_rejects_one_that_lets_everyone_read) {
  const TemporaryDirectory directory;
  const Path private_path = directory.get_path() / "private.key";
  require_value(create_private_file(private_path, "first"));
  require_value(create_private_file(private_path, "second"));
  EXPECT_EQ(require_value(read_file(private_path)), "first");
  EXPECT_TRUE(check_file_is_private(private_path));

  const Path public_path = directory.get_path() / "public.key";
  const FileDescriptor file =
      adopt_handle(CreateFileW(public_path.c_str(), GENERIC_WRITE, FILE_SHARE_READ,
                               SecurityAttributes("D:(A;;FA;;;WD)").get(), CREATE_NEW, 0, nullptr));
  EXPECT_TRUE(has_error(check_file_is_private(public_path), "is accessible to sid=S-1-1-0"));
}

TEST(Path, is_utf8_in_both_directions) {
  EXPECT_EQ(Path("é 東 𐐷").native(), L"é 東 𐐷");
  EXPECT_EQ(Path(L"é 東 𐐷").string(), "é 東 𐐷");
}

}  // namespace

}  // namespace tocsin
