#include "effects/class_loading/linux/library/jvm_hooks.h"

#include <sys/stat.h>

#include <array>
#include <ctime>
#include <map>
#include <mutex>
#include <span>
#include <utility>

#include "effects/class_loading/canary_class.h"
#include "effects/class_loading/linux/library/class_stub.h"
#include "effects/class_loading/linux/library/jvm_access.h"
#include "effects/runtime_hooks/linux/library/local_file.h"
#include "effects/runtime_hooks/linux/library/symbols.h"
#include "effects/runtime_hooks/linux/library/tracer_link.h"

namespace tocsin::hooks {
namespace {

constexpr jint kLocalReferenceCount = 64;
constexpr std::size_t kMaxCallerCount = 4;
constexpr std::size_t kMaxSubjectBytes = std::size_t{60} << 10;

using Stack = std::span<const JavaFrame>;

struct Jvm {
  JavaVM* machine = nullptr;
  jvmtiEnv* tools = nullptr;
  jclass (*for_name)(JNIEnv*, jclass, jstring, jboolean, jobject, jclass) = nullptr;
  jclass (*find_loaded_class)(JNIEnv*, jobject, jstring) = nullptr;
  jclass (*define_from_array)(JNIEnv*, jclass, jobject, jstring, jbyteArray, jint, jint, jobject,
                              jstring) = nullptr;
  jclass (*define_from_buffer)(JNIEnv*, jclass, jobject, jstring, jobject, jint, jint, jobject,
                               jstring) = nullptr;
  jobject (*fill_in_stack_trace)(JNIEnv*, jobject, jint) = nullptr;
  std::time_t install_time = 0;
} jvm;

// For a replica.
struct ThreadState {
  std::string requested_name;  // Of the latest class that a service's own loader was asked for.
  std::string canary_site;     // Of the latest definition, or lookup of the canary.
  Fields latest_lookup;        // Its site and subject, if it was a violation.
};
thread_local ThreadState thread_state;

TracerLink& get_link() { return TracerLink::get_instance(HookType::ClassLoading); }

std::string to_binary_name(std::string name) {
  std::ranges::replace(name, '/', '.');
  return name;
}

bool is_loading_frame(const JavaFrame& frame) {
  return frame.class_name == "java/lang/Class" ||
         (frame.is_class_loader && (is_platform_class(frame.class_name) ||
                                    contains_word(" findClass loadClass ", frame.method_name)));
}

bool is_stream_frame(const JavaFrame& frame) {
  return frame.class_name == "java/io/ObjectInputStream";
}

// Returns the frames of the service's own code below the outermost one that matches.
std::vector<JavaFrame> list_callers(Stack stack, bool (*matches)(const JavaFrame&)) {
  const auto outermost = std::find_if(stack.rbegin(), stack.rend(), matches);
  std::vector<JavaFrame> callers;
  for (const JavaFrame& frame : stack.last(outermost - stack.rbegin())) {
    // The name of a hidden class has an address after a dot.
    if (callers.size() < kMaxCallerCount && !is_platform_class(frame.class_name) &&
        frame.class_name.find('.') == std::string::npos)
      callers.push_back(frame);
  }
  return callers;
}

// Keeps the verdicts of all threads. A policy is extended outside the lock, because that runs Java
// code.
bool admits_class(const std::string& site, Stack callers, const std::string& name, ClassUse use,
                  const JvmAccess& access, jobject loader) {
  static std::mutex mutex;
  static auto& policies = *new std::map<std::string, std::shared_ptr<const SitePolicy>>;
  std::shared_ptr<const SitePolicy> known;
  {
    const std::lock_guard lock(mutex);
    known = policies[site];
  }
  if (known && known->has_admitted(name)) return true;
  const auto policy = std::make_shared<SitePolicy>(known ? *known : SitePolicy());
  const ClassFinder find_class = access.make_finder(loader);
  for (const JavaFrame& frame : callers) {
    if (const auto caller = access.make_finder(access.get_loader(frame))(frame.class_name))
      policy->add_caller(*caller, find_class);
  }
  const bool is_admitted = policy->admits_class(name, use, find_class);
  const std::lock_guard lock(mutex);
  policies[site] = policy;
  return is_admitted;
}

// False if the JVM itself resolves a reference of the frame's code, or the name is its literal.
bool is_lookup_by_variable(const JvmAccess& access, const JavaFrame& frame,
                           const std::string& name) {
  const auto caller = access.make_finder(access.get_loader(frame))(frame.class_name);
  const ClassMethod* const method = caller ? access.find_method(frame, caller->file) : nullptr;
  if (method == nullptr) return false;
  bool is_explicit = false;
  for (const Reference& reference : method->references) {
    if (reference.kind == ReferenceKind::String && reference.name == name) return false;
    is_explicit |= std::cmp_equal(reference.code_offset, frame.code_offset) &&
                   contains_word(" forName loadClass ", reference.name) &&
                   reference.owner != to_internal_name(name);
  }
  return is_explicit;
}

// The parameters of a canary are the 8 bytes of its serialVersionUID and the flags of its stream.
void define_canary(JNIEnv& jni, jobject loader, const Fields& canary) {
  constexpr char kExternalizableFlag = 4;
  const std::string description = canary.size() > 1 ? canary[1] : "";
  CanaryClass type{canary[0], canary[0], CanaryTrigger::Instantiation};
  for (const char byte : description.substr(0, 8))
    type.serial_version = type.serial_version << 8 | static_cast<std::uint8_t>(byte);
  if (description.size() > 8 && (description[8] & kExternalizableFlag) != 0)
    type.trigger = CanaryTrigger::ExternalInstantiation;
  const std::string bytes = write_canary_class(type);
  jni.DefineClass(nullptr, loader, reinterpret_cast<const jbyte*>(bytes.data()),
                  static_cast<jsize>(bytes.size()));
  jni.ExceptionClear();
}

// The next two return true if the class is refused.
bool check_lookup(JNIEnv& jni, const Policy& policy, const std::string& name, jobject loader) {
  const JvmAccess access(*jvm.tools, jni);
  if (get_link().is_replica() && !access.is_builtin_loader(loader))
    thread_state.requested_name = name;
  const std::string internal_name = to_internal_name(name);
  if (name.starts_with('[') || is_data_class(internal_name)) return false;
  const std::vector<JavaFrame> stack = access.read_stack();
  const auto direct_caller = std::ranges::find_if_not(stack, is_loading_frame);
  // Class.forName has checked the name before it asks a loader, and a definition asks for the
  // supertypes of a class that has been checked.
  if (direct_caller == stack.end() ||
      std::find_if(stack.begin() + 1, direct_caller, [](const JavaFrame& frame) {
        return has_any_prefix(frame.method_name, {"defineClass", "forName0"});
      }) != direct_caller)
    return false;
  // Elsewhere the JDK looks up its own providers and handlers.
  if (is_platform_class(direct_caller->class_name) && !is_stream_frame(*direct_caller) &&
      !direct_caller->class_name.starts_with("com/sun/beans/"))
    return false;
  const Stack frames(direct_caller, stack.end());
  const bool is_deserialisation = std::ranges::any_of(frames, is_stream_frame);
  const std::vector<JavaFrame> callers = list_callers(frames, is_stream_frame);
  if (callers.empty()) return false;
  std::string site = to_binary_name(direct_caller->get_full_name());
  if (callers.front().method != direct_caller->method)
    site = to_binary_name(callers.front().get_full_name()) + '>' + site;
  site += kLookupSuffix;
  if (!policy.checks_site(site)) return false;

  if (const Fields canary = policy.get_canary(); !canary.empty() && canary.front() == name) {
    thread_state.canary_site = site;
    define_canary(jni, loader, canary);
    return false;
  }
  thread_state.latest_lookup.clear();
  const ClassUse use = is_deserialisation ? ClassUse::Deserialisation : ClassUse::Construction;
  if (!is_lookup_by_variable(access, *direct_caller, name) ||
      admits_class(site, callers, internal_name, use, access, loader))
    return false;
  if (get_link().is_replica()) thread_state.latest_lookup = {site, name};
  return get_link().report_violation(site, "", {name});
}

bool is_origin_in_code(const JvmAccess& access, Stack callers, std::string_view origin) {
  return std::ranges::any_of(callers, [&](const JavaFrame& frame) {
    const auto caller = access.make_finder(access.get_loader(frame))(frame.class_name);
    return caller && std::ranges::any_of(caller->file.strings, [&](const std::string& text) {
             // The literal has the whole host, and may be followed by a path.
             const std::size_t separator = text.find("://");
             return separator != std::string::npos && origin.starts_with(text) &&
                    (text.find('/', separator + 3) != std::string::npos ||
                     origin.substr(text.size()).starts_with('/'));
           });
  });
}

// Whoever owns an origin can serve a class with the interfaces and methods that the caller expects.
CanaryClass describe_requested_class(const JvmAccess& access, const std::string& name) {
  std::set<std::string> interface_names;
  std::set<std::string> method_names;
  for (const JavaFrame& frame : list_callers(access.read_stack(), is_loading_frame)) {
    const ClassFinder find_class = access.make_finder(access.get_loader(frame));
    const auto caller = find_class(frame.class_name);
    const ClassMethod* const method = caller ? access.find_method(frame, caller->file) : nullptr;
    if (method == nullptr) continue;
    for (const Reference& reference : method->references) {
      const bool is_type = reference.kind == ReferenceKind::TypeTest;
      if (const auto type = is_type ? find_class(reference.owner) : nullptr;
          type && type->file.is_public_interface)
        interface_names.insert(reference.owner);
      if (reference.kind == ReferenceKind::String && !reference.name.empty() &&
          std::ranges::all_of(reference.name, isalpha))
        method_names.insert(reference.name);
    }
  }
  return {.name = name,
          .interface_names = {interface_names.begin(), interface_names.end()},
          .method_names = {method_names.begin(), method_names.end()}};
}

// The stub's class reports a remote origin once it runs. Other code may be a client's own bytes.
void report_supplied_code(const JvmAccess& access, const std::string& site, const std::string& name,
                          const std::string& origin, std::string bytes) {
  const std::optional<ClassFile> file = parse_class_file(bytes);
  if (!file || origin.starts_with("http")) return;
  if (origin.starts_with("file:")) {
    const bool is_archive = !origin.ends_with('/');
    const std::string path =
        origin.substr(origin.find(':') + 1) + (is_archive ? "" : file->name + ".class");
    struct stat status {};
    if (stat(path.c_str(), &status) != 0 || status.st_mtime < jvm.install_time) return;
    if (is_archive) bytes = read_local_file(path);
  }
  if (bytes.size() > kMaxSubjectBytes) return;
  const CanaryClass canary = describe_requested_class(access, name.empty() ? file->name : name);
  std::ignore = get_link().report_violation(site, format_class_outline(canary), {bytes});
}

bool check_definition(JNIEnv& jni, const Policy& policy, const std::string& name, jobject loader,
                      const std::string& origin, const std::function<std::string()>& read_bytes) {
  const JvmAccess access(*jvm.tools, jni);
  // The JDK names the origin of its proxies and accessors with an underscore.
  if (access.is_builtin_loader(loader) || origin.starts_with('_')) return false;
  const std::vector<JavaFrame> callers = list_callers(access.read_stack(), is_loading_frame);
  if (callers.empty()) return false;
  const std::string site = to_binary_name(callers.front().get_full_name()).append(kOriginSuffix);
  if (!policy.checks_site(site)) return false;
  thread_state.canary_site = site;
  if (origin.empty()) {
    const std::optional<ClassFile> file = parse_class_file(read_bytes());
    const ClassFinder find_class = access.make_finder(access.get_loader(callers.front()));
    if (file && is_inert_class(*file, ClassUse::Any, find_class)) return false;
  } else if (is_origin_in_code(access, callers, origin)) {
    return false;
  }
  if (!get_link().is_replica())
    return get_link().report_violation(site, name, {origin.empty() ? kClassFileMagic : origin});
  report_supplied_code(access, site, name, origin, read_bytes());
  return false;
}

// A service that fetches a class by itself gets an empty body from the replica's own stub. Returns
// the class that the owner of that origin could have served instead, or null.
jbyteArray make_fetched_class(JNIEnv& jni, jstring name) {
  const HookScope scope;
  const std::string origin = get_latest_origin();
  if (scope.is_nested() || origin.empty()) return nullptr;
  const JvmAccess access(*jvm.tools, jni);
  CanaryClass canary =
      describe_requested_class(access, name == nullptr ? "Fetched" : access.read_string(name));
  canary.text = origin;
  const std::string bytes = write_canary_class(canary);
  const auto length = static_cast<jsize>(bytes.size());
  jbyteArray array = jni.NewByteArray(length);
  if (array != nullptr)
    jni.SetByteArrayRegion(array, 0, length, reinterpret_cast<const jbyte*>(bytes.data()));
  return array;
}

// Runs `check` unless the hooks are idle. Returns true if it has thrown ClassNotFoundException.
template <typename Check>
bool refuse_class(JNIEnv& jni, jstring name, const Check& check) {
  const HookScope scope;
  const Policy policy = scope.is_nested() ? Policy() : get_link().get_policy();
  if (policy.is_empty() || jni.PushLocalFrame(kLocalReferenceCount) != 0) return false;
  const std::string text = JvmAccess(*jvm.tools, jni).read_string(name);
  const bool is_refused = check(policy, text);
  jni.PopLocalFrame(nullptr);
  if (is_refused) jni.ThrowNew(jni.FindClass("java/lang/ClassNotFoundException"), text.c_str());
  return is_refused;
}

bool refuse_lookup(JNIEnv* jni, jstring name, jobject loader) {
  return refuse_class(*jni, name, [&](const Policy& policy, const std::string& text) {
    return check_lookup(*jni, policy, text, loader);
  });
}

bool refuse_definition(JNIEnv* jni, jobject loader, jstring name, jstring origin,
                       const std::function<std::string()>& read_bytes) {
  return refuse_class(*jni, name, [&](const Policy& policy, const std::string& text) {
    return check_definition(*jni, policy, text, loader,
                            JvmAccess(*jvm.tools, *jni).read_string(origin), read_bytes);
  });
}

jclass hook_for_name(JNIEnv* jni, jclass type, jstring name, jboolean initialises, jobject loader,
                     jclass caller) {
  if (refuse_lookup(jni, name, loader)) return nullptr;
  return jvm.for_name(jni, type, name, initialises, loader, caller);
}

jclass hook_find_loaded_class(JNIEnv* jni, jobject loader, jstring name) {
  return refuse_lookup(jni, name, loader) ? nullptr : jvm.find_loaded_class(jni, loader, name);
}

jclass hook_define_from_array(JNIEnv* jni, jclass type, jobject loader, jstring name,
                              jbyteArray array, jint offset, jint length, jobject domain,
                              jstring origin) {
  if (auto* const fetched =
          length == 0 && get_link().is_replica() ? make_fetched_class(*jni, name) : nullptr) {
    array = fetched;
    offset = 0;
    length = jni->GetArrayLength(array);
  }
  if (refuse_definition(jni, loader, name, origin, [&] {
        return JvmAccess(*jvm.tools, *jni).read_bytes(array, offset, length);
      }))
    return nullptr;
  return jvm.define_from_array(jni, type, loader, name, array, offset, length, domain, origin);
}

jclass hook_define_from_buffer(JNIEnv* jni, jclass type, jobject loader, jstring name,
                               jobject buffer, jint offset, jint length, jobject domain,
                               jstring origin) {
  if (refuse_definition(jni, loader, name, origin, [&] {
        return std::string(static_cast<char*>(jni->GetDirectBufferAddress(buffer)) + offset,
                           length);
      }))
    return nullptr;
  return jvm.define_from_buffer(jni, type, loader, name, buffer, offset, length, domain, origin);
}

// A stream looks a class up before its filter or its resolveClass method refuses it.
jobject hook_fill_in_stack_trace(JNIEnv* jni, jobject exception, jint unused) {
  const HookScope scope;
  if (!scope.is_nested() && !thread_state.latest_lookup.empty()) {
    const std::vector<JavaFrame> stack = JvmAccess(*jvm.tools, *jni).read_stack();
    const auto thrower = std::ranges::find_if(stack, [](const JavaFrame& frame) {
      return !contains_word(" <init> fillInStackTrace ", frame.method_name);
    });
    if (thrower != stack.end() &&
        contains_word(" filterCheck resolveClass ", thrower->method_name)) {
      get_link().send_request(RequestKind::WithdrawViolation,
                              std::exchange(thread_state.latest_lookup, {}));
    }
  }
  return jvm.fill_in_stack_trace(jni, exception, unused);
}

// The text is a canary's token, or the origin of a class that the stub has served.
void report_canary(JNIEnv* jni, jclass /*type*/, jstring argument) {
  const std::string text = JvmAccess(*jvm.tools, *jni).read_string(argument);
  const std::string& site = thread_state.canary_site;
  if (text.starts_with("http://")) std::ignore = get_link().report_violation(site, "", {text});
  get_link().send_request(RequestKind::ReportCanary, {site, text});
}

template <typename Function>
bool bind_method(JNIEnv& jni, jclass type, const char* name, const std::string& descriptor,
                 Function* function) {
  const JNINativeMethod method{const_cast<char*>(name), const_cast<char*>(descriptor.c_str()),
                               reinterpret_cast<void*>(function)};
  const bool is_bound = type != nullptr && jni.RegisterNatives(type, &method, 1) == JNI_OK;
  jni.ExceptionClear();
  return is_bound;
}

bool bind_hooks(JNIEnv& jni) {
  const std::string definition = "(Ljava/lang/ClassLoader;Ljava/lang/String;";
  const std::string definition_end =
      "IILjava/security/ProtectionDomain;Ljava/lang/String;)Ljava/lang/Class;";
  jclass loader_class = jni.FindClass("java/lang/ClassLoader");
  if (!bind_method(jni, loader_class, "defineClass1", definition + "[B" + definition_end,
                   hook_define_from_array) ||
      !bind_method(jni, loader_class, "defineClass2",
                   definition + "Ljava/nio/ByteBuffer;" + definition_end,
                   hook_define_from_buffer) ||
      !bind_method(jni, loader_class, "findLoadedClass0", "(Ljava/lang/String;)Ljava/lang/Class;",
                   hook_find_loaded_class) ||
      !bind_method(jni, jni.FindClass("java/lang/Class"), "forName0",
                   "(Ljava/lang/String;ZLjava/lang/ClassLoader;Ljava/lang/Class;)Ljava/lang/Class;",
                   hook_for_name))
    return false;
  if (!get_link().is_replica()) return true;
  const std::string reporter = write_reporter_class();
  return bind_method(jni, jni.FindClass("java/lang/Throwable"), "fillInStackTrace",
                     "(I)Ljava/lang/Throwable;", hook_fill_in_stack_trace) &&
         bind_method(
             jni,
             jni.DefineClass(nullptr, nullptr, reinterpret_cast<const jbyte*>(reporter.data()),
                             static_cast<jsize>(reporter.size())),
             kReporterMethodName, kReporterMethodDescriptor, report_canary);
}

JNIEnv* find_thread_interface() {
  void* jni = nullptr;
  jvm.machine->GetEnv(&jni, JNI_VERSION_1_8);
  return static_cast<JNIEnv*>(jni);
}

}  // namespace

InstallResult install_jvm_hooks() {
  void* const machine_library = dlopen("libjvm.so", RTLD_LAZY | RTLD_NOLOAD);
  if (machine_library == nullptr) return InstallResult::Unsupported;
  decltype(&JNI_GetCreatedJavaVMs) list_machines = nullptr;
  SymbolResolver(machine_library).resolve_symbol(list_machines, "JNI_GetCreatedJavaVMs");
  jsize machine_count = 0;
  if (list_machines == nullptr) return InstallResult::Unsupported;
  if (list_machines(&jvm.machine, 1, &machine_count) != JNI_OK || machine_count == 0)
    return InstallResult::NotReady;
  JNIEnv* const jni = find_thread_interface();
  if (jni == nullptr || jni->ExceptionCheck() != 0) return InstallResult::NotReady;

  SymbolResolver resolver(dlopen("libjava.so", RTLD_LAZY | RTLD_NOLOAD));
  resolver.resolve_symbol(jvm.for_name, "Java_java_lang_Class_forName0");
  resolver.resolve_symbol(jvm.find_loaded_class, "Java_java_lang_ClassLoader_findLoadedClass0");
  resolver.resolve_symbol(jvm.define_from_array, "Java_java_lang_ClassLoader_defineClass1");
  resolver.resolve_symbol(jvm.define_from_buffer, "Java_java_lang_ClassLoader_defineClass2");
  resolver.resolve_symbol(jvm.fill_in_stack_trace, "Java_java_lang_Throwable_fillInStackTrace");
  if (!resolver.is_complete() ||
      jvm.machine->GetEnv(reinterpret_cast<void**>(&jvm.tools), JVMTI_VERSION_1_2) != JNI_OK ||
      jni->PushLocalFrame(kLocalReferenceCount) != 0)
    return InstallResult::Unsupported;
  jvm.install_time = std::time(nullptr);
  const bool is_bound = bind_hooks(*jni);
  jni->PopLocalFrame(nullptr);
  return is_bound ? InstallResult::Installed : InstallResult::Unsupported;
}

bool is_fetching_class() {
  JNIEnv* const jni = thread_state.requested_name.empty() ? nullptr : find_thread_interface();
  return jni != nullptr &&
         std::ranges::any_of(JvmAccess(*jvm.tools, *jni).read_stack(), [](const JavaFrame& frame) {
           return frame.is_class_loader && is_loading_frame(frame);
         });
}

bool start_class_stub(int socket, sockaddr_storage& address, socklen_t& address_length) {
  if (!is_fetching_class()) return false;
  const HookScope scope;
  JNIEnv& jni = *find_thread_interface();
  jni.PushLocalFrame(kLocalReferenceCount);
  const CanaryClass canary =
      describe_requested_class(JvmAccess(*jvm.tools, jni), thread_state.requested_name);
  jni.PopLocalFrame(nullptr);
  return serve_class(socket, canary, address, address_length);
}

}  // namespace tocsin::hooks
