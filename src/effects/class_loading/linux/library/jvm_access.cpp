#include "effects/class_loading/linux/library/jvm_access.h"

#include <array>
#include <map>
#include <mutex>

namespace tocsin::hooks {
namespace {

constexpr jint kMaxFrameCount = 1024;
constexpr std::size_t kMaxCachedCount = 4096;
constexpr const char* kLoaderClass = "java/lang/ClassLoader";

// No Java code runs while its mutex is locked.
template <typename Key, typename Value>
class Cache {
 public:
  template <typename Function>
  Value get_value(const Key& key, const Function& compute_value) {
    std::unique_lock lock(mutex_);
    if (const auto entry = values_.find(key); entry != values_.end()) return entry->second;
    lock.unlock();
    Value value = compute_value();
    lock.lock();
    if (values_.size() == kMaxCachedCount) values_.clear();
    return values_.emplace(key, std::move(value)).first->second;
  }

 private:
  std::mutex mutex_;
  std::map<Key, Value> values_;
};

}  // namespace

template <typename... Arguments>
jobject JvmAccess::call_method(jobject object, const char* owner, const char* name,
                               const char* descriptor, Arguments... arguments) const {
  jclass type = jni_.FindClass(owner);
  jmethodID method = type != nullptr && object != nullptr && jni_.IsInstanceOf(object, type) != 0
                         ? jni_.GetMethodID(type, name, descriptor)
                         : nullptr;
  jobject result = nullptr;
  if (method != nullptr && std::string_view(descriptor).ends_with('V')) {
    jni_.CallVoidMethod(object, method, arguments...);
  } else if (method != nullptr) {
    result = jni_.CallObjectMethod(object, method, arguments...);
  }
  jni_.ExceptionClear();
  jni_.DeleteLocalRef(type);
  return result;
}

std::vector<JavaFrame> JvmAccess::read_stack() const {
  static auto& frames_by_method = *new Cache<jmethodID, JavaFrame>;  // Threads outlive exit().
  std::vector<jvmtiFrameInfo> entries(kMaxFrameCount);
  jint count = 0;
  tools_.GetStackTrace(nullptr, 0, kMaxFrameCount, entries.data(), &count);
  entries.resize(count);
  std::vector<JavaFrame> frames;
  for (const jvmtiFrameInfo& entry : entries) {
    frames.push_back(frames_by_method.get_value(entry.method, [&] {
      jclass owner = nullptr;
      char* name = nullptr;
      tools_.GetMethodDeclaringClass(entry.method, &owner);
      tools_.GetMethodName(entry.method, &name, nullptr, nullptr);
      jclass loader_class = jni_.FindClass(kLoaderClass);
      JavaFrame frame{entry.method, 0, get_class_name(owner), take_text(name),
                      owner != nullptr && jni_.IsAssignableFrom(owner, loader_class) != 0};
      jni_.DeleteLocalRef(loader_class);
      jni_.DeleteLocalRef(owner);
      return frame;
    }));
    frames.back().code_offset = entry.location;
  }
  return frames;
}

std::string JvmAccess::read_string(jstring text) const {
  if (text == nullptr) return "";
  std::string result(jni_.GetStringUTFLength(text), '\0');
  jni_.GetStringUTFRegion(text, 0, jni_.GetStringLength(text), result.data());
  return result;
}

std::string JvmAccess::read_bytes(jbyteArray array, jint offset, jint length) const {
  if (array == nullptr || offset < 0 || length < 0 || length > jni_.GetArrayLength(array) - offset)
    return "";
  std::string result(length, '\0');
  jni_.GetByteArrayRegion(array, offset, length, reinterpret_cast<jbyte*>(result.data()));
  return result;
}

std::string JvmAccess::get_class_name(jclass type) const {
  char* text = nullptr;
  tools_.GetClassSignature(type, &text, nullptr);
  const std::string signature = take_text(text);
  return signature.size() < 2 ? "" : signature.substr(1, signature.size() - 2);
}

jobject JvmAccess::get_loader(const JavaFrame& frame) const {
  jclass owner = nullptr;
  jobject loader = nullptr;
  tools_.GetMethodDeclaringClass(frame.method, &owner);
  tools_.GetClassLoader(owner, &loader);
  jni_.DeleteLocalRef(owner);
  return loader;
}

const ClassMethod* JvmAccess::find_method(const JavaFrame& frame, const ClassFile& file) const {
  char* text = nullptr;
  tools_.GetMethodName(frame.method, nullptr, &text, nullptr);
  const std::string descriptor = take_text(text);
  for (const ClassMethod& method : file.methods) {
    if (method.name == frame.method_name && method.descriptor == descriptor) return &method;
  }
  return nullptr;
}

bool JvmAccess::is_builtin_loader(jobject loader) const {
  return loader == nullptr || get_class_name(jni_.GetObjectClass(loader)).starts_with("jdk/");
}

ClassFinder JvmAccess::make_finder(jobject loader) const {
  using Key = std::pair<jint, std::string>;
  static auto& classes = *new Cache<Key, std::shared_ptr<const LocatedClass>>;
  loader = find_local_loader(loader);
  jint loader_hash = 0;
  tools_.GetObjectHashCode(loader, &loader_hash);
  return [*this, loader, loader_hash](const std::string& name) {
    constexpr std::size_t kMaxNameBytes = 1024;
    if (name.size() > kMaxNameBytes) return std::shared_ptr<const LocatedClass>();
    return classes.get_value({loader_hash, name}, [&] { return read_class(loader, name); });
  };
}

std::string JvmAccess::format_object(jobject object) const {
  return read_string(static_cast<jstring>(
      call_method(object, "java/lang/Object", "toString", "()Ljava/lang/String;")));
}

std::string JvmAccess::take_text(char* text) const {
  std::string result = text == nullptr ? "" : text;
  tools_.Deallocate(reinterpret_cast<unsigned char*>(text));
  return result;
}

jobject JvmAccess::find_local_loader(jobject loader) const {
  if (loader == nullptr) {
    jclass type = jni_.FindClass(kLoaderClass);
    jobject system_loader = jni_.CallStaticObjectMethod(
        type, jni_.GetStaticMethodID(type, "getSystemClassLoader", "()Ljava/lang/ClassLoader;"));
    jni_.ExceptionClear();
    return system_loader;
  }
  auto* const urls = static_cast<jobjectArray>(
      call_method(loader, "java/net/URLClassLoader", "getURLs", "()[Ljava/net/URL;"));
  for (jint index = 0; urls != nullptr && index < jni_.GetArrayLength(urls); ++index) {
    jni_.PushLocalFrame(4);
    const std::string url = format_object(jni_.GetObjectArrayElement(urls, index));
    jni_.PopLocalFrame(nullptr);
    if (url.find("://") != std::string::npos && url.find(":///") == std::string::npos) {
      return find_local_loader(
          call_method(loader, kLoaderClass, "getParent", "()Ljava/lang/ClassLoader;"));
    }
  }
  return loader;
}

std::shared_ptr<const LocatedClass> JvmAccess::read_class(jobject loader,
                                                          const std::string& name) const {
  const std::string path = name + ".class";
  jni_.PushLocalFrame(16);
  jobject url = call_method(loader, kLoaderClass, "getResource",
                            "(Ljava/lang/String;)Ljava/net/URL;", jni_.NewStringUTF(path.c_str()));
  jobject stream = call_method(url, "java/net/URL", "openStream", "()Ljava/io/InputStream;");
  auto* const array =
      static_cast<jbyteArray>(call_method(stream, "java/io/InputStream", "readAllBytes", "()[B"));
  call_method(stream, "java/io/InputStream", "close", "()V");
  std::optional<ClassFile> file =
      parse_class_file(read_bytes(array, 0, array == nullptr ? 0 : jni_.GetArrayLength(array)));
  const std::string location = format_object(url);
  jni_.PopLocalFrame(nullptr);
  if (!file) return nullptr;
  return std::make_shared<const LocatedClass>(
      LocatedClass{std::move(*file),
                   location.substr(0, location.size() - std::min(location.size(), path.size()))});
}

}  // namespace tocsin::hooks
