#include "effects/class_loading/linux/jvm_files.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/text.h"
#include "effects/directories.h"

namespace tocsin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxVisitedCount = 8192;
constexpr std::size_t kMaxAddedCount = 2048;
constexpr std::size_t kMaxAddedBytes = std::size_t{8} << 20;

std::string find_class_path(const ReplicaSpec& spec) {
  std::string class_path = ".";
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with("CLASSPATH=")) class_path = variable.substr(variable.find('=') + 1);
  }
  for (std::size_t index = 0; index + 1 < spec.arguments.size(); ++index) {
    const std::string& option = spec.arguments[index];
    if (option == "-jar") return "";
    if (option == "-cp" || option == "-classpath" || option == "--class-path")
      return spec.arguments[index + 1];
  }
  return class_path;
}

class FileCollector {
 public:
  explicit FileCollector(ReplicaSpec& spec) : spec_(spec) {}

  // Adds the files at or below `root` whose canonical path `is_selected` accepts.
  void add_files(const Path& root, bool (*is_selected)(std::string_view path)) {
    std::error_code error;
    add_file(root, is_selected);
    for (fs::recursive_directory_iterator
             entry(root, fs::directory_options::skip_permission_denied, error),
         end;
         entry != end && ++visited_count_ <= kMaxVisitedCount; entry.increment(error)) {
      // The default class path of a unit is the root directory.
      if (root == "/") entry.disable_recursion_pending();
      add_file(*entry, is_selected);
    }
  }

 private:
  void add_file(const Path& link, bool (*is_selected)(std::string_view path)) {
    std::error_code error;
    const std::string path = fs::canonical(link, error);
    if (!is_selected(path) || added_count_ == kMaxAddedCount || spec_.files.contains(path) ||
        spec_.files.size() >= kMaxReplicaFileCount ||
        is_below_any_directory(path, spec_.runtime_directories))
      return;
    const unsigned mode = read_file_metadata(Path(path)).mode;
    if (!S_ISREG(mode) || (mode & S_IROTH) == 0) return;
    if (Result<Bytes> content = read_file(path, kMaxAddedBytes - added_bytes_)) {
      ++added_count_;
      added_bytes_ += content->size();
      spec_.data_files.erase(path);
      spec_.files[path] = {.role = FileRole::Support, .content = std::move(*content)};
    }
  }

  ReplicaSpec& spec_;
  std::size_t visited_count_ = 0;
  std::size_t added_count_ = 0;
  std::size_t added_bytes_ = 0;
};

}  // namespace

void add_jvm_files(ReplicaSpec& spec) {
  const auto library = std::ranges::find_if(
      spec.files, [](const auto& entry) { return entry.first.ends_with("/libjvm.so"); });
  if (library == spec.files.end() || spec.has_own_root) return;
  FileCollector collector(spec);
  collector.add_files(Path(library->first).parent_path().parent_path().parent_path() / "conf",
                      [](std::string_view path) { return path.starts_with("/etc/java"); });
  for (const std::string& argument : spec.arguments) {
    if (!argument.ends_with(".java")) continue;
    collector.add_files(Path(spec.working_directory) / argument,
                        [](std::string_view path) { return path.ends_with(".java"); });
  }
  for (const std::string& entry : split_words(find_class_path(spec), ":")) {
    const Path root = (Path(spec.working_directory) / entry).lexically_normal();
    if (entry.ends_with('*') || entry.ends_with(".jar")) {
      collector.add_files(entry.ends_with('*') ? root.parent_path() : root,
                          [](std::string_view path) { return path.ends_with(".jar"); });
    } else {
      collector.add_files(root, [](std::string_view path) { return path.ends_with(".class"); });
    }
  }
}

}  // namespace tocsin
