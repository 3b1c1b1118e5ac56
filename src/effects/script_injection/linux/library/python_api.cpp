#include "effects/script_injection/linux/library/python_api.h"

#include "effects/runtime_hooks/linux/library/symbols.h"

namespace tocsin::hooks {

bool PythonApi::resolve_symbols() {
  SymbolResolver resolver;
  resolver.resolve_symbol(add_audit_hook, "PySys_AddAuditHook");
  if (!resolver.is_complete()) return false;
  resolver.resolve_symbol(is_initialized, "Py_IsInitialized");
  resolver.resolve_symbol(acquire_lock, "PyGILState_Ensure");
  resolver.resolve_symbol(release_lock, "PyGILState_Release");
  resolver.resolve_symbol(set_profiler, "PyEval_SetProfile");
  resolver.resolve_symbol(get_frame, "PyEval_GetFrame");
  resolver.resolve_symbol(add_reference, "Py_IncRef");
  resolver.resolve_symbol(remove_reference, "Py_DecRef");
  resolver.resolve_symbol(clear_error, "PyErr_Clear");
  resolver.resolve_symbol(set_error, "PyErr_SetString");
  resolver.resolve_symbol(get_attribute, "PyObject_GetAttrString");
  resolver.resolve_symbol(get_type, "PyObject_Type");
  resolver.resolve_symbol(get_type_flags, "PyType_GetFlags");
  resolver.resolve_symbol(get_iterator, "PyObject_GetIter");
  resolver.resolve_symbol(get_next, "PyIter_Next");
  resolver.resolve_symbol(get_entry, "PyDict_GetItemString");
  resolver.resolve_symbol(set_entry, "PyDict_SetItemString");
  resolver.resolve_symbol(get_next_entry, "PyDict_Next");
  resolver.resolve_symbol(get_text, "PyUnicode_AsUTF8AndSize");
  resolver.resolve_symbol(get_bytes, "PyBytes_AsStringAndSize");
  resolver.resolve_symbol(import_module, "PyImport_ImportModule");
  resolver.resolve_symbol(call_function, "PyObject_CallFunction");
  resolver.resolve_symbol(make_function, "PyCFunction_NewEx");
  resolver.resolve_symbol(name_error, "PyExc_NameError");
  resolver.resolve_symbol(none, "_Py_NoneStruct");
  resolver.resolve_symbol(type_type, "PyType_Type");
  return resolver.is_complete();
}

Object::Object(PyObject* owned) : object_(owned) {
  if (owned == nullptr) python.clear_error();
}

Object Object::borrow(PyObject* object) {
  python.add_reference(object);
  return object == nullptr ? Object() : Object(object);
}

Object::~Object() {
  if (object_ != nullptr) python.remove_reference(object_);
}

Object Object::get_attribute(const char* name) const {
  return object_ == nullptr ? Object() : Object(python.get_attribute(object_, name));
}

Object Object::get_type() const {
  return object_ == nullptr ? Object() : Object(python.get_type(object_));
}

std::string Object::get_type_name() const {
  return get_type().get_attribute("__name__").get_text();
}

std::string Object::get_text() const {
  ssize_t length = 0;
  if (char* bytes = nullptr; has_type_flag(27) && python.get_bytes(object_, &bytes, &length) == 0)
    return {bytes, static_cast<std::size_t>(length)};
  if (!has_type_flag(28)) return "";
  const char* const text = python.get_text(object_, &length);
  if (text != nullptr) return {text, static_cast<std::size_t>(length)};
  python.clear_error();
  return "";
}

Object Object::find_entry(const std::string& key) const {
  return is_dictionary() ? borrow(python.get_entry(object_, key.c_str())) : Object();
}

std::vector<Object> Object::list_items(std::size_t max_count) const {
  std::vector<Object> items;
  if (is_dictionary()) {
    PyObject* value = nullptr;
    for (ssize_t position = 0; items.size() < max_count &&
                               python.get_next_entry(object_, &position, nullptr, &value) != 0;)
      items.push_back(borrow(value));
    return items;
  }
  const Object iterator = object_ == nullptr ? Object() : Object(python.get_iterator(object_));
  while (iterator && items.size() < max_count) {
    Object item(python.get_next(iterator.get()));
    if (!item) break;
    items.push_back(std::move(item));
  }
  return items;
}

std::vector<std::string> Object::list_texts() const {
  std::vector<std::string> texts;
  for (const Object& item : list_items()) texts.push_back(item.get_text());
  return texts;
}

bool Object::has_type_flag(int bit_index) const {
  return object_ != nullptr && (python.get_type_flags(get_type().get()) >> bit_index & 1) != 0;
}

}  // namespace tocsin::hooks
