#include "sandbox/linux/replay/replica.h"

#include "platform/linux/network/service_socket.h"
#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/replay/replay.h"

namespace tocsin {

void Replica::Releaser::operator()(Sandbox* sandbox) const { sandbox->release_replica(); }

Result<ReplayOutcome> Replica::replay(const Session& session, const ReplayOptions& options) {
  return replay_script({session}, options);
}

Result<ReplayOutcome> Replica::replay_script(const ReplayScript& script,
                                             const ReplayOptions& options) {
  return run_replay(*sandbox_, script, options);
}

const ReplicaSpec& Replica::get_spec() const { return sandbox_->get_context().spec; }

std::vector<int> Replica::get_task_ids() const { return sandbox_->get_tasks().get_task_ids(); }

std::vector<int> Replica::select_task_per_process() const {
  // The last task is preferred, because a main thread that has exited has no mappings.
  std::map<int, std::size_t> indices_by_process;
  std::vector<int> task_ids;
  for (const int task_id : get_task_ids()) {
    const auto [entry, is_new] =
        indices_by_process.try_emplace(get_process_id(task_id), task_ids.size());
    if (is_new) task_ids.emplace_back();
    task_ids[entry->second] = task_id;
  }
  return task_ids;
}

void Replica::load_frame_tables() const {
  const int task_id = get_task_ids().front();
  const ModuleMap modules(task_id);
  StackUnwinder& unwinder = sandbox_->get_context().unwinder;
  const auto frames = unwinder.list_frames(task_id, read_registers(task_id).value_or(Registers{}),
                                           modules, kMaxCallStackDepth);
  std::ignore = unwinder.describe_frames(task_id, frames, modules);
}

bool Replica::has_signal_descriptor() const { return sandbox_->has_signal_descriptor(); }

int Replica::get_process_id(int task_id) const {
  const auto& tasks = sandbox_->get_tasks().get_tasks();
  const auto task = tasks.find(task_id);
  return task == tasks.end() ? 0 : task->second.process_id;
}

}  // namespace tocsin
