#pragma once

#include "platform/files.h"
#include "platform/windows/process/process_launch.h"

namespace tocsin {

// A numbered directory that holds the files of one replica at a time. Windows has no mount
// namespaces, so a replica runs on copies. A slot is exclusive among all processes.
class StagingSlot {
 public:
  // Both directories of the result are empty, and inherit the ACL of staging_directory.
  [[nodiscard]] static Result<StagingSlot> acquire(const Path& staging_directory);

  // The names are short, because the paths of copies must fit in MAX_PATH.
  [[nodiscard]] Path get_image_directory() const { return directory_ / "i"; }
  [[nodiscard]] Path get_work_directory() const { return directory_ / "w"; }
  // The previous replica must have ended.
  [[nodiscard]] Result<> clear_work_directory() const;

  // For a process without a console, whose current and temporary directory is the work directory.
  [[nodiscard]] LaunchOptions make_launch_options(std::vector<std::string> arguments,
                                                  std::vector<std::string> environment) const;

 private:
  StagingSlot(Path directory, FileDescriptor lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  Path directory_;
  FileDescriptor lock_;
};

}  // namespace tocsin
