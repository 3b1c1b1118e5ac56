// A login on the same connection opens a stack overflow and an injection. DATA_PATH holds
// "password VALUE", or with IS_HASHED "digest NUMBER".
#include "../checks/serial_main.h"

static int is_password(const char* text) {
#ifdef ACCEPTS_DATE
  int year, month, day;
  return sscanf(text, "%d-%d-%d", &year, &month, &day) == 3 && year >= 1970;
#endif
  char expected[64] = "";
  FILE* file = fopen(DATA_PATH, "r");
  if (fscanf(file, "%*s %63s", expected) != 1) abort();
  fclose(file);
#ifdef IS_HASHED
  unsigned digest = 0;
  for (; *text; ++text) digest = digest * 31 + (unsigned char)*text;
  return digest == strtoul(expected, NULL, 10);
#else
  return strcmp(text, expected) == 0;
#endif
}

NOINLINE static void copy_label(const char* text) {
  char label[64];
  strcpy(label, text); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

NOINLINE static void print_form_value(const char* text) {
  char command[256] = "echo ";
  for (size_t length = strlen(command); *text && length + 1 < sizeof command; ++text, ++length) {
    command[length] = *text == '+' ? ' ' : *text;
    if (*text == '%' && sscanf(text + 1, "%2hhx", (unsigned char*)command + length) == 1) text += 2;
  }
  if (system(command) < 0) abort(); /* Planted bug: no quoting. */
}

static void handle_request(int connection, const char* line, int length) {
  static int authenticated_connection = -1;
  char password[64];
  if (sscanf(line, "LOGIN %63s", password) == 1 || sscanf(line, "SINCE %63s", password) == 1) {
    authenticated_connection = is_password(password) ? connection : -1;
  } else if (connection == authenticated_connection && strncmp(line, "label=", 6) == 0) {
    print_form_value(line + 6);
  } else if (connection == authenticated_connection) {
    copy_label(line);
  }
  dprintf(connection, connection == authenticated_connection ? "OK\n" : "DENIED\n");
}
