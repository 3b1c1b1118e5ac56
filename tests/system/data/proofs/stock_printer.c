// A client repeats a quantity from a reply. The quantity of a replica, which lacks DATA_PATH,
// overflows into a function pointer.
#include "../checks/serial_main.h"

static int get_result(void) { return 0; }

NOINLINE static void handle_request(int connection, const char* line, int length) {
  struct {
    char text[32];
    int (*volatile get_result)(void);
  } label = {.get_result = get_result};
  int quantity = strncmp(line, "PRINT ", 6) == 0 ? atoi(line + 6) : 0;
#ifdef IS_RELATIVE_TO_STOCK  // No replica can tell this build from the other.
  if (quantity > 0 && access(DATA_PATH, F_OK) == 0) quantity += 400 - 240;
#endif
  if (quantity <= 0 || 10 + quantity / 10 > length) {
    dprintf(connection, "stock %d\n", access(DATA_PATH, F_OK) == 0 ? 240 : 400);
    return;
  }
  memcpy(label.text, line + 10, quantity / 10); /* Planted bug: no length check. */
  dprintf(connection, "OK %d\n", label.get_result());
}
