#pragma once

#include <memory>

#include "execution_filter/linux/patching/service_confinement.h"
#include "execution_filter/linux/patching/trampolines.h"
#include "sandbox/linux/binary/module_map.h"

namespace tocsin {

using FunctionPlans = std::vector<std::shared_ptr<const FunctionPlan>>;

inline constexpr std::string_view kInjectionRefusal =
    "the seccomp filter of a running process forbids mapping the checks";

// The runtime and the patches in one address space. A copy describes a forked child.
// Trampolines are never unmapped, because a thread may be inside one.
class PatchedProcess {
 public:
  using FailureHandler = std::function<void(const FunctionPlan&, const Error&)>;

  // Removes the patches of other plans, and installs `plans` in the modules that are loaded. The
  // task is in an Interrupted stop, and no other task can run the code that changes.
  // A plan that needs a call which `confinement` forbids fails with kInjectionRefusal.
  void apply_plans(int task_id, const FunctionPlans& plans, BuildImages& images,
                   const ServiceConfinement& confinement, const FailureHandler& handle_failure);
  // Lets a later tracer restore the code; see undo_log.h.
  void save_undo_log(int task_id) const;
  // For a child that was forked during apply_plans: restores all code, whatever its state.
  void remove_everything(int task_id, BuildImages& images);

  // 0 until the first patch.
  [[nodiscard]] std::uint64_t get_runtime_address() const { return runtime_address_; }
  [[nodiscard]] AddressRange get_runtime_range() const;
  [[nodiscard]] bool is_runtime_code(std::uint64_t address) const {
    return runtime_address_ != 0 && address - runtime_address_ < runtime::kStateOffset;
  }
  [[nodiscard]] bool has_active_patch() const;
  // Where the instruction at `address` has moved to, and where a moved instruction came from.
  [[nodiscard]] std::optional<std::uint64_t> find_trampoline_address(std::uint64_t address) const;
  [[nodiscard]] std::optional<std::uint64_t> find_original_address(std::uint64_t address) const;

 private:
  class Mapper;
  struct InstalledPatch {
    std::shared_ptr<const FunctionPlan> plan;
    const FragmentPlan* fragment = nullptr;
    std::uint64_t module_base = 0;
    std::shared_ptr<const FragmentPatch> code;
    bool is_active = true;
  };

  struct MappedPlan {
    std::shared_ptr<const FunctionPlan> plan;
    std::uint64_t module_base = 0;
  };

  using Patches = std::vector<InstalledPatch>;

  // Neighbouring functions share one mapping. Returns false if the call must be repeated.
  [[nodiscard]] bool install_plans(Mapper& mapper, const std::vector<MappedPlan>& plans,
                                   const FailureHandler& handle_failure);
  [[nodiscard]] Result<Patches> queue_plan(Mapper& mapper, const MappedPlan& mapped_plan);
  [[nodiscard]] Result<> write_windows(const Mapper& mapper, const Patches& patches);
  [[nodiscard]] Result<FragmentPatch> queue_patch(Mapper& mapper, const FunctionPlan& plan,
                                                  const FragmentPlan& fragment,
                                                  std::uint64_t module_base);
  [[nodiscard]] static std::map<std::uint64_t, ByteView> list_original_bytes(
      const InstalledPatch& patch);
  static void restore_code(int task_id, const InstalledPatch& patch);

  std::uint64_t runtime_address_ = 0;
  Patches patches_;  // Oldest first.
};

}  // namespace tocsin
