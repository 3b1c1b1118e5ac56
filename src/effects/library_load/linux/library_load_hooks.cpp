#include "effects/library_load/linux/library_load_hooks.h"

#include <sys/stat.h>

#include <csignal>

#include "effects/directories.h"
#include "effects/file_write/file_write.h"
#include "effects/library_load/library_load.h"
#include "effects/linux/call_probe.h"
#include "effects/linux/path_resolution.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxClearedCount = 4096;

struct MappedFile {
  std::string path;
  std::string link;          // In /proc.
  bool is_shadowed = false;  // A replay has written it, although it is read-only in a replica.
  struct stat status {};

  [[nodiscard]] std::optional<Effect> read_effect() const {
    const Result<Bytes> prefix = open_regular_file(link).and_then([](const FileDescriptor& file) {
      return read_open_file(file.get(), 0, kLibraryPrefixBytes);
    });
    if (!prefix || !prefix->starts_with(kLibraryMagic)) return std::nullopt;
    return Effect{ViolationType::LibraryLoad, path, encode_library_detail(status.st_size, *prefix)};
  }
};

std::optional<MappedFile> find_mapped_file(int task_id, const Registers& registers) {
  const std::optional<int> descriptor = find_mapped_code(registers);
  if (!descriptor) return std::nullopt;
  const std::string name = fmt::format("fd/{}", *descriptor);
  const std::string path = read_task_link(task_id, name);
  MappedFile file{remove_shadow_directory(path), fmt::format("/proc/{}/{}", task_id, name),
                  is_below_directory(path, kShadowDirectory)};
  if (stat(file.link.c_str(), &file.status) != 0 || is_hook_library(file.path)) return std::nullopt;
  return file;
}

class LoadProbe final : public CallProbe {
 public:
  LoadProbe(const ReplicaSpec& spec, const Canary* canary) : spec_(spec), canary_(canary) {}

 private:
  std::optional<Effect> read_effect(int task_id, const Registers& registers) override {
    const std::optional<MappedFile> file = find_mapped_file(task_id, registers);
    if (!file) return std::nullopt;
    if (!file->is_shadowed && (spec_.files.contains(file->path) ||
                               is_below_any_directory(file->path, spec_.runtime_directories)))
      return std::nullopt;
    return file->read_effect();
  }

  [[nodiscard]] bool has_reached_canary(const TaskEvent& event,
                                        const Effect& /*last_effect*/) const override {
    if (canary_ == nullptr || event.kind != TaskEventKind::Signal || event.value != SIGTRAP)
      return false;
    const std::optional<Registers> registers = read_registers(event.task_id);
    return registers &&
           read_task_memory(event.task_id, registers->rip, canary_->token.size()) == canary_->token;
  }

  const ReplicaSpec& spec_;
  const Canary* canary_;
};

class LoadCheck final : public LiveCheck {
 public:
  void set_filters(const EffectFilters& filters, const ReplicaSpec& build) override {
    starts_as_root_ = build.user_id == 0;
    if (std::exchange(filters_, filters) != filters) cleared_details_.clear();
  }

  CallJudgement judge_call(int task_id, const Registers& registers) override {
    const std::optional<MappedFile> file =
        filters_.empty() ? std::nullopt : find_mapped_file(task_id, registers);
    if (!file || is_installed(file->status)) return {};
    std::optional<Effect> effect = file->read_effect();
    if (!effect || cleared_details_.contains(effect->subject + effect->detail)) return {};
    const auto filter = std::ranges::find_if(filters_, [&](const auto& entry) {
      return std::ranges::any_of(entry.second.values, [&](const Bytes& directory) {
        return is_in_upload_directory(file->path, directory);
      });
    });
    const bool is_uploaded = filter != filters_.end();
    // As for a file system that is mounted with noexec.
    return {ExecAction::Pause, std::move(*effect), is_uploaded ? CallRisk::High : CallRisk::Suspect,
            (is_uploaded ? filter : filters_.begin())->first, EPERM};
  }

  void clear_effect(const Effect& effect) override {
    if (cleared_details_.size() == kMaxClearedCount) cleared_details_.clear();
    cleared_details_.insert(effect.subject + effect.detail);
  }

 private:
  // Whether the file is older than the service's first start, or the service cannot have written
  // it.
  [[nodiscard]] bool is_installed(const struct stat& status) const {
    const std::int64_t change_time_ns =
        status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
    return std::ranges::all_of(filters_,
                               [&](const auto& entry) {
                                 return change_time_ns < entry.second.first_start_unix_ns;
                               }) ||
           (status.st_uid == 0 && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0 && !starts_as_root_);
  }

  EffectFilters filters_;
  bool starts_as_root_ = true;
  std::set<Bytes> cleared_details_;  // Each follows its subject.
};

class LibraryLoadHooks final : public EffectHooks {
 public:
  [[nodiscard]] ViolationType get_type() const override { return ViolationType::LibraryLoad; }

  [[nodiscard]] std::unique_ptr<EffectProbe> make_probe(const ReplicaSpec& spec,
                                                        const Canary* canary) const override {
    return std::make_unique<LoadProbe>(spec, canary);
  }

  [[nodiscard]] std::unique_ptr<LiveCheck> make_check(
      LiveCheck::Handlers /*handlers*/) const override {
    return std::make_unique<LoadCheck>();
  }
};

}  // namespace

const EffectHooks& get_library_load_hooks() {
  static const LibraryLoadHooks instance;
  return instance;
}

}  // namespace tocsin
