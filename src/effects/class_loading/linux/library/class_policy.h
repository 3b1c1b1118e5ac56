#pragma once

#include <functional>
#include <memory>
#include <set>

#include "effects/class_loading/linux/library/class_file.h"

// Decides which classes a client may name: those that the service expects, and those whose code
// only computes. Class names have slashes. No I/O.
namespace tocsin::hooks {

struct LocatedClass {
  ClassFile file;
  std::string code_source;  // Its JAR file or directory.
};

// Returns null for an unknown class.
using ClassFinder = std::function<std::shared_ptr<const LocatedClass>(const std::string& name)>;

[[nodiscard]] bool is_platform_class(std::string_view name);
// A class of the JDK that holds data: a string, number, date, collection or exception.
[[nodiscard]] bool is_data_class(std::string_view name);

enum class ClassUse : std::uint8_t {
  Deserialisation,  // The methods that a stream and its collections call.
  Construction,     // The constructors and setters.
  Any
};

// True unless the methods that `use` reaches, directly or through further classes, write static
// state, are native, or call the JDK for anything but computation and logging.
[[nodiscard]] bool is_inert_class(const ClassFile& file, ClassUse use,
                                  const ClassFinder& find_class);

// The classes that one site admits. Not thread-safe.
class SitePolicy {
 public:
  // The service expects the types that a class on the site's stack tests for.
  void add_caller(const LocatedClass& caller, const ClassFinder& find_class);
  // An unknown class is admitted, because its lookup fails or its origin is checked.
  [[nodiscard]] bool admits_class(const std::string& name, ClassUse use,
                                  const ClassFinder& find_class);
  [[nodiscard]] bool has_admitted(const std::string& name) const {
    return admitted_names_.contains(name);
  }

 private:
  // Adds the type, the types of its fields and its superclasses, recursively.
  void add_expected_type(const std::string& name, const ClassFinder& find_class);
  [[nodiscard]] bool has_expected_supertype(const ClassFile& file, const ClassFinder& find_class,
                                            int depth) const;

  std::set<std::string> caller_names_;
  std::set<std::string> code_sources_;
  std::set<std::string> admitted_names_;
  std::set<std::string> expected_types_;  // Their subtypes are admitted too.
};

}  // namespace tocsin::hooks
