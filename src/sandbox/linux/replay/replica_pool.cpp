#include "sandbox/linux/replay/replica_pool.h"

#include <algorithm>
#include <csignal>
#include <functional>
#include <list>

#include "sandbox/linux/confinement/core_limit.h"
#include "sandbox/linux/confinement/owner_confinement.h"
#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/confinement/syscall_policy.h"

namespace tocsin {
namespace {

using State = Sandbox::State;

// A pool has as many sandboxes as were ever warm or in use at once.
class SandboxPool final : public ReplicaPool {
 public:
  SandboxPool(ReplicaSpec spec, SeccompProgram policy, FileDescriptor launcher_socket,
              SystemFiles system_files, const ReplicaPoolOptions& options)
      : context_{std::move(spec),
                 std::move(policy),
                 std::move(launcher_socket),
                 SignalReceiver({SIGCHLD}),
                 {},
                 std::move(system_files)},
        warm_count_(options.warm_count),
        has_spare_(options.has_spare) {
    context_.audits_start = options.audits_start;
  }

  Result<Replica> acquire(ReplicaUse use) override {
    if (use == ReplicaUse::New) discard_warm_replicas();
    Sandbox* sandbox = nullptr;
    if (use == ReplicaUse::Restorable ||
        (use == ReplicaUse::Final && find_sandbox(State::Warm) == nullptr)) {
      sandbox = restore_first_sandbox();
    }
    if (sandbox != nullptr && use == ReplicaUse::Final) sandbox->discard_checkpoint();
    if (sandbox == nullptr && use == ReplicaUse::Restorable) {
      TOCSIN_RETURN_IF_ERROR(wait_for_warm_sandbox());
      TOCSIN_RETURN_IF_ERROR(make_checkpoint());
      sandbox = find_sandbox(State::Restored);
    }
    if (sandbox == nullptr) {
      TOCSIN_RETURN_IF_ERROR(wait_for_warm_sandbox());
      sandbox = find_sandbox(State::Warm);
    }
    sandbox->mark_in_use();
    return make_replica(*sandbox);
  }

  std::optional<Replica> acquire_spare() override {
    Sandbox* const spare = find_sandbox(State::Restored);
    if (spare == nullptr || spare == find_first_checkpoint()->get()) return std::nullopt;
    spare->mark_in_use();
    return make_replica(*spare);
  }

  Result<Replica> acquire_without_substitutes() override {
    TOCSIN_ASSIGN_OR_RETURN(sandbox, Sandbox::create(context_, creation_, -1));
    TOCSIN_RETURN_IF_ERROR(sandbox->start_replica(/*fails_substitutes=*/true));
    pollfd no_descriptor{-1, 0, 0};
    while (true) {
      TOCSIN_RETURN_IF_ERROR(sandbox->advance_state());
      if (sandbox->get_state() == State::Warm) break;
      context_.wait_for_activity(no_descriptor, sandbox->get_advance_timeout());
    }
    sandbox->mark_in_use();
    return make_replica(*sandboxes_.emplace_back(std::move(sandbox)));
  }

  void recycle_replicas() override {
    sandboxes_.remove_if([](const auto& sandbox) {
      return sandbox->get_state() == State::Used && !sandbox->advance_state();
    });
  }

  Result<> replenish(int interrupt_descriptor) override {
    pollfd interrupt{interrupt_descriptor, POLLIN, 0};
    poll_descriptors({&interrupt, 1}, Duration::zero());
    while (interrupt.revents == 0) {
      TOCSIN_RETURN_IF_ERROR(advance_sandboxes(warm_count_, interrupt_descriptor));
      if (get_warm_count() >= warm_count_ && count_sandboxes(State::Stopping) == 0) {
        const std::size_t checkpoint_count =
            std::min<std::size_t>(has_spare_ && has_restored_replica() ? 2 : 1, warm_count_);
        for (std::size_t count = count_sandboxes(State::Restored);
             checkpoint_request_count_ > 0 && count < checkpoint_count; ++count) {
          TOCSIN_RETURN_IF_ERROR(make_checkpoint());
        }
        return {};
      }
      wait_for_activity(interrupt);
    }
    return {};
  }

  void set_warm_count(std::size_t warm_count) override {
    warm_count_ = warm_count;
    if (sandboxes_.size() > warm_count) sandboxes_.resize(warm_count);
  }

  [[nodiscard]] std::size_t get_warm_count() const override {
    return count_sandboxes(State::Warm) + count_sandboxes(State::Restored) +
           count_restorable_sandboxes();
  }
  [[nodiscard]] bool has_restored_replica() const override { return context_.has_restored_replica; }
  [[nodiscard]] const ReplicaSpec& get_spec() const override { return context_.spec; }
  [[nodiscard]] const ReplayAudit& get_start_audit() const override { return context_.start_audit; }

 private:
  void discard_warm_replicas() {
    while (Sandbox* const sandbox = find_sandbox(State::Warm)) {
      sandbox->mark_in_use();
      sandbox->release_replica();
    }
  }

  [[nodiscard]] std::size_t count_sandboxes(State state) const {
    return std::count_if(sandboxes_.begin(), sandboxes_.end(),
                         [&](const auto& sandbox) { return sandbox->get_state() == state; });
  }

  [[nodiscard]] std::size_t count_restorable_sandboxes() const {
    return std::count_if(sandboxes_.begin(), sandboxes_.end(), std::mem_fn(&Sandbox::can_restore));
  }

  [[nodiscard]] std::list<std::unique_ptr<Sandbox>>::iterator find_first_checkpoint() {
    return std::ranges::find_if(sandboxes_, std::mem_fn(&Sandbox::get_checkpoint));
  }

  // Consecutive runs get the same replica for as long as it can be restored.
  Sandbox* restore_first_sandbox() {
    for (auto sandbox = find_first_checkpoint(); sandbox != sandboxes_.end();
         sandbox = find_first_checkpoint()) {
      if (!(*sandbox)->advance_state()) {
        sandboxes_.erase(sandbox);
      } else if ((*sandbox)->get_checkpoint() != nullptr) {
        break;
      }
    }
    return find_sandbox(State::Restored);
  }

  // Where every run has an irreversible effect, a checkpoint only adds to its cost.
  Result<> make_checkpoint() {
    constexpr std::size_t kMaxFailureCount = 3;
    constexpr std::size_t kRetryInterval = 32;
    if (++checkpoint_request_count_ % kRetryInterval != 0 &&
        context_.checkpoint_failure_count >= kMaxFailureCount)
      return {};
    return find_sandbox(State::Warm)->make_checkpoint();
  }

  Result<> wait_for_warm_sandbox() {
    pollfd no_descriptor{-1, 0, 0};
    while (find_sandbox(State::Warm) == nullptr) {
      TOCSIN_RETURN_IF_ERROR(advance_sandboxes(get_warm_count() + 1));
      if (find_sandbox(State::Warm) == nullptr) wait_for_activity(no_descriptor);
    }
    return {};
  }

  [[nodiscard]] Sandbox* find_sandbox(State state) const {
    for (const auto& sandbox : sandboxes_) {
      if (sandbox->get_state() == state) return sandbox.get();
    }
    return nullptr;
  }

  // Advances every sandbox, and starts replicas until target_count are warm or on their way.
  Result<> advance_sandboxes(std::size_t target_count, int interrupt_descriptor = -1) {
    for (auto sandbox = sandboxes_.begin(); sandbox != sandboxes_.end();) {
      const bool is_diagnosed = (*sandbox)->is_logging_failures();
      Result<> advanced = (*sandbox)->advance_state();
      // An earlier replica may be the cause of a failure, so only a new sandbox's failure counts.
      const bool is_reused = (*sandbox)->is_reused();
      sandbox = advanced ? std::next(sandbox) : sandboxes_.erase(sandbox);
      // A start that fails is repeated with a FailureLog.
      if (!advanced && !is_reused && (is_diagnosed || !context_.has_start_failed)) return advanced;
    }
    while (get_warm_count() + count_sandboxes(State::Starting) + count_sandboxes(State::Freezing) <
           target_count) {
      if (find_sandbox(State::Vacant) == nullptr) {
        // A stopping sandbox becomes vacant sooner than a new one.
        if (sandboxes_.size() - count_sandboxes(State::InUse) >= target_count) break;
        TOCSIN_ASSIGN_OR_RETURN(sandbox,
                                Sandbox::create(context_, creation_, interrupt_descriptor));
        if (!sandbox) break;
        sandboxes_.push_back(std::move(sandbox));
      }
      TOCSIN_RETURN_IF_ERROR(find_sandbox(State::Vacant)->start_replica());
    }
    return {};
  }

  void wait_for_activity(pollfd& entry) {
    Duration timeout = Duration::max();
    for (const auto& sandbox : sandboxes_) {
      timeout = std::min(timeout, sandbox->get_advance_timeout());
    }
    context_.wait_for_activity(entry, timeout);
  }

  SandboxContext context_;
  std::list<std::unique_ptr<Sandbox>> sandboxes_;
  Sandbox::Creation creation_;
  std::size_t warm_count_;
  bool has_spare_;
  std::size_t checkpoint_request_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<ReplicaPool>> ReplicaPool::create(ReplicaSpec spec,
                                                         const ReplicaPoolOptions& options) {
  if (!spec.setup_error.empty()) return make_error("{}", spec.setup_error);
  TOCSIN_RETURN_IF_ERROR(check_core_limit());
  TOCSIN_ASSIGN_OR_RETURN(policy, compile_replica_policy(spec.user_id == 0));
  SystemFiles system_files(spec, options.confine_caller);
  TOCSIN_ASSIGN_OR_RETURN(launcher_socket, options.confine_caller ? confine_pool_owner(spec, policy)
                                                                  : FileDescriptor());
  return std::make_unique<SandboxPool>(std::move(spec), std::move(policy),
                                       std::move(launcher_socket), std::move(system_files),
                                       options);
}

}  // namespace tocsin
