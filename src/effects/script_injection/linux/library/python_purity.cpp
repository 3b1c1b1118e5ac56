#include "effects/script_injection/linux/library/python_purity.h"

#include "effects/runtime_hooks/linux/library/symbols.h"

namespace tocsin::hooks {
namespace {

constexpr std::size_t kMaxItemCount = 64;
constexpr std::size_t kMaxValueCount = 4096;
constexpr int kMaxDepth = 32;

std::string get_text(const Object& object, const char* attribute) {
  return object.get_attribute(attribute).get_text();
}

bool is_mutator(std::string_view name) {
  return contains_word(
      " add append appendleft clear discard extend insert pop popitem popleft put remove reverse"
      " setdefault sort update write ",
      name);
}

bool is_pure_export(const Object& value) {
  // A client may use what the service has imported from the second group, but not import it.
  const std::string module = get_text(value, "__module__");
  return (is_pure_module(module) ||
          contains_word(" _struct html ipaddress urllib.parse zlib ", module)) &&
         !contains_word(
             " Formatter attrgetter clock_settime clock_settime_ns methodcaller seed "
             "update_wrapper wraps ",
             get_text(value, "__name__"));
}

// Such a module is judged by its name alone.
bool is_standard_module(const Object& value) {
  const Object modules = Object(python.import_module("sys")).get_attribute("modules");
  const auto get_file = [&](const std::string& name) {
    return modules.find_entry(name).get_attribute("__dict__").find_entry("__file__").get_text();
  };
  const std::string standard_file = get_file("opcode");
  const std::string file = get_file(get_text(value, "__module__"));
  return file.starts_with(standard_file.substr(0, standard_file.rfind('/') + 1)) &&
         file.find("-packages/") == std::string::npos;
}

// Like getattr, but it runs no property and no __getattr__.
Object find_attribute(const Object& value, const std::string& name) {
  if (!value) return {};
  if (!value.is_class()) {
    const Object type = value.get_type();
    const bool has_dictionary =
        value.get_type_name() == "module" || find_attribute(type, "__dict__");
    if (Object own = has_dictionary ? value.get_attribute("__dict__").find_entry(name) : Object())
      return own;
    return find_attribute(type, name);
  }
  for (const Object& type : value.get_attribute("__mro__").list_items()) {
    const Object lookup = type.get_attribute("__dict__").get_attribute("get");
    Object member(lookup ? python.call_function(lookup.get(), "s", name.c_str()) : nullptr);
    if (member && member.get() != python.none) return member;
  }
  return {};
}

bool is_logging(const Object& root, const NameChain& chain) {
  return root.get_type_name().ends_with("Logger") ||
         (root.get_type_name() == "module" && get_text(root, "__name__") == "logging" &&
          chain.size() == 2 &&
          contains_word(
              " DEBUG ERROR INFO WARNING critical debug error exception getLogger info log"
              " warning ",
              chain[1]));
}

// Whether writing the attribute of a new instance of `type` runs no code.
bool is_plain_field(const Object& type, const std::string& name) {
  return type && type.is_class() && find_attribute(type, name).get_type_name() != "property";
}

bool is_container(const Object& value) {
  return value.is_dictionary() ||
         contains_word(" deque frozenset list set tuple ", value.get_type_name());
}

}  // namespace

bool is_pure_module(std::string_view name) {
  if (name.starts_with('_')) name.remove_prefix(1);
  return contains_word(
      " abc base64 binascii bisect calendar cmath collections copy datetime decimal enum fractions"
      " functools hashlib heapq itertools json math numbers operator random re statistics string"
      " textwrap time typing unicodedata zoneinfo ",
      name.substr(0, name.find('.')));
}

bool is_introspection(const std::string& attribute) {
  if (attribute.starts_with("__")) return !contains_word(" __doc__ __name__ ", attribute);
  return contains_word(
      " ag_code ag_frame cr_code cr_frame f_back f_builtins f_code f_globals f_locals gi_code"
      " gi_frame tb_frame ",
      attribute);
}

Object find_global(const Object& globals, const std::string& name) {
  if (Object value = globals.find_entry(name)) return value;
  const Object builtins = globals.find_entry("__builtins__");
  return (builtins.is_dictionary() ? builtins : builtins.get_attribute("__dict__"))
      .find_entry(name);
}

bool PurityTest::is_pure_chain(const Object& root, const NameChain& chain) {
  Object value = root;
  for (std::size_t index = 1; index < chain.size(); ++index) {
    const bool is_module = value.get_type_name() == "module";
    if (!is_module && is_mutator(chain[index])) return false;
    Object member = find_attribute(value, chain[index]);
    // A built-in method, or one of the standard library, is as pure as its object.
    const std::string type_name = member.get_type_name();
    if (!is_module && (!member || type_name.ends_with("descriptor") ||
                       (type_name == "function" && is_standard_module(member))))
      break;
    if (!member) return is_pure_module(get_text(value, "__name__"));
    value = std::move(member);
  }
  return is_pure_value(value);
}

bool PurityTest::is_pure_value(const Object& value) {
  const std::string type_name = value.get_type_name();
  if (!value || contains_word(" NoneType bool bytes complex float int str ufunc ", type_name) ||
      !pure_values_.insert(value.get()).second)
    return true;
  references_.push_back(value);
  const auto is_pure = [this](const Object& other) { return is_pure_value(other); };
  const auto test_value = [&] {
    if (type_name == "module") return contains_word(" cmath math ", get_text(value, "__name__"));
    if (type_name == "builtin_function_or_method") return is_pure_builtin(value);
    if (type_name == "function") return is_pure_function(value);
    if (value.is_class()) return is_pure_class(value);
    if (is_container(value)) return std::ranges::all_of(value.list_items(kMaxItemCount), is_pure);
    for (const auto& [wrapper, attribute] :
         {std::pair{" classmethod method staticmethod ", "__func__"},
          {" cached_property partial ", "func"},
          {" property ", "fget"},
          {" _lru_cache_wrapper ", "__wrapped__"}}) {
      if (contains_word(wrapper, type_name)) return is_pure(value.get_attribute(attribute));
    }
    return !contains_word(" code frame traceback ", type_name) && is_pure(value.get_type());
  };
  const bool result = ++depth_ <= kMaxDepth && references_.size() <= kMaxValueCount && test_value();
  --depth_;
  if (!result) pure_values_.erase(value.get());
  return result;
}

bool PurityTest::is_pure_builtin(const Object& function) {
  const std::string module = get_text(function, "__module__");
  const std::string name = get_text(function, "__name__");
  if (module.empty()) return !is_mutator(name) && is_pure_value(function.get_attribute("__self__"));
  if (module != "builtins") return is_pure_export(function);
  return !contains_word(
      " __import__ breakpoint compile delattr eval exec getattr globals input locals open print"
      " setattr vars ",
      name);
}

bool PurityTest::is_pure_class(const Object& type) {
  constexpr unsigned long kHeapTypeFlag = 1 << 9;
  return std::ranges::all_of(type.get_attribute("__mro__").list_items(), [&](const Object& base) {
    if (get_text(base, "__module__") == "builtins" || is_pure_export(base)) return true;
    // A class from an extension module has no Python code to follow.
    if (is_standard_module(base) || (python.get_type_flags(base.get()) & kHeapTypeFlag) == 0)
      return false;
    const Object list_members = base.get_attribute("__dict__").get_attribute("values");
    return std::ranges::all_of(
        Object(python.call_function(list_members.get(), "")).list_items(),
        [&](const Object& member) {
          const std::string type_name = member.get_type_name();
          if (type_name == "method_descriptor") return false;
          return !contains_word(" classmethod function property staticmethod ", type_name) ||
                 is_pure_value(member);
        });
  });
}

bool PurityTest::is_pure_function(const Object& function) {
  const Object code = function.get_attribute("__code__");
  const std::string file = get_text(code, "co_filename");
  // The standard library writes these methods of a dataclass.
  if (get_text(function, "__name__").starts_with("__") &&
      (file == "<string>" || file.ends_with("/dataclasses.py") || file.ends_with("/reprlib.py")))
    return true;
  if (is_pure_export(function)) return true;
  if (is_standard_module(function)) return false;
  const std::vector<Object> cells = function.get_attribute("__closure__").list_items();
  return std::ranges::all_of(cells,
                             [&](const Object& cell) {
                               return is_pure_value(cell.get_attribute("cell_contents"));
                             }) &&
         is_pure_code(code, function.get_attribute("__globals__"), !cells.empty());
}

bool PurityTest::is_pure_code(const Object& code, const Object& globals, bool has_closure) {
  const bool is_constructor = get_text(code, "co_name").ends_with("init__");
  bool reads_shared_state = false;
  for (const auto& [use, chain, creator] : list_references(code)) {
    bool is_pure = true;
    if (use == PythonUse::Name || use == PythonUse::Global) {
      const Object value = find_global(globals, chain.front());
      reads_shared_state |= value && !value.get_type_name().ends_with("_method");
      is_pure = is_logging(value, chain) || is_pure_chain(value, chain);
    } else if (use == PythonUse::Variable && chain.front() == "self" && !is_constructor) {
      reads_shared_state = true;
      is_pure = chain.size() < 2 || !is_mutator(chain.back());
    } else if (use == PythonUse::Import || use == PythonUse::ImportAlias) {
      is_pure = is_pure_module(chain.front());
    } else {
      is_pure = use != PythonUse::WriteGlobal && (use != PythonUse::WriteClosure || !has_closure) &&
                (use != PythonUse::WriteAttribute || is_constructor ||
                 is_plain_field(find_global(globals, creator), chain.front())) &&
                (use != PythonUse::WriteItem || !reads_shared_state);
    }
    if (!is_pure) return false;
  }
  return std::ranges::all_of(list_nested_code(code), [&](const Object& nested) {
    return is_pure_code(nested, globals, has_closure);
  });
}

}  // namespace tocsin::hooks
