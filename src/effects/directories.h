#pragma once

#include <algorithm>
#include <string_view>

// Lexical operations on normalised POSIX paths. They are the same on every operating system.
namespace tocsin {

// True also for the directory itself.
[[nodiscard]] constexpr bool is_below_directory(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || directory == "/" || path[directory.size()] == '/');
}

template <typename Directories>
[[nodiscard]] bool is_below_any_directory(std::string_view path, const Directories& directories) {
  return std::ranges::any_of(
      directories, [&](const auto& directory) { return is_below_directory(path, directory); });
}

[[nodiscard]] constexpr std::string_view get_parent_directory(std::string_view path) {
  const std::size_t index = path.rfind('/');
  return index == std::string_view::npos ? "" : path.substr(0, std::max<std::size_t>(index, 1));
}

[[nodiscard]] constexpr std::string_view get_file_name(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

}  // namespace tocsin
