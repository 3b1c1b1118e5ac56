#pragma once

#include <linux/filter.h>
#include <sys/types.h>

#include <deque>
#include <vector>

#include "platform/file_descriptor.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// A UDP socket that has a steering program (SO_ATTACH_REUSEPORT_CBPF or _EBPF) cannot share a port
// with its reservation. This class therefore attaches an unbound socket's program at its bind.
class SteeringPrograms {
 public:
  // At a Seccomp stop of setsockopt with one of those options.
  void defer_program(int task_id, const Registers& registers);
  // At a Seccomp stop of bind, after PrivatePort has handled it.
  void attach_deferred_program(int task_id, const Registers& registers);

 private:
  struct Program {
    ino_t socket_inode = 0;
    std::vector<sock_filter> instructions;  // Of a classic program.
    FileDescriptor descriptor;              // Of an extended one.

    bool attach_to_socket(int socket);
  };

  std::deque<Program> programs_;
};

}  // namespace tocsin
