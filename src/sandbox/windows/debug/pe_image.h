#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "platform/files.h"
#include "platform/windows/win32.h"

namespace tocsin {

template <typename Value>
[[nodiscard]] std::optional<Value> decode_value(ByteView bytes) {
  if (bytes.size() < sizeof(Value)) return std::nullopt;
  Value value;
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

// An entry of the exception directory: a contiguous part of a function.
struct FunctionFragment {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  std::uint32_t unwind_information = 0;
};

struct UnwindInformation {
  std::uint8_t frame_register = 0;  // 0: none.
  std::uint32_t frame_offset = 0;
  ByteView codes;  // Two bytes each.
  std::optional<FunctionFragment> parent;
};

// An x86-64 executable or DLL, read from its file, so that an exploited process cannot change what
// it says. Offsets are relative virtual addresses. Every access is bounded. Thread-safe.
class PeImage {
 public:
  // Shares the image with the other callers that have the same file open.
  [[nodiscard]] static Result<std::shared_ptr<const PeImage>> open(const FileDescriptor& file);
  PeImage(const PeImage&) = delete;
  PeImage& operator=(const PeImage&) = delete;
  ~PeImage();

  [[nodiscard]] ByteView get_file_content() const { return content_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return header_.SizeOfImage; }
  [[nodiscard]] bool is_library() const { return is_library_; }
  // From `offset` to the end of its section.
  [[nodiscard]] ByteView get_bytes(std::uint64_t offset) const;
  [[nodiscard]] bool is_executable(std::uint64_t offset) const;

  [[nodiscard]] std::optional<std::uint32_t> find_export(std::string_view name) const;
  // Whether the image exports the code, stores its address, or computes it with `lea`.
  [[nodiscard]] bool is_address_taken(std::uint64_t offset) const;

  [[nodiscard]] std::optional<FunctionFragment> find_fragment(std::uint64_t offset) const;
  [[nodiscard]] UnwindInformation get_unwind_information(const FunctionFragment& fragment) const;
  [[nodiscard]] FunctionFragment find_entry_fragment(FunctionFragment fragment) const;
  // The fragments of the function at `offset`, starting with its entry. Empty for a leaf function.
  [[nodiscard]] std::vector<FunctionFragment> list_fragments(std::uint64_t offset) const;

  static constexpr int kMaxChainLength = 32;

 private:
  explicit PeImage(ByteView content) : content_(content) {}
  [[nodiscard]] bool read_headers();
  [[nodiscard]] ByteView get_directory(std::size_t index) const;
  [[nodiscard]] const IMAGE_SECTION_HEADER* find_section(std::uint64_t offset) const;
  [[nodiscard]] std::vector<std::uint64_t> list_taken_addresses() const;

  ByteView content_;
  IMAGE_OPTIONAL_HEADER64 header_{};
  bool is_library_ = false;
  IMAGE_EXPORT_DIRECTORY exports_{};
  std::vector<IMAGE_SECTION_HEADER> sections_;
  std::span<const FunctionFragment> fragments_;
  mutable std::once_flag taken_addresses_flag_;
  mutable std::vector<std::uint64_t> taken_addresses_;  // Sorted.
};

}  // namespace tocsin
