#pragma once

#include <sys/types.h>

#include <string>
#include <utility>
#include <vector>

// The functions of CPython 3.8 and later that the hooks use. None depends on an object's layout.
// The caller holds the interpreter's lock.
namespace tocsin::hooks {

struct PyObject;

struct PythonApi {
  using AuditHook = int (*)(const char* event, PyObject* arguments, void* data);
  using Profiler = int (*)(PyObject* data, PyObject* frame, int event, PyObject* argument);
  struct MethodDefinition {
    const char* name;
    PyObject* (*function)(PyObject* self, PyObject* arguments, PyObject* keywords);
    int flags;
    const char* documentation;
  };

  [[nodiscard]] bool resolve_symbols();

  int (*is_initialized)();
  int (*acquire_lock)();
  void (*release_lock)(int state);
  int (*add_audit_hook)(AuditHook, void* data);
  void (*set_profiler)(Profiler, PyObject* data);
  PyObject* (*get_frame)();  // Borrowed.
  void (*add_reference)(PyObject*);
  void (*remove_reference)(PyObject*);
  void (*clear_error)();
  void (*set_error)(PyObject* type, const char* message);
  PyObject* (*get_attribute)(PyObject*, const char* name);
  PyObject* (*get_type)(PyObject*);
  unsigned long (*get_type_flags)(PyObject* type);
  PyObject* (*get_iterator)(PyObject*);
  PyObject* (*get_next)(PyObject* iterator);
  PyObject* (*get_entry)(PyObject* dictionary, const char* key);  // Borrowed.
  int (*set_entry)(PyObject* dictionary, const char* key, PyObject* value);
  int (*get_next_entry)(PyObject* dictionary, ssize_t* position, PyObject** key, PyObject** value);
  const char* (*get_text)(PyObject*, ssize_t* length);
  int (*get_bytes)(PyObject*, char** bytes, ssize_t* length);
  PyObject* (*import_module)(const char* name);
  PyObject* (*call_function)(PyObject*, const char* format, ...);
  PyObject* (*make_function)(MethodDefinition*, PyObject* self, PyObject* module);
  PyObject** name_error;
  PyObject* none;
  PyObject* type_type;
};

inline PythonApi python;

// Owns a reference, or is null. Operations on null give null, and none leaves an error set.
class Object {
 public:
  Object() = default;
  explicit Object(PyObject* owned);
  [[nodiscard]] static Object borrow(PyObject* object);
  Object(const Object& other) : Object(borrow(other.object_)) {}
  Object(Object&& other) noexcept : object_(std::exchange(other.object_, nullptr)) {}
  Object& operator=(Object other) noexcept {
    std::swap(object_, other.object_);
    return *this;
  }
  ~Object();

  explicit operator bool() const { return object_ != nullptr; }
  bool operator==(const Object&) const = default;
  [[nodiscard]] PyObject* get() const { return object_; }

  [[nodiscard]] Object get_attribute(const char* name) const;
  [[nodiscard]] Object get_type() const;
  [[nodiscard]] std::string get_type_name() const;
  // Empty unless it is a str or bytes.
  [[nodiscard]] std::string get_text() const;
  [[nodiscard]] bool is_dictionary() const { return has_type_flag(29); }
  [[nodiscard]] bool is_class() const { return has_type_flag(31); }
  // Null unless it is a dict with that key. No method of a subclass runs.
  [[nodiscard]] Object find_entry(const std::string& key) const;
  // The values of a dict, and otherwise the results of iteration.
  [[nodiscard]] std::vector<Object> list_items(std::size_t max_count = SIZE_MAX) const;
  [[nodiscard]] std::vector<std::string> list_texts() const;

 private:
  // The bits of Py_TPFLAGS_*_SUBCLASS belong to the stable ABI.
  [[nodiscard]] bool has_type_flag(int bit_index) const;

  PyObject* object_ = nullptr;
};

}  // namespace tocsin::hooks
