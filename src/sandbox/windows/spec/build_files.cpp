#include "sandbox/windows/spec/build_files.h"

#include <set>

namespace tocsin {
namespace {

constexpr std::size_t kMaxDirectoryLength = MAX_PATH - 12;  // It leaves room for an 8.3 name.

// C:\a\b becomes ROOT\C\a\b.
Path get_mirror_path(const Path& root, const Path& path) {
  std::string volume = path.root_name().string();
  std::erase_if(volume, [](unsigned char character) { return std::isalnum(character) == 0; });
  return root / volume / path.lexically_normal().relative_path();
}

Result<> write_mirror(const Path& root,
                      const std::map<Path, std::shared_ptr<const Bytes>>& contents) {
  for (const auto& [path, content] : contents) {
    const Path copy_path = get_mirror_path(root, path);
    std::error_code ignored_error;
    create_directories(copy_path.parent_path(), ignored_error);
    const Result<> status = write_file(copy_path, *content);
    // The prefix \\?\ would let this process write a copy that the replica cannot open.
    if (!status && (copy_path.native().size() >= MAX_PATH ||
                    copy_path.parent_path().native().size() >= kMaxDirectoryLength)) {
      return make_error("the replica's copy {} exceeds MAX_PATH={}; set a shorter data_directory",
                        copy_path.string(), MAX_PATH);
    }
    TOCSIN_RETURN_IF_ERROR(status);
  }
  return {};
}

// The path may follow "OPTION=".
void redirect_argument(std::string& argument, const StagingSlot& slot) {
  const std::size_t index = argument.find('=') + 1;
  const Path path = argument.substr(index);
  for (const Path& root : {slot.get_work_directory(), slot.get_image_directory()}) {
    if (std::error_code error;
        !path.has_root_directory() || !exists(get_mirror_path(root, absolute(path)), error))
      continue;
    argument.replace(index, std::string::npos, get_mirror_path(root, absolute(path)).string());
    return;
  }
}

}  // namespace

Path find_library_copy(const StagingSlot& slot, const Path& path) {
  if (!path.is_absolute()) return {};
  Path copy_path = get_mirror_path(slot.get_image_directory(), path);
  std::error_code error;
  // The loader supplies the extension.
  const bool has_copy =
      exists(copy_path.has_extension() ? copy_path : Path(copy_path) += ".dll", error);
  return has_copy ? copy_path : Path();
}

Path get_original_path(const StagingSlot& slot, const Path& path) {
  const std::wstring text = path.lexically_normal().native();
  for (const Path& root : {slot.get_image_directory(), slot.get_work_directory()}) {
    const std::wstring prefix = (absolute(root) / "").lexically_normal().native();
    if (_wcsnicmp(text.c_str(), prefix.c_str(), prefix.size()) != 0) continue;
    std::wstring rest = text.substr(prefix.size());
    return rest.size() >= 2 && rest[1] == L'\\' ? Path(rest.insert(1, L":")) : Path();
  }
  return text;
}

BuildFiles::BuildFiles(const ReplicaSpec& spec)
    : spec_(&spec), seed_data_(spec.seed_files.begin(), spec.seed_files.end()) {
  for (const auto& [path, file] : spec.code_files) code_.emplace(path, file.content);
  for (const auto& [path, file] : spec.configuration_files)
    configuration_.emplace(path, file.content);
  for (const std::string& path : spec.settings.requested_libraries) {
    if (const auto entry = code_.find(path); entry != code_.end()) requested_code_.insert(*entry);
  }
  for (const auto& [path, content] : spec.substituted_files)
    configuration_[path] = std::make_shared<const Bytes>(content);
}

Result<> BuildFiles::write_image(const StagingSlot& slot) const {
  TOCSIN_RETURN_IF_ERROR(write_mirror(slot.get_image_directory(), code_));
  return write_mirror(slot.get_image_directory(), configuration_);
}

Result<LaunchOptions> BuildFiles::prepare_launch(const StagingSlot& slot,
                                                 std::uint16_t port) const {
  const Path work_directory = slot.get_work_directory();
  TOCSIN_RETURN_IF_ERROR(write_mirror(work_directory, configuration_));
  TOCSIN_RETURN_IF_ERROR(write_mirror(work_directory, seed_data_));
  TOCSIN_RETURN_IF_ERROR(write_mirror(work_directory, requested_code_));
  std::error_code ignored_error;
  for (const std::string& directory : spec_->settings.scratch_directories)
    create_directories(get_mirror_path(work_directory, directory), ignored_error);

  LaunchOptions options =
      slot.make_launch_options(substitute_port(spec_->arguments, port), spec_->environment);
  options.working_directory = get_mirror_path(work_directory, spec_->working_directory).string();
  std::filesystem::create_directories(options.working_directory, ignored_error);
  options.arguments.front() =
      get_mirror_path(slot.get_image_directory(), options.arguments.front()).string();
  for (std::string& argument : std::span(options.arguments).subspan(1))
    redirect_argument(argument, slot);
  std::set<Path> library_directories;
  for (const auto& [path, content] : code_)
    library_directories.insert(get_mirror_path(slot.get_image_directory(), path.parent_path()));
  std::string search_path = "PATH=";
  for (const Path& directory : library_directories) search_path += directory.string() + ';';
  set_variable(options.environment, search_path);
  return options;
}

}  // namespace tocsin
