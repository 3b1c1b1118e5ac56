#include "effects/runtime_hooks/linux/hook_request.h"

#include <sys/syscall.h>

#include <csignal>

#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxSiteBytes = 256;
constexpr std::size_t kMaxDetailBytes = 2048;
constexpr std::size_t kMaxSubjectCount = 16;

static_assert(static_cast<int>(hooks::HookType::ClassLoading) ==
              static_cast<int>(ViolationType::ClassLoading));
static_assert(static_cast<int>(hooks::HookType::ScriptInjection) ==
              static_cast<int>(ViolationType::ScriptInjection));

}  // namespace

std::optional<HookRequest> HookRequest::read_request(const TaskEvent& event, ViolationType type) {
  const bool is_signal = event.kind == TaskEventKind::Signal && event.value == SIGURG;
  if (!is_signal && event.kind != TaskEventKind::Seccomp) return std::nullopt;
  const std::optional<Registers> registers = read_registers(event.task_id);
  if (!registers || registers->r10 != hooks::kHookMagic ||
      registers->orig_rax != (is_signal ? SYS_tgkill : SYS_writev))
    return std::nullopt;
  const auto message = read_task_value<hooks::HookMessage>(event.task_id, registers->r8);
  if (!message || static_cast<int>(message->type) != static_cast<int>(type)) return std::nullopt;
  HookRequest request;
  request.task_id_ = event.task_id;
  request.address_ = registers->r8;
  request.message_ = *message;
  return request;
}

std::vector<Effect> HookRequest::list_effects() const {
  const hooks::Fields fields = hooks::decode_fields(
      read_task_memory(task_id_, message_.request_address,
                       std::min(message_.request_bytes, hooks::kMaxRequestBytes)));
  const bool has_detail = message_.kind == hooks::RequestKind::ReportViolation;
  std::vector<Effect> effects;
  if (fields.empty() || fields[0].size() > kMaxSiteBytes || !is_printable_ascii(fields[0]))
    return effects;
  for (std::size_t index = has_detail ? 2 : 1;
       index < fields.size() && effects.size() < kMaxSubjectCount; ++index) {
    effects.push_back({static_cast<ViolationType>(message_.type),
                       fields[index].substr(0, kMaxEffectTextBytes),
                       has_detail ? fields[1].substr(0, kMaxDetailBytes) : "", fields[0]});
  }
  return effects;
}

void HookRequest::send_reply(const hooks::Fields& fields) const {
  const Bytes reply = hooks::encode_fields(fields, hooks::kMaxReplyBytes);
  if (!reply.empty() && !write_task_memory(task_id_, message_.reply_address, reply)) return;
  const std::uint64_t reply_bytes = reply.size();
  std::ignore =
      write_task_memory(task_id_, address_ + offsetof(hooks::HookMessage, reply_bytes),
                        {reinterpret_cast<const char*>(&reply_bytes), sizeof(reply_bytes)});
}

}  // namespace tocsin
