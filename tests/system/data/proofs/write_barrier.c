// A heap overflow that follows a harmless, handled fault.
#include <sys/mman.h>

#include "../checks/serial_main.h"
static char* dirty_page;
/* A write barrier: the first write after each snapshot faults, and the handler returns. */
static void handle_fault(int number, siginfo_t* information, void* context) {
  if ((size_t)((char*)information->si_addr - dirty_page) < 4096)
    mprotect(dirty_page, 4096, PROT_READ | PROT_WRITE);
  else
    signal(number, SIG_DFL);
}

__attribute__((constructor)) static void install_barrier(void) {
  dirty_page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = handle_fault, .sa_flags = SA_SIGINFO}, 0);
}

NOINLINE static void handle_request(int connection, const char* line, int length) {
  mprotect(dirty_page, 4096, PROT_READ);
  ++*(volatile int*)dirty_page;
  char *name = malloc(40), *record = malloc(2000);
  memcpy(name, line, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(name), "r"(record) : "memory");
  free(record);
  free(name);
  dprintf(connection, "OK\n");
}
