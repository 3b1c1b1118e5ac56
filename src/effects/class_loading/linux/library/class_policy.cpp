#include "effects/class_loading/linux/library/class_policy.h"

#include "effects/runtime_hooks/linux/library/symbols.h"

namespace tocsin::hooks {
namespace {

constexpr std::size_t kMaxMethodCount = 2000;
constexpr int kMaxInheritanceDepth = 16;

std::string_view get_package(std::string_view name) { return name.substr(0, name.rfind('/') + 1); }
std::string_view get_simple_name(std::string_view name) { return name.substr(name.rfind('/') + 1); }

bool is_computation(const Reference& call) {
  if (call.owner == "java/lang/System") {
    return contains_word(
        " arraycopy currentTimeMillis getLogger identityHashCode lineSeparator nanoTime ",
        call.name);
  }
  if (call.owner == "java/lang/Class") {
    return contains_word(" cast desiredAssertionStatus getName getSimpleName isInstance ",
                         call.name);
  }
  return call.owner.starts_with('[') || is_data_class(call.owner) ||
         has_any_prefix(
             call.owner,
             {"java/io/ByteArray", "java/io/Data", "java/io/Object", "java/io/String",
              "java/lang/System$Logger", "java/lang/invoke/LambdaMetafactory",
              "java/lang/invoke/StringConcatFactory", "java/lang/runtime/", "java/nio/ByteBuffer",
              "java/nio/charset/", "java/security/MessageDigest", "java/util/function/",
              "java/util/logging/Logger", "java/util/stream/", "java/util/zip/CRC32",
              "org/apache/commons/logging/", "org/apache/logging/", "org/slf4j/"});
}

bool is_mutation(const Reference& call) {
  return call.kind == ReferenceKind::Call && call.owner.starts_with("java/util/") &&
         has_any_prefix(call.name, {"add", "clear", "compareAnd", "compute", "countDown",
                                    "decrement", "getAnd", "increment", "merge", "offer", "push",
                                    "put", "remove", "set", "update"});
}

bool is_entry_point(const ClassFile& file, const ClassMethod& method, ClassUse use) {
  if (use == ClassUse::Any ||
      contains_word(" <clinit> compareTo equals finalize hashCode toString ", method.name))
    return true;
  if (use == ClassUse::Construction)
    return method.name == "<init>" || method.name.starts_with("set");
  if (method.name != "<init>") {
    return contains_word(" readExternal readObject readObjectNoData readResolve validateObject ",
                         method.name);
  }
  return std::ranges::any_of(file.supertypes, [](const std::string& name) {
    return name == "java/io/Externalizable" || name == "java/lang/Record";
  });
}

class EffectSearch {
 public:
  explicit EffectSearch(const ClassFinder& find_class) : find_class_(find_class) {}

  bool has_effect(const ClassFile& file, ClassUse use) {
    add_entry_points(file, use, 0);
    while (!pending_.empty()) {
      const auto [owner, method] = pending_.back();
      pending_.pop_back();
      if (visited_.size() > kMaxMethodCount || has_own_effect(*owner, *method)) return true;
    }
    return false;
  }

 private:
  const ClassFile* find_file(const std::string& name) {
    const auto located = is_platform_class(name) ? nullptr : find_class_(name);
    return located ? &(*files_.insert(located).first)->file : nullptr;
  }

  void add_method(const ClassFile& file, const ClassMethod& method) {
    if (visited_.insert(&method).second) pending_.emplace_back(&file, &method);
  }

  void add_entry_points(const ClassFile& file, ClassUse use, int depth) {
    for (const ClassMethod& method : file.methods) {
      if (is_entry_point(file, method, use)) add_method(file, method);
    }
    if (file.supertypes.empty() || depth == kMaxInheritanceDepth) return;
    if (const ClassFile* const parent = find_file(file.supertypes.front()))
      add_entry_points(*parent, use, depth + 1);
  }

  // Returns false if the call has an effect or cannot be followed.
  bool follow_call(const ClassFile& caller, Reference call) {
    for (int depth = 0; depth < kMaxInheritanceDepth && !is_computation(call); ++depth) {
      const ClassFile* const file = call.owner == caller.name ? &caller : find_file(call.owner);
      if (file == nullptr || file->supertypes.empty()) return false;
      for (const ClassMethod& method : file->methods) {
        if (method.name != call.name || method.descriptor != call.descriptor) continue;
        add_method(*file, method);
        return true;
      }
      call.owner = file->supertypes.front();
    }
    return is_computation(call);
  }

  bool has_own_effect(const ClassFile& file, const ClassMethod& method) {
    bool reads_shared_state = false;
    for (const Reference& reference : method.references) {
      const bool is_shared = method.name != "<clinit>" || reference.owner != file.name;
      if (reference.kind == ReferenceKind::WriteStatic && is_shared) return true;
      reads_shared_state |= reference.kind == ReferenceKind::ReadStatic && is_shared &&
                            !is_platform_class(reference.owner) &&
                            reference.descriptor.starts_with("Ljava/util/");
      if (reads_shared_state && is_mutation(reference)) return true;
      if (reference.kind == ReferenceKind::Call && !follow_call(file, reference)) return true;
      if (reference.kind != ReferenceKind::DynamicCall) continue;
      // A method's lambdas are named after it. A handle of a field has no parenthesis.
      const std::string lambda_prefix = "lambda$" + (method.name == "<clinit>" ? "static"
                                                     : method.name == "<init>" ? "new"
                                                                               : method.name);
      for (const Reference& handle : file.method_handles) {
        const bool is_other_lambda = handle.name.starts_with("lambda$") &&
                                     !method.name.starts_with("lambda$") &&
                                     !handle.name.starts_with(lambda_prefix);
        if (!is_other_lambda && handle.descriptor.starts_with('(') && !follow_call(file, handle))
          return true;
      }
    }
    return method.is_native;
  }

  const ClassFinder& find_class_;
  std::set<std::shared_ptr<const LocatedClass>> files_;
  std::set<const ClassMethod*> visited_;
  std::vector<std::pair<const ClassFile*, const ClassMethod*>> pending_;
};

}  // namespace

bool is_platform_class(std::string_view name) {
  return has_any_prefix(name, {"com/sun/", "java/", "javax/", "jdk/", "sun/"});
}

bool is_data_class(std::string_view name) {
  const std::string_view package = get_package(name);
  const std::string_view simple_name = get_simple_name(name.substr(0, name.find('$')));
  if (name.starts_with("java/") && (name.ends_with("Exception") || name.ends_with("Error")))
    return true;
  if (package == "java/lang/") {
    return contains_word(
        " Boolean Byte CharSequence Character Comparable Double Enum Float Integer Iterable Long"
        " Math Number Object Record Short StackTraceElement StrictMath String StringBuffer"
        " StringBuilder Throwable ",
        simple_name);
  }
  if (package == "java/util/")
    return !contains_word(" Formatter ResourceBundle Scanner ServiceLoader Timer ", simple_name);
  if (package == "java/util/concurrent/") {
    return has_any_prefix(simple_name, {"Concurrent", "CopyOnWrite", "CountDown", "TimeUnit"}) ||
           simple_name.ends_with("Queue") || simple_name.ends_with("Deque");
  }
  return has_any_prefix(name, {"java/math/", "java/net/Inet", "java/text/", "java/time/",
                               "java/util/concurrent/atomic/", "java/util/concurrent/locks/",
                               "java/util/regex/", "sun/util/calendar/"}) ||
         contains_word(" java/net/URI java/sql/Date java/sql/Time java/sql/Timestamp ", name);
}

bool is_inert_class(const ClassFile& file, ClassUse use, const ClassFinder& find_class) {
  return !EffectSearch(find_class).has_effect(file, use);
}

void SitePolicy::add_caller(const LocatedClass& caller, const ClassFinder& find_class) {
  if (!caller_names_.insert(caller.file.name).second) return;
  code_sources_.insert(caller.code_source);
  for (const ClassMethod& method : caller.file.methods) {
    for (const Reference& reference : method.references) {
      // A class names itself for its logger and its assertions.
      if (reference.kind == ReferenceKind::TypeTest && reference.owner != caller.file.name)
        add_expected_type(reference.owner, find_class);
    }
  }
}

bool SitePolicy::admits_class(const std::string& name, ClassUse use,
                              const ClassFinder& find_class) {
  if (is_data_class(name) || admitted_names_.contains(name)) return true;
  const auto located = find_class(name);
  if (!located) return true;
  if (has_expected_supertype(located->file, find_class, 0)) {
    add_expected_type(name, find_class);
    return true;
  }
  // The methods of one library class can call those of the next, as a stream has arranged them.
  if (!code_sources_.contains(located->code_source)) use = ClassUse::Any;
  if (!is_inert_class(located->file, use, find_class)) return false;
  admitted_names_.insert(name);
  return true;
}

void SitePolicy::add_expected_type(const std::string& name, const ClassFinder& find_class) {
  admitted_names_.insert(name);
  if (is_platform_class(name) || !expected_types_.insert(name).second) return;
  auto located = find_class(name);
  for (int depth = 0; located && depth < kMaxInheritanceDepth; ++depth) {
    for (const std::string& type : located->file.field_types) add_expected_type(type, find_class);
    if (located->file.supertypes.empty()) return;
    const std::string parent = located->file.supertypes.front();
    admitted_names_.insert(parent);
    located = is_platform_class(parent) ? nullptr : find_class(parent);
  }
}

bool SitePolicy::has_expected_supertype(const ClassFile& file, const ClassFinder& find_class,
                                        int depth) const {
  return std::ranges::any_of(file.supertypes, [&](const std::string& name) {
    if (is_platform_class(name) || depth == kMaxInheritanceDepth) return false;
    if (expected_types_.contains(name)) return true;
    const auto parent = find_class(name);
    return parent && has_expected_supertype(parent->file, find_class, depth + 1);
  });
}

}  // namespace tocsin::hooks
