#include "tls_hooks/linux/probe_sites.h"

#include <gtest/gtest.h>

#include "execution_filter/linux/code/instruction.h"

// These tests only read the machine's libraries.
namespace tocsin {
namespace {

ModuleImage open_library(const char* name) {
  return ModuleImage(
      ElfFile::open(Path("/usr/lib/x86_64-linux-gnu") / name, ELF_C_READ_MMAP_PRIVATE).value());
}

bool is_emulated(const ModuleImage& image, const ProbeSite& site) {
  const ByteView code =
      image.get_frame_table().get_file().get_content(site.file_offset, kMaxInstructionBytes);
  const Instruction instruction = decode_instruction(code, site.file_offset).value();
  const bool is_push = instruction.bytes.size() <= 2 && (instruction.bytes.back() & 0xf8) == 0x50;
  return is_push || instruction.direct_target;
}

TEST(ProbeSites, openssl_needs_one_probe_that_the_kernel_emulates) {
  const ModuleImage image = open_library("libssl.so.3");
  const std::vector<ProbeSite> sites = find_probe_sites(image).value();
  ASSERT_EQ(sites.size(), 1U);
  EXPECT_TRUE(is_emulated(image, sites[0]));
  EXPECT_EQ(sites[0].cookie.client_random_offset, sites[0].cookie.server_random_offset + 32);
}

TEST(ProbeSites, gnutls_needs_two_probes_that_the_kernel_emulates) {
  const ModuleImage image = open_library("libgnutls.so.30");
  const std::vector<ProbeSite> sites = find_probe_sites(image).value();
  ASSERT_EQ(sites.size(), 2U);
  EXPECT_TRUE(is_emulated(image, sites[0]) && is_emulated(image, sites[1]));
  EXPECT_EQ(sites[0].cookie.server_random_offset, sites[0].cookie.client_random_offset + 32);
}

TEST(ProbeSites, other_libraries_have_none) {
  for (const char* name : {"libc.so.6", "libcrypto.so.3"})
    EXPECT_TRUE(find_probe_sites(open_library(name)).value().empty()) << name;
}

}  // namespace
}  // namespace tocsin
