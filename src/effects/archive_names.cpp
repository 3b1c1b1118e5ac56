#include "effects/archive_names.h"

#include "binding/value_transform.h"

namespace tocsin {
namespace {

using binding::ByteRange;
using binding::Substitution;

// The name is padded, and counts in the header's checksum. See ustar in POSIX.
std::optional<Substitution> rename_tar_entry(ByteView text, ByteRange range, ByteView value) {
  constexpr std::size_t kNameBytes = 100;
  constexpr std::size_t kChecksumOffset = 148;
  constexpr std::size_t kMagicOffset = 257;
  constexpr std::size_t kHeaderBytes = 512;
  const std::size_t magic = text.find("ustar", range.end + kMagicOffset - kNameBytes);
  const std::size_t start = magic - kMagicOffset;
  if (magic == ByteView::npos || start > range.begin || start + kHeaderBytes > text.size())
    return std::nullopt;
  Bytes header(text.substr(start, kNameBytes));
  header.replace(range.begin - start, range.size(), value).resize(kNameBytes);
  header += text.substr(start + kNameBytes, kHeaderBytes - kNameBytes);
  unsigned sum = 0;
  for (const char byte : header.replace(kChecksumOffset, 8, 8, ' '))
    sum += static_cast<std::uint8_t>(byte);
  header.replace(kChecksumOffset, 7, fmt::format("{:06o}", sum) + '\0');
  return Substitution{{start, start + kHeaderBytes}, std::move(header)};
}

// The records of PKWARE's APPNOTE, without ZIP64.
class ZipArchive {
 public:
  explicit ZipArchive(ByteView text) : text_(text) {}

  // `range` lies in a local header's name. The central directory repeats that name, and has the
  // offsets of the later entries.
  std::optional<Substitution> rename_entry(ByteRange range, ByteView value) {
    const std::size_t local = text_.rfind("PK\3\4", range.begin);
    const std::size_t end = text_.find("PK\5\6", range.end);
    if (local == ByteView::npos || end == ByteView::npos || end + kEndBytes > text_.size() ||
        range.begin < local + kLocalBytes ||
        range.end > local + kLocalBytes + read_field(local + 26, 2) ||
        read_field(end + 12, 4) > end - range.end)
      return std::nullopt;
    const std::size_t directory = end - read_field(end + 12, 4);
    const std::size_t local_offset = local - (directory - read_field(end + 16, 4));
    const std::size_t growth = value.size() - range.size();  // Modulo its range.
    edited_ = text_.substr(0, end + kEndBytes);
    std::optional<std::size_t> copy;
    for (std::size_t entry = directory; entry + kCentralBytes <= end;
         entry += kCentralBytes + read_field(entry + 28, 2) + read_field(entry + 30, 2) +
                  read_field(entry + 32, 2)) {
      if (read_field(entry + 42, 4) > local_offset) add_to_field(entry + 42, 4, growth);
      if (read_field(entry + 42, 4) != local_offset) continue;
      add_to_field(entry + 28, 2, growth);
      copy = entry + kCentralBytes + (range.begin - local - kLocalBytes);
    }
    if (!copy || *copy + range.size() > end) return std::nullopt;
    add_to_field(local + 26, 2, growth);
    add_to_field(end + 12, 4, growth);
    add_to_field(end + 16, 4, growth);
    edited_.replace(*copy, range.size(), value).replace(range.begin, range.size(), value);
    return Substitution{{local, end + kEndBytes}, edited_.substr(local)};
  }

 private:
  static constexpr std::size_t kLocalBytes = 30;
  static constexpr std::size_t kCentralBytes = 46;
  static constexpr std::size_t kEndBytes = 22;

  [[nodiscard]] std::size_t read_field(std::size_t offset, std::size_t width) const {
    return binding::load_integer(text_.substr(offset, width), /*is_big_endian=*/false);
  }

  void add_to_field(std::size_t offset, std::size_t width, std::size_t addend) {
    edited_.replace(offset, width,
                    binding::encode_integer(read_field(offset, width) + addend, width, false));
  }

  ByteView text_;
  Bytes edited_;
};

}  // namespace

std::optional<Substitution> rename_archive_entry(ByteView text, ByteRange range, ByteView value) {
  std::optional<Substitution> change = ZipArchive(text).rename_entry(range, value);
  return change ? change : rename_tar_entry(text, range, value);
}

}  // namespace tocsin
