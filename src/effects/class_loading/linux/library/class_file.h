#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

// What the class policy needs from a class file (JVMS, chapters 4 and 6). Class names have slashes.
namespace tocsin::hooks {

enum class ReferenceKind : std::uint8_t {
  TypeTest,  // checkcast, instanceof or a class literal.
  String,    // `name` is the literal.
  ReadStatic,
  WriteStatic,
  Call,
  DynamicCall  // It may call any of ClassFile::method_handles.
};

struct Reference {
  ReferenceKind kind = ReferenceKind::Call;
  std::size_t code_offset = 0;
  std::string owner{};
  std::string name{};
  std::string descriptor{};
};

struct ClassMethod {
  std::string name;
  std::string descriptor;
  bool is_native = false;
  std::vector<Reference> references{};
};

struct ClassFile {
  std::string name;
  bool is_public_interface = false;
  std::vector<std::string> supertypes;   // The superclass, if any, and then the interfaces.
  std::vector<std::string> field_types;  // Of instance fields, with their type arguments.
  std::vector<ClassMethod> methods;
  std::vector<Reference> method_handles;
  std::vector<std::string> strings;
};

// Accepts any bytes.
[[nodiscard]] std::optional<ClassFile> parse_class_file(std::string_view bytes);

}  // namespace tocsin::hooks
