#include "effects/class_loading/canary_class.h"

#include <algorithm>
#include <utility>

namespace tocsin::hooks {
namespace {

constexpr unsigned kPublic = 0x1;
constexpr unsigned kPrivate = 0x2;
constexpr unsigned kStatic = 0x8;
constexpr unsigned kFinal = 0x10;
constexpr unsigned kNative = 0x100;
constexpr std::size_t kMaxTextBytes = 0xffff;
constexpr const char* kReturn = "\xb1";

std::string encode_number(std::uint64_t value, std::size_t byte_count = 2) {
  std::string output;
  while (byte_count-- > 0) output.push_back(static_cast<char>(value >> (8 * byte_count)));
  return output;
}

// Each add function of a constant returns its encoded index.
class ClassWriter {
 public:
  std::string add_text(std::string_view text) {
    text = text.substr(0, kMaxTextBytes);
    return add_constant(1, encode_number(text.size()).append(text));
  }
  std::string add_class(std::string_view name) { return add_constant(7, add_text(name)); }
  std::string add_string(std::string_view text) { return add_constant(8, add_text(text)); }
  std::string add_method_reference(std::string_view owner, std::string_view name,
                                   std::string_view descriptor) {
    const std::string name_and_type = add_constant(12, add_signature(name, descriptor));
    return add_constant(10, add_class(owner) + name_and_type);
  }

  void add_serial_version(std::uint64_t value) {
    const std::string index = add_constant(5, encode_number(value, 8));
    ++constant_count_;  // A long takes two entries.
    fields_ = encode_number(1) + encode_number(kStatic | kFinal);
    fields_ += add_signature("serialVersionUID", "J");
    fields_ += encode_attribute("ConstantValue", index);
  }

  // `code` has no branch, and is empty for a native method.
  void add_method(unsigned flags, std::string_view name, std::string_view descriptor,
                  const std::string& code) {
    constexpr unsigned kSlotCount = 2;
    ++method_count_;
    methods_ += encode_number(flags) + add_signature(name, descriptor);
    methods_ += code.empty()
                    ? encode_number(0)
                    : encode_attribute(
                          "Code", encode_number(kSlotCount) + encode_number(kSlotCount) +
                                      encode_number(code.size(), 4) + code + encode_number(0, 4));
  }

  std::string finish_class(std::string_view name, const std::vector<std::string>& interface_names,
                           std::size_t min_bytes) {
    constexpr unsigned kJava6Version = 50;
    std::string body = encode_number(kPublic) + add_class(name);
    body += add_class("java/lang/Object");
    body += encode_number(interface_names.size());
    for (const std::string& interface_name : interface_names) body += add_class(interface_name);
    body += fields_ + encode_number(method_count_) + methods_ + encode_number(0);
    const auto encode_file = [&] {
      return kClassFileMagic + encode_number(kJava6Version, 4) +
             encode_number(constant_count_ + 1) + constants_ + body;
    };
    constexpr std::size_t kTextHeaderBytes = 3;
    if (const std::size_t size = encode_file().size() + kTextHeaderBytes; size <= min_bytes)
      add_text(std::string(min_bytes - size, 'x'));
    return encode_file();
  }

 private:
  std::string add_constant(char tag, const std::string& content) {
    constants_ += tag + content;
    return encode_number(++constant_count_);
  }
  std::string add_signature(std::string_view name, std::string_view descriptor) {
    const std::string name_index = add_text(name);
    return name_index + add_text(descriptor);
  }
  // Returns a table of one attribute.
  std::string encode_attribute(std::string_view name, const std::string& content) {
    return encode_number(1) + add_text(name) + encode_number(content.size(), 4) + content;
  }

  std::string constants_;
  unsigned constant_count_ = 0;
  std::string fields_ = encode_number(0);
  std::string methods_;
  unsigned method_count_ = 0;
};

std::string encode_little_endian(std::uint64_t value, std::size_t byte_count) {
  std::string output;
  for (; output.size() < byte_count; value >>= 8) output.push_back(static_cast<char>(value));
  return output;
}

std::uint32_t compute_crc32(std::string_view bytes) {
  std::uint32_t crc = ~0U;
  for (const char byte : bytes) {
    crc ^= static_cast<std::uint8_t>(byte);
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ ((crc & 1) != 0 ? 0xedb88320 : 0);
  }
  return ~crc;
}

// One stored entry; see section 4.3 of the ZIP file format specification.
std::string write_archive(const std::string& name, const std::string& content) {
  const std::string description =
      encode_little_endian(10, 10) + encode_little_endian(compute_crc32(content), 4) +
      encode_little_endian(content.size(), 4) + encode_little_endian(content.size(), 4) +
      encode_little_endian(name.size(), 4);
  const std::string entry = kArchiveMagic + description + name + content;
  const std::string directory =
      "PK\1\2" + encode_little_endian(10, 2) + description + encode_little_endian(0, 14) + name;
  return entry + directory + "PK\5\6" + encode_little_endian(0, 4) + encode_little_endian(1, 2) +
         encode_little_endian(1, 2) + encode_little_endian(directory.size(), 4) +
         encode_little_endian(entry.size(), 6);
}

}  // namespace

std::string write_canary_class(const CanaryClass& canary) {
  ClassWriter writer;
  // ldc_w, invokestatic and return.
  std::string report = '\x13' + writer.add_string(canary.text);
  report += '\xb8' + writer.add_method_reference(kReporterClassName, kReporterMethodName,
                                                 kReporterMethodDescriptor);
  report += kReturn;
  if (canary.trigger == CanaryTrigger::Initialisation) {
    writer.add_method(kStatic, "<clinit>", "()V", std::exchange(report, kReturn));
  } else {
    writer.add_method(kPrivate, "readObject", "(Ljava/io/ObjectInputStream;)V", report);
    writer.add_serial_version(canary.serial_version);
  }
  // aload_0 and invokespecial.
  const std::string constructor =
      "\x2a\xb7" + writer.add_method_reference("java/lang/Object", "<init>", "()V") + report;
  for (const char* const descriptor : {"()V", "(Ljava/lang/String;)V"}) {
    writer.add_method(kPublic, "<init>", descriptor, constructor);
    for (const std::string& name : canary.method_names)
      writer.add_method(kPublic | kStatic, name, descriptor, kReturn);
  }
  std::vector<std::string> interface_names = canary.interface_names;
  if (canary.trigger != CanaryTrigger::Initialisation) {
    const bool is_external = canary.trigger == CanaryTrigger::ExternalInstantiation;
    interface_names.emplace_back(is_external ? "java/io/Externalizable" : "java/io/Serializable");
  }
  return writer.finish_class(to_internal_name(canary.name), interface_names, canary.min_bytes);
}

std::string write_canary_archive(CanaryClass canary) {
  const std::string path = to_internal_name(canary.name) + ".class";
  canary.min_bytes -= std::min(canary.min_bytes, write_archive(path, "").size());
  return write_archive(path, write_canary_class(canary));
}

std::string write_reporter_class() {
  ClassWriter writer;
  writer.add_method(kPublic | kStatic | kNative, kReporterMethodName, kReporterMethodDescriptor,
                    "");
  return writer.finish_class(kReporterClassName, {}, 0);
}

std::string format_class_outline(const CanaryClass& canary) {
  std::string outline = canary.name;
  for (const std::string& name : canary.interface_names) outline += " +" + name;
  for (const std::string& name : canary.method_names) outline += " " + name;
  return outline;
}

CanaryClass parse_class_outline(std::string_view outline) {
  CanaryClass canary{.name = std::string(outline.substr(0, outline.find(' ')))};
  for (outline.remove_prefix(canary.name.size()); outline.size() > 1;) {
    const std::string_view word = outline.substr(1, outline.find(' ', 1) - 1);
    if (word.starts_with('+')) {
      canary.interface_names.emplace_back(word.substr(1));
    } else {
      canary.method_names.emplace_back(word);
    }
    outline.remove_prefix(1 + word.size());
  }
  return canary;
}

std::string to_internal_name(std::string_view class_name) {
  std::string name(class_name);
  std::ranges::replace(name, '.', '/');
  return name;
}

}  // namespace tocsin::hooks
