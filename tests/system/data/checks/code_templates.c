#include <sys/mman.h>

#include "serial_main.h"
static unsigned char* code;
static const unsigned char kTemplates[2][2] = {{0xff, 0xc0},
                                               {0x01, 0xc0}}; /* inc eax; add eax, eax */
/* Compiles a formula of the operators + (add 1) and * (double). A label follows a quotation mark.
 */
NOINLINE static void compile_formula(const char* formula) {
  unsigned char* cursor = code;
  *cursor++ = 0x31, *cursor++ = 0xc0; /* xor eax, eax */
  for (; *formula && *formula != '"'; ++formula, cursor += 2)
    memcpy(cursor, kTemplates[*formula == '*'], 2);
  if (*formula == '"')
    cursor = (unsigned char*)stpcpy((char*)cursor, formula + 1); /* Planted bug: no jump over it. */
  *cursor = 0xc3;                                                /* ret */
}
NOINLINE static void handle_request(int connection, const char* line, int length) {
  if (!code)
    code = mmap(0, 1 << 16, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  compile_formula(line);
  dprintf(connection, "OK %d\n", ((int (*)(void))code)());
}
