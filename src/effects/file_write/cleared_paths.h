#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

namespace tocsin {

// The paths that a service writes by design. One file does not clear its directory, which may also
// hold the service's configuration. Several clear the names that have their common start and end.
// It holds at most kMaxTotalBytes. A full set starts again empty, which costs new reviews.
class ClearedPaths {
 public:
  static constexpr std::size_t kMinFileCount = 4;
  // Of directories with one parent, for a service that creates one for each request.
  static constexpr std::size_t kMinDirectoryCount = 16;
  static constexpr std::size_t kMaxTotalBytes = std::size_t{1} << 20;

  void add_path(std::string_view path);
  [[nodiscard]] bool has_path(std::string_view path) const;

 private:
  struct Group {
    std::set<std::string, std::less<>> members;
    std::string prefix;  // Both are of the paths' parts below the group's directory.
    std::string suffix;

    void add_member(std::string_view member, std::string_view relative_path);
    [[nodiscard]] bool matches_path(std::string_view relative_path, std::size_t min_count) const;
  };

  std::map<std::string, Group, std::less<>> files_by_parent_;
  std::map<std::string, Group, std::less<>> directories_by_parent_;
  std::size_t total_bytes_ = 0;
};

}  // namespace tocsin
