#pragma once

#include <jvmti.h>

#include "effects/class_loading/linux/library/class_policy.h"

// Reads stacks and class files through JVMTI and JNI. Thread-safe. No function leaves a Java
// exception pending, and each needs the caller's frame of local references.
namespace tocsin::hooks {

struct JavaFrame {
  jmethodID method = nullptr;
  jlocation code_offset = 0;
  std::string class_name;  // With slashes.
  std::string method_name;
  bool is_class_loader = false;

  [[nodiscard]] std::string get_full_name() const { return class_name + '.' + method_name; }
};

class JvmAccess {
 public:
  JvmAccess(jvmtiEnv& tools, JNIEnv& jni) : tools_(tools), jni_(jni) {}

  // Innermost first.
  [[nodiscard]] std::vector<JavaFrame> read_stack() const;
  [[nodiscard]] std::string read_string(jstring text) const;
  [[nodiscard]] std::string read_bytes(jbyteArray array, jint offset, jint length) const;
  [[nodiscard]] std::string get_class_name(jclass type) const;
  // Returns null for a class of the JDK.
  [[nodiscard]] jobject get_loader(const JavaFrame& frame) const;
  [[nodiscard]] const ClassMethod* find_method(const JavaFrame& frame, const ClassFile& file) const;

  // Whether the loader is the JDK's own or the one of the class path.
  [[nodiscard]] bool is_builtin_loader(jobject loader) const;
  // The result reads class files as resources, so it loads and initialises no class. It skips a
  // loader that would fetch them from the network.
  [[nodiscard]] ClassFinder make_finder(jobject loader) const;

 private:
  template <typename... Arguments>
  jobject call_method(jobject object, const char* owner, const char* name, const char* descriptor,
                      Arguments... arguments) const;
  [[nodiscard]] std::string format_object(jobject object) const;
  [[nodiscard]] std::string take_text(char* text) const;
  [[nodiscard]] jobject find_local_loader(jobject loader) const;
  [[nodiscard]] std::shared_ptr<const LocatedClass> read_class(jobject loader,
                                                               const std::string& name) const;

  jvmtiEnv& tools_;
  JNIEnv& jni_;
};

}  // namespace tocsin::hooks
