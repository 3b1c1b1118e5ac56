// A line is a command letter and a text. Upper-case commands have a planted overflow. Lower-case
// ones are correct, and fill allocations that adjoin. No bug depends on the C library or the
// allocator.
#include <malloc.h>
#include <stdint.h>

#include "../checks/serial_main.h"

enum { kItemBytes = 44, kItemCount = 16 };

static char* items[kItemCount];
static char padding[1 << 21];

static int compare_addresses(const void* left, const void* right) {
  return *(char* const*)left > *(char* const*)right ? 1 : -1;
}

// Each item starts with a pointer, which release_items follows.
static void allocate_items(size_t byte_count) {
  for (int index = 0; index < kItemCount; ++index) items[index] = malloc(byte_count);
  qsort(items, kItemCount, sizeof *items, compare_addresses);
  for (int index = 0; index < kItemCount; ++index) *(char**)items[index] = padding;
}

static void release_items(int first_intact_index) {
  for (int index = 0; index < kItemCount; ++index) {
    if (index >= first_intact_index) (void)**(volatile char**)items[index];
    free(items[index]);
  }
}

NOINLINE static void copy_item(char* item, const char* text, size_t length) {
  memcpy(item, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : : "memory");
}

NOINLINE static void format_item(char* item, const char* text) {
  sprintf(item, "%d %s", kItemBytes, text); /* Planted bug. */
  __asm__ volatile("" : : : "memory");
}

NOINLINE static void convert_item(char* item, const char* text) {
  for (; *text != 0; ++text) *item++ = *text == '_' ? ' ' : *text; /* Planted bug. */
}

NOINLINE static void format_label(const char* text) {
  char label[64];
  sprintf(label, "%d %s", kItemBytes, text); /* Planted bug. */
  __asm__ volatile("" : : "r"(label) : "memory");
}

NOINLINE static void split_by_calls(const char* text, size_t item_bytes) {
  for (int index = 0; index < kItemCount; ++index)
    memcpy(items[index], text + index * item_bytes, item_bytes);
}

NOINLINE static void split_by_loop(const char* text, size_t item_bytes) {
  for (int index = 0; index < kItemCount; ++index) {
    volatile char* item = items[index];
    for (size_t count = item_bytes; count > 0; --count) *item++ = *text++;
  }
}

// "SIZE EXCESS": writes that many bytes more than an allocation of SIZE bytes can hold.
static void copy_padding(const char* text) {
  char* excess_text = NULL;
  char* const item = malloc(strtoul(text, &excess_text, 10));
  const size_t length = malloc_usable_size(item) + strtoul(excess_text, NULL, 10);
  copy_item(item, padding, length);
  copy_item(item + length / 2, padding, length - length / 2);
  free(item);
}

static void handle_request(int connection, const char* line, int length) {
  const char* const text = line + 1;
  allocate_items(kItemBytes);
  const size_t item_bytes = malloc_usable_size(items[0]);
  if (line[0] == 'C') copy_item(items[0], text, length - 1);
  if (line[0] == 'F') format_item(items[0], text);
  if (line[0] == 'L') convert_item(items[0], text);
  if (line[0] == 'P') copy_padding(text);
  if (line[0] == 'S') format_label(text);
  if (line[0] == 'c') split_by_calls(text, item_bytes);
  if (line[0] == 'l') split_by_loop(text, item_bytes);
  if (line[0] == 's') sscanf(text, item_bytes < 48 ? "%44c%44c" : "%48c%48c", items[0], items[1]);
  release_items(line[0] >= 'a' ? kItemCount : 1);
  dprintf(connection, "OK\n");
}
