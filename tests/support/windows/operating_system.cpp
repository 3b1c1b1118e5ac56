#include "tests/support/operating_system.h"

#include "platform/windows/win32.h"
// This needs <windows.h>.
#include <winternl.h>

#include <algorithm>
#include <span>

namespace tocsin {

// Wine's GetProcessHandleCount always reports 0.
std::size_t count_open_descriptors(int process_id) {
  constexpr auto kSystemHandleInformation = static_cast<SYSTEM_INFORMATION_CLASS>(16);
  struct HandleEntry {
    USHORT process_id;
    std::array<char, 22> other_fields;
  };
  std::vector<std::uint64_t> table(1 << 21);
  find_system_function<decltype(NtQuerySystemInformation)>(L"ntdll", "NtQuerySystemInformation")(
      kSystemHandleInformation, table.data(), std::span(table).size_bytes(), nullptr);
  return std::ranges::count(
      std::span(reinterpret_cast<HandleEntry*>(&table[1]), table[0] & UINT32_MAX),
      static_cast<USHORT>(process_id), &HandleEntry::process_id);
}

void set_process_paused(int process_id, bool is_paused) {
  const FileDescriptor process =
      adopt_handle(OpenProcess(PROCESS_SUSPEND_RESUME, FALSE, process_id));
  EXPECT_EQ(find_system_function<LONG(HANDLE)>(
                L"ntdll", is_paused ? "NtSuspendProcess" : "NtResumeProcess")(to_handle(process)),
            0);
}

}  // namespace tocsin
