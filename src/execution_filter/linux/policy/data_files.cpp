#include "execution_filter/linux/policy/data_files.h"

#include <elf.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <set>

#include "platform/files.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxLookupCount = 16384;
constexpr std::size_t kMaxTotalBytes = std::size_t{16} << 20;
// Most programs refer to these, and they name shells and other programs of the system.
constexpr std::array<std::string_view, 7> kSystemPrefixes = {
    "/proc/", "/sys/", "/dev/", "/etc/passwd", "/etc/shells", "/etc/profile", "/var/log/"};

// Returns the words that could be paths, with "*" for each printf conversion.
std::set<std::string> list_path_patterns(std::span<const ByteView> texts) {
  const auto is_path_character = [](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           std::string_view("/._-+@%").find(character) != std::string_view::npos;
  };
  std::set<std::string> patterns;
  for (const ByteView text : texts) {
    for (const auto* end = text.begin(); end != text.end();) {
      const auto* const begin = std::find_if(end, text.end(), is_path_character);
      end = std::find_if_not(begin, text.end(), is_path_character);
      std::string word(begin, end);
      for (std::size_t index = 0; (index = word.find('%', index)) != std::string::npos;)
        word.replace(index, std::min(word.find_first_of("sdiux", index), word.size()) + 1 - index,
                     "*");
      if (word.find_first_not_of("*/.") != std::string::npos) patterns.insert(std::move(word));
    }
  }
  return patterns;
}

class DataFileReader {
 public:
  DataFileReader(int task_id, std::int64_t first_alert_unix_ms)
      : root_(fmt::format("/proc/{}/root", task_id)),
        user_id_(read_status_number(task_id, "Uid")),
        first_alert_unix_ms_(first_alert_unix_ms),
        directories_({read_task_link(task_id, "cwd")}) {}

  void add_configured_path(const std::string& pattern) {
    const Path path = directories_.front() / pattern;
    std::error_code error;
    if (is_directory(Path(root_ + path.native()), error)) directories_.push_back(path);
    read_matches(path);
  }

  void add_constant_path(const Path& pattern) {
    if (pattern.is_absolute()) read_matches(pattern);
    for (const Path& directory : directories_) {
      // PATH is part of the configuration.
      if (!directory.native().ends_with("bin")) read_matches(directory / pattern.relative_path());
    }
  }

  [[nodiscard]] bool may_be_uploaded(const Path& name) const {
    const Path path = root_ + (directories_.front() / name).native();
    struct stat status {};
    return stat(path.c_str(), &status) == 0 &&
           (may_hold_input(path.c_str(), status) ||
            (read_file_metadata(path.parent_path()).mode & S_IWOTH) != 0);
  }

  [[nodiscard]] std::vector<Bytes> take_texts() { return std::move(texts_); }

 private:
  void read_matches(const Path& pattern) {
    const std::string path = pattern.lexically_normal();
    if (++lookup_count_ > kMaxLookupCount || std::ranges::any_of(kSystemPrefixes, [&](auto prefix) {
          return path.starts_with(prefix);
        })) {
      return;
    }
    glob_t matches{};
    glob((root_ + path).c_str(), GLOB_NOSORT, nullptr, &matches);
    for (const char* const match : std::span(matches.gl_pathv, matches.gl_pathc)) {
      if (++lookup_count_ <= kMaxLookupCount && visited_paths_.insert(match).second)
        read_text(match);
    }
    globfree(&matches);
  }

  [[nodiscard]] bool may_hold_input(const char* path, const struct stat& status) const {
    if (first_alert_unix_ms_ == 0) {
      struct statvfs mount {};
      if (statvfs(path, &mount) == 0 && (mount.f_flag & ST_RDONLY) != 0) return false;
    }
    const bool is_writable =
        user_id_ == 0 || user_id_ == status.st_uid || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0;
    const std::int64_t change_unix_ms =
        status.st_ctim.tv_sec * 1000 + status.st_ctim.tv_nsec / 1'000'000;
    return is_writable && change_unix_ms >= first_alert_unix_ms_;
  }

  void read_text(const char* path) {
    struct stat status {};
    if (stat(path, &status) != 0 || !S_ISREG(status.st_mode)) return;
    if (std::cmp_greater(status.st_size, remaining_bytes_) || may_hold_input(path, status)) return;
    Bytes text = read_file(path, remaining_bytes_).value_or("");
    if (text.starts_with("#!") || text.starts_with(ELFMAG)) return;
    // Binary files must not displace text files.
    std::size_t& budget =
        text.find('\0') == Bytes::npos ? remaining_bytes_ : remaining_binary_bytes_;
    if (text.size() > budget) return;
    budget -= text.size();
    texts_.push_back(std::move(text));
  }

  std::string root_;
  uid_t user_id_;
  std::int64_t first_alert_unix_ms_;
  std::vector<Path> directories_;  // The working directory is first.
  std::set<std::string> visited_paths_;
  std::vector<Bytes> texts_;
  std::size_t lookup_count_ = 0;
  std::size_t remaining_bytes_ = kMaxTotalBytes;
  std::size_t remaining_binary_bytes_ = kMaxTotalBytes;
};

}  // namespace

std::vector<Bytes> read_data_files(int task_id, std::span<const ByteView> constants,
                                   std::span<const Bytes> configuration,
                                   std::int64_t first_alert_unix_ms) {
  DataFileReader reader(task_id, first_alert_unix_ms);
  const std::vector<ByteView> configuration_texts(configuration.begin(), configuration.end());
  for (const std::string& pattern : list_path_patterns(configuration_texts))
    reader.add_configured_path(pattern);
  const std::set<std::string> patterns = list_path_patterns(constants);
  for (const bool is_plain_word : {false, true}) {
    for (const std::string& pattern : patterns) {
      if (is_plain_word == (pattern.find_first_of("/.") == std::string::npos))
        reader.add_constant_path(pattern.substr(pattern.starts_with("*/") ? 2 : 0));
    }
  }
  return reader.take_texts();
}

bool may_be_uploaded(int task_id, std::string_view path, std::int64_t first_alert_unix_ms) {
  return DataFileReader(task_id, first_alert_unix_ms).may_be_uploaded(path);
}

}  // namespace tocsin
