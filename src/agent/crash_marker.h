#pragma once

#include <filesystem>
#include <utility>

#include "agent/background_writer.h"
#include "platform/files.h"

namespace tocsin {

// An empty file that exists while a crash of an attached service awaits the end of its analysis.
// The capture outlasts the agent, so the next agent takes the analysis over.
class CrashMarker {
 public:
  explicit CrashMarker(Path path) : path_(std::move(path)) {
    std::error_code error;
    is_set_ = std::filesystem::exists(path_, error);
  }

  [[nodiscard]] bool is_set() const { return is_set_; }

  // A failure is not repeated. It matters only if the agent restarts before the next change.
  void set_value(bool is_set) {
    if (std::exchange(is_set_, is_set) == is_set) return;
    writer_.submit_write(path_.string(), [path = path_, is_set]() -> Result<> {
      std::error_code error;
      if (is_set) {
        std::filesystem::create_directories(path.parent_path(), error);
        std::ignore = write_file(path, {}, 0600);
      } else {
        std::filesystem::remove(path, error);
      }
      return {};
    });
  }

 private:
  Path path_;
  bool is_set_ = false;
  BackgroundWriter writer_;
};

}  // namespace tocsin
