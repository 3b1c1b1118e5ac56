// A second program on sys_exit would slow every system call of the machine. So the process hooks
// pass the read calls of services on to the program that the network hooks put in read_handlers.
#pragma once

#include "process_hooks/linux/service_maps.bpf.h"

enum { SYS_read = 0, SYS_readv = 19, SYS_recvfrom = 45, SYS_recvmsg = 47 };

DEFINE_PINNED_MAP(read_handlers, BPF_MAP_TYPE_PROG_ARRAY, __u32, __u32, 1);

static __always_inline int is_read_call(int number) {
  return number == SYS_read || number == SYS_readv || number == SYS_recvfrom ||
         number == SYS_recvmsg;
}
