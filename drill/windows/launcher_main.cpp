// Stands in for tocsin-worker.exe and tocsin-screener.exe under Wine. It starts wine-helper.exe on
// an isolated machine, with its channels as the standard input and output.
#include "platform/child_process.h"
#include "platform/windows/process/process_launch.h"
#include "screening/screener_launcher.h"
// This needs <windows.h>.
#include <winternl.h>

int main() {
  using namespace tocsin;
  const int agent_channel = get_inherited_descriptor(kChannelDescriptor);
  const int guard_channel = get_inherited_descriptor(kScreenerGuardDescriptor);
  std::wstring command =
      to_utf16(join_command_line({get_sibling_path("run-wine.sh").string(), "isolated",
                                  "wine-helper.exe", guard_channel < 0 ? "worker" : "screener"}));
  STARTUPINFOW startup{.cb = sizeof(startup),
                       .dwFlags = STARTF_USESTDHANDLES,
                       .hStdInput = to_handle(agent_channel),
                       .hStdOutput = to_handle(guard_channel < 0 ? agent_channel : guard_channel)};
  // Wine passes no streams to a Linux program while ConsoleFlags marks a new process group.
  find_system_function<PEB*()>(L"ntdll", "RtlGetCurrentPeb")()->ProcessParameters->Reserved2[1] =
      nullptr;
  PROCESS_INFORMATION process{};
  return CreateProcessW(nullptr, command.data(), nullptr, nullptr, FALSE, DETACHED_PROCESS, nullptr,
                        nullptr, &startup, &process)
             ? 0
             : 1;
}
