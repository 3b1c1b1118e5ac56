#include "sandbox/windows/debug/pe_image.h"

#include <random>

#include "platform/child_process.h"
#include "platform/windows/io/open_file.h"
#include "sandbox/windows/debug/function_code.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

Result<std::shared_ptr<const PeImage>> open_image(const Path& path) {
  return open_file(path, GENERIC_READ).and_then(PeImage::open);
}

TEST(PeImage, agrees_with_the_loader_on_its_own_functions) {
  const auto image = require_value(open_image(get_sibling_path("sandbox_tests.exe")));
  const auto address = reinterpret_cast<DWORD64>(&open_image);
  DWORD64 base = 0;
  const RUNTIME_FUNCTION* expected = RtlLookupFunctionEntry(address, &base, nullptr);
  EXPECT_EQ(image->find_fragment(address - base + 1).value().end, expected->EndAddress);
  EXPECT_TRUE(image->is_address_taken(address - base));
  EXPECT_FALSE(image->is_address_taken(address - base + 1));
  EXPECT_EQ(require_value(decode_function(*image, address - base)).begin()->first, address - base);
}

TEST(PeImage, stays_within_a_damaged_or_truncated_file) {
  const TemporaryDirectory directory;
  const Bytes original = require_value(read_file(get_sibling_path("tocsin-probe.exe")));
  std::mt19937 random(1);
  int opened_count = 0;
  for (int index = 0; index < 100; ++index) {
    Bytes content = original.substr(0, 1024 + random() % original.size());
    for (int count = 0; count < 16; ++count) content[random() % 1024] = static_cast<char>(random());
    require_value(write_file(directory.get_path() / "image", content));
    const auto image = open_image(directory.get_path() / "image");
    if (!image) continue;
    ++opened_count;
    const std::uint64_t offset = random() % original.size();
    EXPECT_LE((*image)->get_bytes(offset).size(), content.size());
    EXPECT_FALSE((*image)->find_export("missing"));
    std::ignore = decode_function(**image, offset);
  }
  EXPECT_GT(opened_count, 50);
}

}  // namespace
}  // namespace tocsin
