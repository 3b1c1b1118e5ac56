#include "execution_filter/linux/code/library_copies.h"

#include <algorithm>

namespace tocsin {
namespace {

using runtime::DestinationKind;
using runtime::WriteLength;

struct LibraryCopy {
  std::string_view name;
  // One letter for each leading argument: destination, source or format, count, element size,
  // object size, or '.' for any other.
  std::string_view arguments;
  std::string_view fortified_arguments;  // Those of __NAME_chk.
  WriteLength length = WriteLength::Counted;
  DestinationKind destination_kind = DestinationKind::Buffer;
};

constexpr auto kLibraryCopies = std::to_array<LibraryCopy>({
    {"memcpy", "d.c", "d.co"},
    {"mempcpy", "d.c", "d.co"},
    {"memmove", "d.c", "d.co"},
    {"memset", "d.c", "d.co"},
    {"strncpy", "d.c", "d.co"},
    {"stpncpy", "d.c", "d.co"},
    {"bcopy", ".dc", ""},
    {"strcpy", "ds", "dso", WriteLength::String},
    {"stpcpy", "ds", "dso", WriteLength::String},
    {"strcat", "ds", "dso", WriteLength::Concatenation},
    {"strncat", "dsc", "dsco", WriteLength::Concatenation},
    {"sprintf", "ds", "d.os", WriteLength::Format},
    {"snprintf", "dcs", "dc.os", WriteLength::Format},
    {"vsprintf", "ds", "d.os", WriteLength::FormatList},
    {"vsnprintf", "dcs", "dc.os", WriteLength::FormatList},
    {"read", ".dc", ".dco", WriteLength::Input},
    {"pread", ".dc", ".dc.o", WriteLength::Input},
    {"pread64", ".dc", ".dc.o", WriteLength::Input},
    {"recv", ".dc", ".dco", WriteLength::Input},
    {"recvfrom", ".dc", ".dco", WriteLength::Input},
    {"readv", ".dc", "", WriteLength::Input, DestinationKind::IoVector},
    {"recvmsg", ".d", "", WriteLength::Input, DestinationKind::MessageHeader},
    {"fread", "dec", "doec", WriteLength::Input},
    {"gzread", ".dc", "", WriteLength::Input},
    {"SSL_read", ".dc", "", WriteLength::Input},
    {"BIO_read", ".dc", "", WriteLength::Input},
});

}  // namespace

std::optional<runtime::WriteRule> find_library_copy(std::string_view function_name) {
  const bool is_fortified = function_name.starts_with("__") && function_name.ends_with("_chk");
  if (is_fortified) function_name = function_name.substr(2, function_name.size() - 6);
  const auto* const copy = std::ranges::find(kLibraryCopies, function_name, &LibraryCopy::name);
  if (copy == kLibraryCopies.end()) return std::nullopt;
  const std::string_view arguments = is_fortified ? copy->fortified_arguments : copy->arguments;
  if (arguments.empty()) return std::nullopt;
  const auto find_register = [&](char letter) {
    const std::size_t index = arguments.find(letter);
    return index < arguments.size() ? runtime::kArgumentRegisters.at(index) : runtime::kNoRegister;
  };
  return runtime::WriteRule{.destination = {.base = find_register('d')},
                            .length = copy->length,
                            .is_call = true,
                            .count = find_register('c'),
                            .source = find_register('s'),
                            .element_size = find_register('e'),
                            .object_size = find_register('o'),
                            .destination_kind = copy->destination_kind};
}

}  // namespace tocsin
