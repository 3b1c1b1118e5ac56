#include "effects/file_write/linux/file_write_hooks.h"

#include "effects/directories.h"
#include "effects/file_write/cleared_paths.h"
#include "effects/file_write/file_write.h"
#include "effects/linux/call_probe.h"
#include "effects/linux/path_resolution.h"
#include "effects/linux/service_policy.h"

namespace tocsin {
namespace {

// Every replica has these, whatever its service uses.
constexpr std::array<std::string_view, 6> kStandardDirectories = {
    "/tmp", "/var/tmp", "/run", "/var/log", "/var/run", "/dev/shm"};

Effect make_effect(const ResolvedPath& file, bool is_marked) {
  return {ViolationType::FileWrite, file.path,
          encode_write_detail(
              {file.argument, file.branch_directory, file.absent_directory, is_marked})};
}

class WriteProbe final : public CallProbe {
 public:
  WriteProbe(const ReplicaSpec& spec, const Canary* canary) : spec_(spec), canary_(canary) {}

 private:
  std::optional<Effect> read_effect(int task_id, const Registers& registers) override {
    const std::optional<ResolvedPath> file = resolve_written_path(task_id, registers);
    if (!file) return std::nullopt;
    return make_effect(*file, std::ranges::any_of(spec_.scratch_directories, [&](const auto& path) {
      return is_below_directory(file->path, path) &&
             std::ranges::count(kStandardDirectories, path) == 0;
    }));
  }

  [[nodiscard]] bool has_reached_canary(const TaskEvent& /*event*/,
                                        const Effect& last_effect) const override {
    const ByteView path = last_effect.subject;
    return canary_ != nullptr && std::ranges::count(canary_->parameters, last_effect.site) > 0 &&
           path.substr(0, path.find('/', 1)).find(canary_->token) != ByteView::npos;
  }

  const ReplicaSpec& spec_;
  const Canary* canary_;
};

class WriteCheck final : public LiveCheck {
 public:
  void set_filters(const EffectFilters& filters, const ReplicaSpec& build) override {
    if (std::exchange(filters_, filters) != filters) cleared_paths_ = {};
    data_directories_ = make_effect_policy(build).data_directories;
  }

  CallJudgement judge_call(int task_id, const Registers& registers) override {
    const std::optional<ResolvedPath> file =
        filters_.empty() ? std::nullopt : resolve_written_path(task_id, registers);
    if (!file || is_below_any_directory(file->path, data_directories_) ||
        find_filter(file->path) != filters_.end())
      return {};
    // What the service writes by itself, a client may still not choose through "..".
    const auto left_filter = find_filter(file->branch_directory);
    const bool is_traversal = left_filter != filters_.end();
    if ((is_traversal ? cleared_traversals_ : cleared_paths_).has_path(file->path)) return {};
    const auto& [bug_id, profile] = is_traversal ? *left_filter : *filters_.begin();
    const bool is_familiar = std::ranges::count(profile.earlier_subjects, file->path) > 0;
    return {ExecAction::Pause, make_effect(*file, is_traversal),
            is_familiar ? CallRisk::Familiar : CallRisk::High, bug_id};
  }

  void clear_effect(const Effect& effect) override {
    (decode_write_detail(effect.detail).is_marked ? cleared_traversals_ : cleared_paths_)
        .add_path(effect.subject);
  }

 private:
  [[nodiscard]] EffectFilters::const_iterator find_filter(const std::string& path) const {
    return std::ranges::find_if(filters_, [&](const auto& entry) {
      return std::ranges::any_of(entry.second.values, [&](const Bytes& directory) {
        return !path.empty() && is_in_upload_directory(path, directory);
      });
    });
  }

  EffectFilters filters_;
  std::vector<std::string> data_directories_;
  ClearedPaths cleared_paths_;
  ClearedPaths cleared_traversals_;
};

class FileWriteHooks final : public EffectHooks {
 public:
  [[nodiscard]] ViolationType get_type() const override { return ViolationType::FileWrite; }

  [[nodiscard]] std::unique_ptr<EffectProbe> make_probe(const ReplicaSpec& spec,
                                                        const Canary* canary) const override {
    return std::make_unique<WriteProbe>(spec, canary);
  }

  [[nodiscard]] std::unique_ptr<LiveCheck> make_check(
      LiveCheck::Handlers /*handlers*/) const override {
    return std::make_unique<WriteCheck>();
  }
};

}  // namespace

const EffectHooks& get_file_write_hooks() {
  static const FileWriteHooks instance;
  return instance;
}

}  // namespace tocsin
