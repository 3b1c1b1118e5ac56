#include "observer/linux/crash_decoding.h"

#include <csignal>
#include <cstring>

#include "sandbox/linux/replay/fault_analysis.h"

namespace tocsin {

ServiceCrash decode_crash_event(const CrashEvent& event) {
  const auto process_id = static_cast<int>(event.header.process_id);
  ServiceCrash crash{TimePoint(Duration(event.header.time_ns)), process_id, event.signal_number};
  if (event.signal_number != SIGSEGV || event.signal_code <= 0) return crash;
  const MemoryReader read_memory = [&](std::uint64_t address, std::size_t length) {
    for (const MemorySample& sample : event.samples) {
      if (const std::uint64_t offset = address - sample.address; offset < sizeof(sample.bytes))
        return Bytes(ByteView(sample.bytes, sizeof(sample.bytes)).substr(offset, length));
    }
    return read_task_memory(process_id, address, length);
  };
  // pt_regs is the start of user_regs_struct.
  Registers registers{};
  static_assert(offsetof(Registers, ss) == offsetof(pt_regs, ss));
  std::memcpy(&registers, &event.registers, sizeof(event.registers));
  crash.transfer =
      find_bad_transfer(read_memory, registers, event.signal_code, event.fault_address);
  return crash;
}

}  // namespace tocsin
