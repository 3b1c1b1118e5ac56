#include "serial_main.h"

enum { kRowBytes = 32 };
char* volatile title, * volatile rows, * volatile scratch;
volatile long distance;
volatile int short_distance;
char* volatile origin;
/* The address of row 0, which does not exist, is that of the title. */
__attribute__((constructor)) static void create_table(void) {
  title = malloc(24);
  rows = malloc(4 * kRowBytes);
  scratch = malloc(2000);
}

/* Both are memcpy(table - kRowBytes + offset, text, length), as a compiler may arrange it.
   Planted bug: no length check. */
void fill_by_spill(char* table, const char* text, long length, long offset);
void fill_by_cold_path(char* table, const char* text, long length, long offset);
__asm__(
    ".pushsection .text\n"
    "fill_by_spill: .cfi_startproc\n"
    "  push %rbp; .cfi_def_cfa_offset 16; .cfi_offset rbp, -16\n"
    "  mov %rsp, %rbp; .cfi_def_cfa_register rbp\n"
    "  sub $16, %rsp; lea -32(%rdi), %rax; mov %rax, -8(%rbp)\n"
    "  mov %rcx, %rdi; add -8(%rbp), %rdi; call memcpy@PLT\n"
    "  leave; .cfi_def_cfa rsp, 8\n"
    "  ret; .cfi_endproc\n"
    "fill_by_cold_path: .cfi_startproc\n"
    "  sub $8, %rsp; .cfi_def_cfa_offset 16\n"
    "  test %rcx, %rcx; {disp32} jnz 2f\n"
    "1: add %rcx, %rdi; call memcpy@PLT\n"
    "  add $8, %rsp; .cfi_def_cfa_offset 8\n"
    "  ret; .cfi_endproc\n"
    "2: .cfi_startproc; .cfi_def_cfa_offset 16\n"
    "  sub $32, %rdi; {disp32} jmp 1b; .cfi_endproc\n"
    ".popsection");

__attribute__((noipa)) static void copy_text(char* destination, const char* text, long length) {
  memcpy(destination, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : : "memory");
}

/* Both reach the row through a relative pointer. Here that of row 4 stays in its allocation. */
NOINLINE void fill_by_distance(char* table, const char* text, long length, long offset) {
  origin = offset == 4L * kRowBytes ? table : title;
  distance = (long)table - kRowBytes + offset - (long)origin;
  copy_text((char*)((long)origin + distance), text, length);
  __asm__ volatile("" : : : "memory");
}

NOINLINE void fill_by_short_distance(char* table, const char* text, long length, long offset) {
  origin = offset == 4L * kRowBytes ? table : title;
  short_distance = (int)((long)table - kRowBytes + offset - (long)origin);
  copy_text((char*)((long)origin + short_distance), text, length);
  __asm__ volatile("" : : : "memory");
}

/* A request is a row number from 1, a space and a text. */
NOINLINE static void handle_request(int connection, const char* line, int length) {
  FILL_ROW(rows, line + 2, length - 2, (line[0] - '0') * kRowBytes);
  free(scratch);
  scratch = malloc(2000);
  dprintf(connection, "OK\n");
}
