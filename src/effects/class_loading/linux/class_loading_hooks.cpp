#include "effects/class_loading/linux/class_loading_hooks.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/text.h"
#include "effects/class_loading/canary_class.h"
#include "effects/class_loading/class_loading.h"
#include "effects/class_loading/linux/jvm_files.h"
#include "effects/input_text.h"
#include "effects/runtime_hooks/hook_message.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxConfigurationBytes = std::size_t{1} << 20;

std::set<std::string> list_configured_words(const ReplicaSpec& build) {
  std::set<std::string> words;
  const auto add_words = [&](ByteView text) {
    for (std::string& word : split_words(text, " \t\r\n\"'=:/@,;<>[]{}()\\"))
      words.insert(std::move(word));
  };
  std::ranges::for_each(build.arguments, add_words);
  std::ranges::for_each(build.environment, add_words);
  for (const auto& [path, file] : build.files) {
    if (file.role == FileRole::Configuration && file.content.size() <= kMaxConfigurationBytes &&
        file.content.find('\0') == Bytes::npos)
      add_words(file.content);
  }
  return words;
}

bool is_installed_file(const Effect& effect, const EffectProfile& profile, int task_id) {
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
  ByteView url = effect.subject;
  if (url.starts_with("jar:")) url = url.substr(4, url.find("!/") - 4);
  if (!url.starts_with("file:")) return false;
  url.remove_prefix(url.find(':') + 1);
  Bytes path(url);
  for (const InputText& text : InputText::list_decodings(url)) {
    if (text.get_encoding() == TextEncoding::Percent) path = text.get_text();
  }
  if (path.ends_with('/')) path += hooks::to_internal_name(effect.detail) + ".class";
  struct stat status {};
  const char* const base = path.starts_with('/') ? "root" : "cwd/";
  if (stat(fmt::format("/proc/{}/{}{}", task_id, base, path).c_str(), &status) != 0) return false;
  const bool is_root_service = read_status_number(task_id, "Uid") == 0;
  return (status.st_uid == 0 && !is_root_service && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) ||
         status.st_ctim.tv_sec * kNanosecondsPerSecond + status.st_ctim.tv_nsec <
             profile.first_start_unix_ns;
}

}  // namespace

const EffectHooks& get_class_loading_hooks() {
  static const RuntimeHooks instance(
      {ViolationType::ClassLoading, {"java", "libjvm"}, make_origin_allowance, add_jvm_files});
  return instance;
}

EffectAllowance make_origin_allowance(const ReplicaSpec& build) {
  return [words = list_configured_words(build)](const Effect& effect, const EffectProfile& profile,
                                                int task_id) {
    if (!effect.site.ends_with(hooks::kOriginSuffix)) return false;
    const auto [host, port] = parse_url_authority(effect.subject);
    if (host.empty()) return is_installed_file(effect, profile, task_id);
    return words.contains(std::string(host)) && (port.empty() || words.contains(std::string(port)));
  };
}

}  // namespace tocsin
