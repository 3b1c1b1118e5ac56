#include "effects/linux/live_effects.h"

#include <sys/syscall.h>

#include <climits>

#include "common/hash.h"
#include "effects/directories.h"
#include "effects/linux/effect_hooks.h"
#include "effects/linux/path_resolution.h"
#include "platform/clock.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxBucketCount = 4096;

}  // namespace

Effect make_write_event(int task_id, int directory_descriptor, const std::string& argument) {
  const std::string directory = read_task_link(
      task_id, directory_descriptor < 0 ? "cwd" : fmt::format("fd/{}", directory_descriptor));
  return {ViolationType::FileWrite, ("/" / Path(directory) / argument).lexically_normal(),
          argument};
}

// A class that comes from a client's origin is fetched first.
std::optional<Effect> make_connection_event(ByteView socket_address) {
  const std::optional<Endpoint> endpoint = decode_socket_address(socket_address);
  if (!endpoint) return std::nullopt;
  return Effect{ViolationType::ClassLoading, to_string(*endpoint)};
}

std::optional<Effect> TracedEffects::read_effect(int task_id, const Registers& registers) {
  if (const WriteCall* const call = find_write_call(task_id, registers)) {
    const auto arguments = get_syscall_arguments(registers);
    const std::string path = read_task_string(task_id, arguments.at(call->path_index), PATH_MAX);
    if (!take_tokens(path, get_parent_directory(path))) return std::nullopt;
    const int directory =
        call->directory_index < 0 ? -1 : static_cast<int>(arguments.at(call->directory_index));
    return make_write_event(task_id, directory, path);
  }
  std::optional<Effect> effect;
  if (registers.orig_rax == SYS_connect)
    effect = make_connection_event(read_bind_address(task_id, registers));
  if (const std::optional<int> descriptor = find_mapped_code(registers))
    effect = {ViolationType::LibraryLoad,
              read_task_link(task_id, fmt::format("fd/{}", *descriptor))};
  if (!effect || is_hook_library(effect->subject) ||
      !take_tokens(effect->subject + '\0', effect->subject))  // It may just have been written.
    return std::nullopt;
  return effect;
}

bool TracedEffects::take_tokens(ByteView subject, ByteView directory) {
  const auto time_ns = static_cast<std::uint64_t>(get_current_time().time_since_epoch().count());
  if (full_times_ns_.size() >= kMaxBucketCount) {
    // The directories that are written most have the latest times.
    const std::uint64_t min_time_ns = time_ns + Duration(std::chrono::seconds(20)).count();
    std::erase_if(full_times_ns_, [&](const auto& entry) { return entry.second < min_time_ns; });
    if (full_times_ns_.size() > kMaxBucketCount / 2) full_times_ns_.clear();
  }
  return take_effect_token(&full_times_ns_[hash_bytes(subject)], time_ns, kSubjectScope) != 0 &&
         take_effect_token(&full_times_ns_[~hash_bytes(directory)], time_ns, kDirectoryScope) !=
             0 &&
         take_effect_token(&service_full_time_ns_, time_ns, kServiceScope) != 0;
}

}  // namespace tocsin
