#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// Writes class files (JVMS, chapter 4). The hook library contains this code too.
namespace tocsin::hooks {

inline constexpr const char* kClassFileMagic = "\xca\xfe\xba\xbe";
inline constexpr const char* kArchiveMagic = "PK\3\4";

// The hooks of a replica define this class, whose static native method reports a canary.
inline constexpr const char* kReporterClassName = "tocsin/Reporter";
inline constexpr const char* kReporterMethodName = "report";
inline constexpr const char* kReporterMethodDescriptor = "(Ljava/lang/String;)V";

enum class CanaryTrigger : std::uint8_t {
  // A constructor, or deserialisation. Services initialise a class before they test its type.
  Instantiation,
  ExternalInstantiation,  // The same for a class that is Externalizable.
  Initialisation
};

struct CanaryClass {
  std::string name;  // With dots or slashes.
  std::string text;  // What it reports.
  CanaryTrigger trigger = CanaryTrigger::Initialisation;
  std::uint64_t serial_version = 0;
  // What a caller may require before it uses the class. The methods are static and do nothing.
  std::vector<std::string> interface_names{};
  std::vector<std::string> method_names{};
  std::size_t min_bytes = 0;  // Pads the file by up to 65,535 bytes.
};

[[nodiscard]] std::string write_canary_class(const CanaryClass& canary);
// A JAR file, to which min_bytes applies.
[[nodiscard]] std::string write_canary_archive(CanaryClass canary);
[[nodiscard]] std::string write_reporter_class();
// An outline is the name, the interfaces and the methods, as in "a.Report +a/Plugin run".
[[nodiscard]] std::string format_class_outline(const CanaryClass& canary);
[[nodiscard]] CanaryClass parse_class_outline(std::string_view outline);
// Replaces each dot by a slash.
[[nodiscard]] std::string to_internal_name(std::string_view class_name);

}  // namespace tocsin::hooks
