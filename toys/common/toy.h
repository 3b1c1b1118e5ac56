// Support code shared by the toy services. Test fixtures only: never deploy a toy.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// Keeps a function's frame and call boundary, so that documented overflow offsets hold.
#if defined(__clang__)
#define TOY_OWN_FRAME __attribute__((noinline))
#else
#define TOY_OWN_FRAME __attribute__((noipa))
#endif

// 1 in builds that have every planted bug fixed.
#ifndef TOY_PATCHED
#define TOY_PATCHED 0
#endif

#ifdef __cplusplus
extern "C" {
#endif

// Serves one connection and closes it. Returns false if a marker ran during the session.
typedef bool (*ToyConnectionHandler)(int connection);  // NOLINT(modernize-use-using): this is C.

// Prints `operation` with the errno text and exits with status 1.
__attribute__((noreturn)) void toy_exit_with_errno(const char* operation);

// Unless `is_valid`, prints "usage: USAGE" and exits with status 2.
void toy_check_usage(bool is_valid, const char* usage);

// Records the start time for toy_format_status, ignores SIGPIPE and returns the port. Exits if
// port_text is invalid.
uint16_t toy_initialize_service(const char* port_text);

// Calls toy_initialize_service and binds a SOCK_STREAM (listening) or SOCK_DGRAM socket to
// 127.0.0.1:port_text. Exits on failure.
int toy_open_socket(const char* port_text, int socket_type);

// Blocking server models: one connection at a time, a thread each, a process each. A handler that
// returns false, or whose process is killed by a signal, counts as an incident.
__attribute__((noreturn)) void toy_serve_sequentially(int listener, ToyConnectionHandler handler);
__attribute__((noreturn)) void toy_serve_with_threads(int listener, ToyConnectionHandler handler);
__attribute__((noreturn)) void toy_serve_with_forks(int listener, ToyConnectionHandler handler);

// Counts one input that reached a planted bug without ending the main process. Thread-safe.
void toy_count_incident(void);

// Appends one byte to toy-marker.log, if that file exists: an input has gained control.
void toy_record_marker(void);

enum { TOY_STATUS_BYTES = 96 };

// Writes "STATUS start=NANOSECONDS incidents=COUNT;" and returns its length. The text changes
// exactly when the service restarts or counts an incident.
size_t toy_format_status(char* text, size_t capacity);

// Returns false if the peer closed the connection before all bytes were sent.
bool toy_send_all(int connection, const void* data, size_t length);

// 32-bit FNV-1a. Replies include it, so a client detects any altered request byte.
uint32_t toy_compute_checksum(const void* data, size_t length);

// Returns 0..15, or -1 if `digit` is not a hexadecimal digit of either case.
int toy_parse_hex_digit(int digit);

#ifdef __cplusplus
}
#endif
