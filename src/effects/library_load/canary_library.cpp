#include "effects/library_load/library_load.h"

namespace tocsin {
namespace {

// The layout, with the constants of the System V ABI. <elf.h> exists only on Linux.
constexpr std::uint64_t kHeaderBytes = 64;
constexpr std::uint64_t kSegmentHeaderBytes = 56;
constexpr std::uint64_t kSegmentCount = 3;
constexpr std::uint64_t kDynamicOffset = kHeaderBytes + kSegmentCount * kSegmentHeaderBytes;
constexpr std::uint64_t kDynamicBytes = std::uint64_t{7} * 16;
constexpr std::uint64_t kHashOffset = kDynamicOffset + kDynamicBytes;
constexpr std::uint64_t kSymbolOffset = kHashOffset + 16;
constexpr std::uint64_t kSymbolBytes = 24;
constexpr std::uint64_t kStringOffset = kSymbolOffset + kSymbolBytes;
constexpr std::uint64_t kCodeOffset = kStringOffset + 1;

constexpr std::uint64_t kLoadSegment = 1, kDynamicSegment = 2, kStackSegment = 0x6474e551;
constexpr std::uint64_t kReadWrite = 6, kReadWriteExecute = 7;
constexpr std::uint64_t kHashTag = 4, kStringTag = 5, kSymbolTag = 6, kStringSizeTag = 10,
                        kSymbolSizeTag = 11, kInitTag = 12;
constexpr std::uint64_t kSharedObject = 3, kMachine = 62, kPageBytes = 4096;

void append_values(Bytes& output, std::size_t width, std::initializer_list<std::uint64_t> values) {
  for (const std::uint64_t value : values) {
    for (std::size_t index = 0; index < width; ++index)
      output.push_back(static_cast<char>(value >> (8 * index)));
  }
}

void append_segment(Bytes& output, std::uint64_t type, std::uint64_t flags, std::uint64_t offset,
                    std::uint64_t size, std::uint64_t alignment) {
  append_values(output, 4, {type, flags});
  append_values(output, 8, {offset, offset, offset, size, size, alignment});
}

}  // namespace

Bytes make_canary_library(ByteView token) {
  const Bytes code = '\xcc' + Bytes(token);
  Bytes library(kLibraryMagic);
  append_values(library, 1, {2, 1, 1});  // 64 bits, little-endian, version 1.
  library.resize(16);
  append_values(library, 2, {kSharedObject, kMachine});
  append_values(library, 4, {1});
  append_values(library, 8, {0, kHeaderBytes, 0});
  append_values(library, 4, {0});
  append_values(library, 2, {kHeaderBytes, kSegmentHeaderBytes, kSegmentCount, 64, 0, 0});
  append_segment(library, kLoadSegment, kReadWriteExecute, 0, kCodeOffset + code.size(),
                 kPageBytes);
  append_segment(library, kDynamicSegment, kReadWrite, kDynamicOffset, kDynamicBytes, 8);
  append_segment(library, kStackSegment, kReadWrite, 0, 0, 16);
  append_values(library, 8,
                {kInitTag, kCodeOffset, kHashTag, kHashOffset, kSymbolTag, kSymbolOffset,
                 kSymbolSizeTag, kSymbolBytes, kStringTag, kStringOffset, kStringSizeTag, 1, 0, 0});
  append_values(library, 4, {1, 1, 0, 0});  // One empty bucket, and only the null symbol.
  library.resize(kCodeOffset);
  return library + code;
}

}  // namespace tocsin
