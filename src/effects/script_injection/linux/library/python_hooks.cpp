#include "effects/script_injection/linux/library/python_hooks.h"

#include "effects/runtime_hooks/linux/library/tracer_link.h"
#include "effects/script_injection/linux/library/python_policy.h"

namespace tocsin::hooks {
namespace {

constexpr int kCallEvent = 0;     // PyTrace_CALL
constexpr int kAnyArguments = 3;  // METH_VARARGS | METH_KEYWORDS

thread_local PyObject* awaited_code = nullptr;  // Only compared.

// For a replica. The interpreter's lock protects it.
struct PlantedCanary {
  std::string site;
  std::string token;
  PyObject* object = nullptr;
};
PlantedCanary& get_canary() {
  static auto& canary = *new PlantedCanary;  // Threads outlive exit().
  return canary;
}

TracerLink& get_link() { return TracerLink::get_instance(HookType::ScriptInjection); }

std::string get_site(const Object& frame) {
  const Object code = frame.get_attribute("f_code");
  return format_site(code.get_attribute("co_filename").get_text(),
                     code.get_attribute("co_name").get_text());
}

PyObject* get_canary_member(PyObject* /*self*/, PyObject* /*arguments*/, PyObject* /*keywords*/) {
  python.add_reference(get_canary().object);
  return get_canary().object;
}

PyObject* call_canary(PyObject* self, PyObject* arguments, PyObject* keywords) {
  get_link().send_request(RequestKind::ReportCanary, {get_canary().site, get_canary().token});
  return get_canary_member(self, arguments, keywords);
}

// The canary is a built-in, a global of the caller and of __main__, and a module. Each of its
// attributes and items is the canary again, so it can replace any name in a call.
void plant_canary(const std::string& token, const Object& caller) {
  static PythonApi::MethodDefinition call = {"call", call_canary, kAnyArguments};
  static PythonApi::MethodDefinition get = {"get", get_canary_member, kAnyArguments};
  PlantedCanary& canary = get_canary();
  canary.site = get_site(caller);
  if (std::exchange(canary.token, token) == token) return;
  const Object caller_function(python.make_function(&call, nullptr, nullptr));
  const Object getter(python.make_function(&get, nullptr, nullptr));
  const Object type(python.call_function(python.type_type, "s(){sOsOsO}", "Canary", "__call__",
                                         caller_function.get(), "__getattr__", getter.get(),
                                         "__getitem__", getter.get()));
  canary.object = python.call_function(type.get(), "");
  const auto get_member = [](const char* module, const char* name) {
    return Object(python.import_module(module)).get_attribute(name);
  };
  for (const Object& names :
       {get_member("builtins", "__dict__"), get_member("__main__", "__dict__"),
        get_member("sys", "modules"), caller.get_attribute("f_globals")})
    python.set_entry(names.get(), token.c_str(), canary.object);
}

// Returns -1 after it has raised NameError.
int check_evaluation(const PythonEvaluation& evaluation) {
  const std::vector<std::string> names = list_python_violations(evaluation);
  if (names.empty() || !get_link().report_violation(get_site(evaluation.caller), "", names))
    return 0;
  python.set_error(*python.name_error, ("name '" + names.front() + "' is not defined").c_str());
  return -1;
}

int observe_frame(PyObject* /*data*/, PyObject* frame_pointer, int event, PyObject* /*argument*/) {
  const HookScope scope;
  const Object frame = Object::borrow(frame_pointer);
  const Object code = frame.get_attribute("f_code");
  // A finaliser or a signal handler can run first.
  const bool is_awaited = event == kCallEvent && code.get() == awaited_code;
  if (!is_awaited) return 0;
  awaited_code = nullptr;
  python.set_profiler(nullptr, nullptr);
  return check_evaluation({code, frame.get_attribute("f_globals"), frame.get_attribute("f_locals"),
                           frame.get_attribute("f_back")});
}

int observe_audit_event(const char* event, PyObject* arguments, void* /*data*/) {
  if (std::string_view(event) != "exec") return 0;
  const HookScope scope;
  const Policy policy = scope.is_nested() ? Policy() : get_link().get_policy();
  if (policy.is_empty()) return 0;
  const Object caller = Object::borrow(python.get_frame());
  const std::string site = get_site(caller);
  // An import runs its module with exec.
  if (!caller || site.starts_with("<frozen ") || !policy.checks_site(site)) return 0;
  if (const Fields canary = policy.get_canary(); !canary.empty()) plant_canary(canary[0], caller);
  const Object code = Object::borrow(arguments).list_items().front();
  if (code.get_attribute("co_names").list_items(1).empty() && list_nested_code(code).empty())
    return 0;
  const Object get_profiler = Object(python.import_module("sys")).get_attribute("getprofile");
  if (Object(python.call_function(get_profiler.get(), "")).get() != python.none) {
    // The service's own profiler stays, and the caller's namespace stands in for the real ones.
    const Object globals = caller.get_attribute("f_globals");
    return check_evaluation({code, globals, globals, caller});
  }
  awaited_code = code.get();
  python.set_profiler(observe_frame, nullptr);
  return 0;
}

}  // namespace

InstallResult install_python_hooks() {
  if (!python.resolve_symbols()) return InstallResult::Unsupported;
  if (python.is_initialized() == 0) return InstallResult::NotReady;
  const int lock_state = python.acquire_lock();
  const bool is_installed =
      load_instruction_set() && python.add_audit_hook(observe_audit_event, nullptr) == 0;
  python.clear_error();
  python.release_lock(lock_state);
  return is_installed ? InstallResult::Installed : InstallResult::Unsupported;
}

}  // namespace tocsin::hooks
