#include "sandbox/windows/debug/pe_image.h"

#include <algorithm>

namespace tocsin {
namespace {

ByteView get_range(ByteView bytes, std::size_t offset, std::size_t length = ByteView::npos) {
  return bytes.substr(std::min(offset, bytes.size()), length);
}

// Returns 0 past the end.
template <typename Value>
Value get_element(ByteView array, std::size_t index) {
  return decode_value<Value>(get_range(array, index * sizeof(Value))).value_or(Value{});
}

// Searches bytes and not instructions, so the result may have some false entries, and lacks none.
void append_lea_targets(ByteView code, std::uint64_t code_offset,
                        std::vector<std::uint64_t>& targets) {
  constexpr std::size_t kLeaBytes = 6;  // The opcode, a RIP-relative ModRM and a displacement.
  for (std::size_t index = 0; index + kLeaBytes <= code.size(); ++index) {
    if (code[index] != '\x8d' || (code[index + 1] & 0xc7) != 0x05) continue;
    targets.push_back(code_offset + index + kLeaBytes +
                      get_element<std::int32_t>(code.substr(index + 2), 0));
  }
}

}  // namespace

Result<std::shared_ptr<const PeImage>> PeImage::open(const FileDescriptor& file) {
  static std::mutex mutex;
  static std::map<std::pair<std::uint64_t, std::uint64_t>, std::weak_ptr<const PeImage>> images;
  const FileMetadata metadata = read_file_metadata(file.get());
  const std::lock_guard lock(mutex);
  std::weak_ptr<const PeImage>& entry = images[{metadata.device, metadata.inode}];
  if (std::shared_ptr<const PeImage> image = entry.lock()) return image;

  const FileDescriptor section =
      adopt_handle(CreateFileMappingW(to_handle(file), nullptr, PAGE_READONLY, 0, 0, nullptr));
  const void* view = MapViewOfFile(to_handle(section), FILE_MAP_READ, 0, 0, metadata.size_bytes);
  if (view == nullptr) return make_win32_error("cannot map an image file");
  const std::shared_ptr<PeImage> image(
      new PeImage({static_cast<const char*>(view), metadata.size_bytes}));
  if (!image->read_headers()) return make_error("the file is not an x86-64 PE image");
  entry = image;
  return image;
}

PeImage::~PeImage() { UnmapViewOfFile(content_.data()); }

bool PeImage::read_headers() {
  const std::size_t offset = get_element<IMAGE_DOS_HEADER>(content_, 0).e_lfanew;
  const auto headers = decode_value<IMAGE_NT_HEADERS64>(get_range(content_, offset));
  if (!headers || headers->Signature != IMAGE_NT_SIGNATURE ||
      headers->FileHeader.Machine != IMAGE_FILE_MACHINE_AMD64) {
    return false;
  }
  header_ = headers->OptionalHeader;
  is_library_ = (headers->FileHeader.Characteristics & IMAGE_FILE_DLL) != 0;
  const ByteView table = get_range(content_, offset + offsetof(IMAGE_NT_HEADERS64, OptionalHeader) +
                                                 headers->FileHeader.SizeOfOptionalHeader);
  for (std::size_t index = 0; index < headers->FileHeader.NumberOfSections; ++index)
    sections_.push_back(get_element<IMAGE_SECTION_HEADER>(table, index));
  exports_ = get_element<IMAGE_EXPORT_DIRECTORY>(get_directory(IMAGE_DIRECTORY_ENTRY_EXPORT), 0);
  const ByteView fragments = get_directory(IMAGE_DIRECTORY_ENTRY_EXCEPTION);
  fragments_ = {reinterpret_cast<const FunctionFragment*>(fragments.data()),
                fragments.size() / sizeof(FunctionFragment)};
  return true;
}

ByteView PeImage::get_directory(std::size_t index) const {
  const IMAGE_DATA_DIRECTORY& directory = header_.DataDirectory[index];
  return get_bytes(directory.VirtualAddress).substr(0, directory.Size);
}

const IMAGE_SECTION_HEADER* PeImage::find_section(std::uint64_t offset) const {
  const auto section = std::ranges::find_if(sections_, [&](const IMAGE_SECTION_HEADER& entry) {
    return offset - entry.VirtualAddress < entry.Misc.VirtualSize;
  });
  return section == sections_.end() ? nullptr : &*section;
}

ByteView PeImage::get_bytes(std::uint64_t offset) const {
  const IMAGE_SECTION_HEADER* section = find_section(offset);
  if (section == nullptr) return {};
  return get_range(get_range(content_, section->PointerToRawData, section->SizeOfRawData),
                   offset - section->VirtualAddress);
}

bool PeImage::is_executable(std::uint64_t offset) const {
  const IMAGE_SECTION_HEADER* section = find_section(offset);
  return section != nullptr && (section->Characteristics & IMAGE_SCN_MEM_EXECUTE) != 0;
}

std::optional<std::uint32_t> PeImage::find_export(std::string_view name) const {
  const ByteView names =
      get_bytes(exports_.AddressOfNames).substr(0, sizeof(DWORD) * exports_.NumberOfNames);
  const std::string terminated_name = std::string(name) + '\0';
  for (std::size_t index = 0; index < names.size() / sizeof(DWORD); ++index) {
    if (!get_bytes(get_element<DWORD>(names, index)).starts_with(terminated_name)) continue;
    const auto ordinal = get_element<WORD>(get_bytes(exports_.AddressOfNameOrdinals), index);
    const auto offset = get_element<DWORD>(get_bytes(exports_.AddressOfFunctions), ordinal);
    // A forwarded export refers to a string.
    return is_executable(offset) ? std::optional<std::uint32_t>(offset) : std::nullopt;
  }
  return std::nullopt;
}

std::vector<std::uint64_t> PeImage::list_taken_addresses() const {
  std::vector<std::uint64_t> offsets;
  const ByteView functions =
      get_bytes(exports_.AddressOfFunctions).substr(0, sizeof(DWORD) * exports_.NumberOfFunctions);
  for (std::size_t index = 0; index < functions.size() / sizeof(DWORD); ++index)
    offsets.push_back(get_element<DWORD>(functions, index));
  for (const IMAGE_SECTION_HEADER& section : sections_) {
    ByteView bytes = get_bytes(section.VirtualAddress);
    if (is_executable(section.VirtualAddress))
      append_lea_targets(bytes, section.VirtualAddress, offsets);
    for (; const auto word = decode_value<std::uint64_t>(bytes); bytes.remove_prefix(1)) {
      if (*word - header_.ImageBase < header_.SizeOfImage)
        offsets.push_back(*word - header_.ImageBase);
    }
  }
  std::ranges::sort(offsets);
  return offsets;
}

bool PeImage::is_address_taken(std::uint64_t offset) const {
  std::call_once(taken_addresses_flag_, [this] { taken_addresses_ = list_taken_addresses(); });
  return std::ranges::binary_search(taken_addresses_, offset);
}

std::optional<FunctionFragment> PeImage::find_fragment(std::uint64_t offset) const {
  const auto fragment = std::ranges::upper_bound(fragments_, offset, {}, &FunctionFragment::end);
  if (fragment == fragments_.end() || offset < fragment->begin) return std::nullopt;
  return *fragment;
}

// See "x64 exception handling" in Microsoft's documentation.
UnwindInformation PeImage::get_unwind_information(const FunctionFragment& fragment) const {
  const ByteView bytes = get_bytes(fragment.unwind_information);
  const auto [flags, prologue_bytes, code_count, frame] =
      get_element<std::array<std::uint8_t, 4>>(bytes, 0);
  UnwindInformation information{static_cast<std::uint8_t>(frame & 0xf), frame & 0xf0U,
                                get_range(bytes, 4, 2 * code_count)};
  if ((flags >> 3 & UNW_FLAG_CHAININFO) != 0)
    information.parent =
        decode_value<FunctionFragment>(get_range(bytes, 4 + 2 * (code_count + code_count % 2)));
  return information;
}

FunctionFragment PeImage::find_entry_fragment(FunctionFragment fragment) const {
  for (int length = 0; length < kMaxChainLength; ++length) {
    const std::optional<FunctionFragment> parent = get_unwind_information(fragment).parent;
    if (!parent) break;
    fragment = *parent;
  }
  return fragment;
}

std::vector<FunctionFragment> PeImage::list_fragments(std::uint64_t offset) const {
  const std::optional<FunctionFragment> own_fragment = find_fragment(offset);
  if (!own_fragment) return {};
  const FunctionFragment entry = find_entry_fragment(*own_fragment);
  std::vector<FunctionFragment> result{entry};
  for (const FunctionFragment& fragment : fragments_) {
    if (fragment.begin != entry.begin && find_entry_fragment(fragment).begin == entry.begin)
      result.push_back(fragment);
  }
  return result;
}

}  // namespace tocsin
