// Maps the POSIX calls of the toys to Winsock, so that both systems run the same planted bugs.
#pragma once

#define FD_SETSIZE 1024
#include <winsock2.h>
// These need <winsock2.h>, and must precede the macros below.
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <unistd.h>
#include <ws2tcpip.h>

enum { SOCK_CLOEXEC = 0, EPOLL_CLOEXEC = 0, MSG_NOSIGNAL = 0, MSG_DONTWAIT = 0, O_CLOEXEC = 0 };
enum { EPOLLIN = 1, EPOLL_CTL_ADD = 1, WNOHANG = 1, SIGPIPE = SIGINT };
enum { PROT_READ = 1, PROT_WRITE = 2, PROT_EXEC = 4 };
enum { MAP_PRIVATE = 0, MAP_ANONYMOUS = 0, MAP_FIXED_NOREPLACE = 0 };
#define MAP_FAILED NULL

struct epoll_event {
  uint32_t events;
  union {
    void* ptr;
  } data;
};

// There is one epoll instance.
int epoll_ctl(int instance, int operation, int descriptor, struct epoll_event* event);
int epoll_wait(int instance, struct epoll_event* events, int max_count, int timeout_ms);
int close_descriptor(int descriptor);

#define epoll_create1(flags) 0
#define accept4(listener, address, length, flags) ((int)accept(listener, address, length))
#define read(descriptor, buffer, length) recv(descriptor, (char*)(buffer), (int)(length), 0)
#define close close_descriptor
#define poll WSAPoll
#define mmap(address, length, ...) \
  VirtualAlloc(address, length, MEM_COMMIT | MEM_RESERVE, PAGE_EXECUTE_READWRITE)
#define mprotect(...) 0
#define fork() (abort(), -1)
#define waitpid(...) 0
#define stpcpy(destination, source) (strcpy(destination, source) + strlen(source))
// The C runtime's longjmp unwinds the stack, which a trigger has overwritten.
#undef _setjmp
#define _setjmp(buffer) __builtin_setjmp((void**)(buffer))
#define _longjmp(buffer, value) __builtin_longjmp((void**)(buffer), value)
