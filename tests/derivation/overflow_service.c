// A line-oriented test fixture with one planted stack overflow per command, each reached in another
// way. It is built with the stack protector, so plain filler is a complete trigger.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"

// NOLINTBEGIN(clang-analyzer-security.insecureAPI.strcpy): the unbounded copies are the fixture.

enum { BUFFER_BYTES = 64, MAX_LINE_BYTES = 1024, MAX_ITEM_COUNT = 8, MAX_PART_BYTES = 60 };

struct Session {
  char stored[MAX_LINE_BYTES];
  char items[MAX_ITEM_COUNT][MAX_LINE_BYTES];
  size_t item_count;
  uint32_t key_hash;
  bool is_raw_mode;
  size_t failure_count;
};

TOY_OWN_FRAME static size_t use_buffer(const char* buffer) { return buffer != NULL; }

TOY_OWN_FRAME static size_t copy_text(const char* text) {
  char buffer[BUFFER_BYTES];
  return use_buffer(strcpy(buffer, text));
}

static size_t store_text(struct Session* session, char* text) {
  return use_buffer(strcpy(session->stored, text));
}

static size_t print_stored_text(struct Session* session, char* text) {
  return copy_text(session->stored) + use_buffer(text);
}

static size_t join_words(struct Session* session, char* text) {
  const char* first = strsep(&text, " ");
  if (text == NULL || strlen(first) > MAX_PART_BYTES || strlen(text) > MAX_PART_BYTES) return 0;
  char buffer[BUFFER_BYTES];
  return use_buffer(strcat(strcpy(buffer, first), text)) + session->item_count;
}

static size_t put_at_offset(struct Session* session, char* text) {
  const unsigned long offset = strtoul(text, &text, 10);
  if (offset > MAX_PART_BYTES || strlen(text) > MAX_PART_BYTES) return 0;
  char buffer[BUFFER_BYTES];
  return use_buffer(strcpy(buffer + offset, text)) + session->item_count;
}

static size_t add_item(struct Session* session, char* text) {
  if (session->item_count == MAX_ITEM_COUNT) return 0;
  return use_buffer(strcpy(session->items[session->item_count++], text));
}

static size_t commit_items(struct Session* session, char* text) {
  char buffer[BUFFER_BYTES] = "";
  for (size_t index = 0; index < session->item_count; ++index)
    strcat(buffer, session->items[index]);
  session->item_count = 0;
  return use_buffer(buffer) + use_buffer(text);
}

static size_t decode_base64(struct Session* session, char* text) {
  static const char alphabet[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  static unsigned char values[256];
  for (size_t index = 0; index < 64; ++index) values[(int)alphabet[index]] = index;
  char buffer[BUFFER_BYTES] = "";
  char* end = buffer;
  for (unsigned char* group = (unsigned char*)text; group[0] && group[1] && group[2] && group[3];
       group += 4) {
    *end++ = (char)(values[group[0]] << 2 | values[group[1]] >> 4);
    *end++ = (char)(values[group[1]] << 4 | values[group[2]] >> 2);
    *end++ = (char)(values[group[2]] << 6 | values[group[3]]);
  }
  return use_buffer(buffer) + session->item_count;
}

static size_t escape_markup(struct Session* session, char* text) {
  if (strlen(text) > MAX_PART_BYTES) return 0;
  char buffer[BUFFER_BYTES] = "";
  char* end = buffer;
  for (; *text != '\0'; ++text) {
    if (*text == '<') {
      end = stpcpy(end, "&lt;");
    } else {
      *end++ = *text;
    }
  }
  return use_buffer(buffer) + session->item_count;
}

static size_t copy_if_checksum_matches(struct Session* session, char* text) {
  const unsigned long checksum = strtoul(text, &text, 10);
  if (checksum != toy_compute_checksum(text, strlen(text))) return 0;
  return copy_text(text) + session->item_count;
}

static size_t set_mode(struct Session* session, char* text) {
  session->is_raw_mode = strcmp(text, "raw") == 0;
  return 1;
}

static size_t copy_in_raw_mode(struct Session* session, char* text) {
  return session->is_raw_mode ? copy_text(text) + 1 : 0;
}

static size_t toggle_mode(struct Session* session, char* text) {
  session->is_raw_mode = !session->is_raw_mode;
  return use_buffer(text);
}

static size_t copy_on_third_failure(struct Session* session, char* text) {
  return ++session->failure_count == 3 ? copy_text(text) + 1 : 0;
}

static size_t copy_if_key_is_known(struct Session* session, char* text) {
  const char* key = strsep(&text, " ");
  const uint32_t hash = toy_compute_checksum(key, strlen(key));
  return text != NULL && hash == session->key_hash ? copy_text(text) + 1 : 0;
}

static size_t register_key(struct Session* session, char* key) {
  session->key_hash = toy_compute_checksum(key, strlen(key));
  return 1;
}

static size_t copy_named_field(struct Session* session, char* text) {
  size_t result = session->item_count;
  for (char* value = strsep(&text, ";"); value != NULL; value = strsep(&text, ";")) {
    const char* key = strsep(&value, "=");
    if (value != NULL && strcmp(key, "depot") == 0) result += copy_text(value);
  }
  return result;
}

static const struct {
  const char* name;
  size_t (*handle_argument)(struct Session* session, char* text);
} commands[] = {
    {"STORE", store_text},
    {"PRINT", print_stored_text},
    {"JOIN", join_words},
    {"PUT", put_at_offset},
    {"ITEM", add_item},
    {"COMMIT", commit_items},
    {"BASE64", decode_base64},
    {"MARKUP", escape_markup},
    {"SUM", copy_if_checksum_matches},
    {"MODE", set_mode},
    {"DATA", copy_in_raw_mode},
    {"FIELDS", copy_named_field},
    {"TOGGLE", toggle_mode},
    {"FAIL", copy_on_third_failure},
    {"REGISTER", register_key},
    {"LOOKUP", copy_if_key_is_known},
};

static void execute_line(struct Session* session, char* line) {
  const char* name = strsep(&line, " ");
  for (size_t index = 0; line != NULL && index < sizeof commands / sizeof commands[0]; ++index) {
    if (strcmp(name, commands[index].name) == 0) commands[index].handle_argument(session, line);
  }
}

static bool serve_connection(int connection) {
  static struct Session session;
  static char input[MAX_LINE_BYTES];
  size_t length = 0;
  ssize_t received_length = 0;
  while ((received_length = recv(connection, input + length, sizeof input - length, 0)) > 0) {
    length += (size_t)received_length;
    for (char* end = NULL; (end = memchr(input, '\n', length)) != NULL;) {
      *end++ = '\0';
      execute_line(&session, input);
      toy_send_all(connection, "OK\n", 3);
      length -= (size_t)(end - input);
      memmove(input, end, length);
    }
  }
  close(connection);
  return true;
}

// NOLINTEND(clang-analyzer-security.insecureAPI.strcpy)

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  toy_serve_sequentially(toy_open_socket(argv[1], SOCK_STREAM), serve_connection);
}
