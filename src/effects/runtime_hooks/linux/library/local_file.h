#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <string>

namespace tocsin::hooks {

// Returns up to 8 MiB, or nothing if the file cannot be read. `path` may be a file URL.
[[nodiscard]] inline std::string read_local_file(std::string_view path) {
  constexpr std::size_t kMaxBytes = std::size_t{8} << 20;
  if (path.starts_with("file:")) path.remove_prefix(path.find(':') + 1);
  const int file = open(std::string(path).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  std::string content;
  std::array<char, 4096> buffer{};
  for (ssize_t length = 0;
       content.size() < kMaxBytes && (length = read(file, buffer.data(), buffer.size())) > 0;)
    content.append(buffer.data(), length);
  close(file);
  return content;
}

}  // namespace tocsin::hooks
