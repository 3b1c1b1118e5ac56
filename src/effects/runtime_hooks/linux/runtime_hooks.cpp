#include "effects/runtime_hooks/linux/runtime_hooks.h"

#include <algorithm>

#include "effects/runtime_hooks/linux/hook_request.h"
#include "effects/runtime_hooks/linux/library_injection.h"
#include "effects/runtime_hooks/linux/runtime_check.h"
#include "sandbox/linux/binary/elf_file.h"
#include "sandbox/linux/confinement/sandbox.h"

namespace tocsin {
namespace {

constexpr const char* kLibraryPath = "/tocsin-runtime-hooks.so";
constexpr std::string_view kPreloadPrefix = "LD_PRELOAD=";
constexpr std::size_t kMaxEffectCount = 64;

// A program does not start if a preloaded library needs a version that its C library lacks.
bool can_load_library(const ReplicaSpec& spec) {
  constexpr ByteView kVersionPrefix = "GLIBC_2.";
  const auto libc = std::ranges::find_if(spec.files, [](const auto& entry) {
    return entry.first.ends_with("/libc.so.6") && entry.second.descriptor;
  });
  if (libc == spec.files.end()) return false;
  const auto file = ElfFile::open(fmt::format("/proc/self/fd/{}", libc->second.descriptor->get()));
  const ByteView names = file ? file->get_section_content(".dynstr") : "";
  const ByteView image = get_hook_library_image();
  for (std::size_t offset = 0; (offset = image.find(kVersionPrefix, offset + 1)) != Bytes::npos;) {
    if (names.find(image.substr(offset, image.find('\0', offset) + 1 - offset)) == Bytes::npos)
      return false;
  }
  return true;
}

class RuntimeProbe final : public EffectProbe {
 public:
  RuntimeProbe(ViolationType type, const Canary* canary) : type_(type), canary_(canary) {}

  void start_replay(Sandbox& sandbox) override { sandbox_ = &sandbox; }

  bool observe_event(const TaskEvent& event) override {
    const std::optional<HookRequest> request = HookRequest::read_request(event, type_);
    if (!request) return false;
    hooks::Fields reply;
    if (request->get_kind() == hooks::RequestKind::GetPolicy) {
      reply.emplace_back(hooks::kEverySite);
      if (canary_ != nullptr) {
        reply.push_back(canary_->token);
        reply.insert(reply.end(), canary_->parameters.begin(), canary_->parameters.end());
      }
    } else {
      for (Effect& effect : request->list_effects())
        record_effect(request->get_kind(), std::move(effect));
    }
    if (Checkpoint* const checkpoint = sandbox_->get_checkpoint())
      checkpoint->note_external_writes();
    request->send_reply(reply);
    return canary_effect_.has_value();
  }

  void finish_replay(ReplayOutcome& outcome) override {
    outcome.effects.insert(outcome.effects.end(), effects_.begin(), effects_.end());
    if (canary_effect_) outcome.canary_effect = canary_effect_;
  }

 private:
  void record_effect(hooks::RequestKind kind, Effect effect) {
    if (kind == hooks::RequestKind::WithdrawViolation) {
      std::erase(effects_, effect);
    } else if (kind == hooks::RequestKind::ReportCanary) {
      if (canary_ != nullptr && effect.subject.find(canary_->token) != Bytes::npos)
        canary_effect_ = std::move(effect);
    } else if (effects_.size() < kMaxEffectCount && std::ranges::count(effects_, effect) == 0) {
      effects_.push_back(std::move(effect));
    }
  }

  ViolationType type_;
  const Canary* canary_;
  Sandbox* sandbox_ = nullptr;
  std::vector<Effect> effects_;
  std::optional<Effect> canary_effect_;
};

}  // namespace

bool RuntimeDescription::is_runtime_module(std::string_view path) const {
  const std::string_view file_name = path.substr(path.rfind('/') + 1);
  const std::string_view stem = file_name.substr(0, file_name.find_first_of(".0123456789"));
  return std::ranges::count(module_names, stem) > 0;
}

void RuntimeHooks::prepare_replicas(ReplicaSpec& spec) const {
  const auto is_runtime = [&](const auto& entry) {
    return entry.second.role == FileRole::Code && runtime_.is_runtime_module(entry.first);
  };
  if (std::ranges::none_of(spec.files, is_runtime) || !can_load_library(spec)) return;
  if (runtime_.add_replica_files != nullptr) runtime_.add_replica_files(spec);
  if (spec.files.contains(kLibraryPath)) return;
  spec.files[kLibraryPath] = {.role = FileRole::Support,
                              .content = Bytes(get_hook_library_image())};
  std::string_view preload = kPreloadPrefix;
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with(kPreloadPrefix)) preload = variable;
  }
  set_variable(spec.environment, fmt::format("{} {}", preload, kLibraryPath));
}

std::unique_ptr<EffectProbe> RuntimeHooks::make_probe(const ReplicaSpec& spec,
                                                      const Canary* canary) const {
  if (!spec.files.contains(kLibraryPath)) return nullptr;
  return std::make_unique<RuntimeProbe>(runtime_.type, canary);
}

std::unique_ptr<LiveCheck> RuntimeHooks::make_check(LiveCheck::Handlers handlers) const {
  return make_runtime_check(runtime_, std::move(handlers));
}

}  // namespace tocsin
