#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "execution_filter/execution_filter.h"
#include "execution_filter/linux/code/module_image.h"

// A process need not run the files of the current build: it can have loaded a library that the
// build does not have yet, and it keeps the old files after an update.
namespace tocsin {

struct ModuleVersion {
  std::string module;
  std::shared_ptr<const FileDescriptor> file;
  FileMetadata metadata = read_file_metadata(file->get());
};

// The files that one process may have mapped instead of the build's. A copy describes a forked
// child. A file is closed when no process has it mapped any more.
class ModuleVersions {
 public:
  void add_version(const ModuleVersion& version);
  // Forgets the files that the process does not map. Returns the images of the code that it runs,
  // which are `build` if it maps none of them. Of two mapped files with one name, the build's
  // keeps it, unless only the other has the code of a check. Otherwise the other gets an alias.
  [[nodiscard]] std::shared_ptr<BuildImages> select_images(
      int task_id, const std::shared_ptr<BuildImages>& build, const ExecutionFilterSet& filters);
  [[nodiscard]] bool is_empty() const { return versions_.empty(); }

 private:
  std::vector<ModuleVersion> versions_;
};

// Returns the files of `previous` that `current` has replaced or lacks.
[[nodiscard]] std::vector<ModuleVersion> list_replaced_modules(const BuildImages& previous,
                                                               const BuildImages& current);

// True if `build` has that file under that name.
[[nodiscard]] bool has_module_version(const BuildImages& build, const ModuleVersion& version);

}  // namespace tocsin
