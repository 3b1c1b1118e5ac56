// A toy service with planted bugs behind many decoders. A request is one read:
// a decoder letter, a sink letter and the encoded payload. Never deploy it.
#include <arpa/inet.h>
#include <ctype.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MAX_BYTES = 1024, NAME_BYTES = 16, DISPATCH_STRIDE = 16 };

static const char base64_alphabet[] =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
static uint8_t base64_values[256];
static uint8_t* code_page;

static int parse_hex_digit(int digit) {
  if (digit >= '0' && digit <= '9') return digit - '0';
  return digit >= 'a' && digit <= 'f' ? digit - 'a' + 10 : -1;
}

// The result depends on the digit only through branches, so no data flows from one to the other.
static int search_hex_digit(int digit) {
  static const volatile char digits[] = "0123456789abcdef";
  for (int value = 0; value < 16; ++value) {
    if (digits[value] == digit) return value;
  }
  return -1;
}

static size_t decode_hex(const uint8_t* text, uint8_t* output, int (*parse_digit)(int)) {
  size_t length = 0;
  for (; parse_digit(text[0]) >= 0 && parse_digit(text[1]) >= 0; text += 2) {
    output[length++] = parse_digit(text[0]) * 16 + parse_digit(text[1]);
  }
  return length;
}

static size_t decode_percent(const uint8_t* text, uint8_t* output) {
  size_t length = 0;
  for (; *text > ' ' && *text != '&'; text += *text == '%' ? 3 : 1) {
    output[length++] =
        *text == '%' ? parse_hex_digit(text[1]) * 16 + parse_hex_digit(text[2]) : *text;
  }
  return length;
}

static size_t decode_base64(const uint8_t* text, uint8_t* output) {
  size_t length = 0;
  for (; text[0] && text[1] && text[2] && text[3]; text += 4) {
    uint32_t group = 0;
    for (int index = 0; index < 4; ++index) {
      if (base64_values[text[index]] > 63) return length;
      group = group << 6 | base64_values[text[index]];
    }
    for (int shift = 16; shift >= 0; shift -= 8) output[length++] = group >> shift;
  }
  return length;
}

static size_t decode_number(const uint8_t* text, uint8_t* output, int base) {
  const uint64_t value = strtoull((const char*)text, NULL, base);
  memcpy(output + NAME_BYTES, &value, sizeof value);
  return NAME_BYTES + sizeof value;
}

// The payload ends with a little-endian polynomial hash of the rest.
static size_t decode_checksummed(const uint8_t* payload, size_t length, uint8_t* output) {
  uint32_t expected = 0;
  uint32_t checksum = 0;
  if (length < sizeof expected) return 0;
  length -= sizeof expected;
  memcpy(&expected, payload + length, sizeof expected);
  for (size_t index = 0; index < length; ++index) checksum = checksum * 31 + payload[index];
  memcpy(output, payload, length);
  return checksum == expected ? length : 0;
}

static size_t decode_payload(int decoder, const uint8_t* payload, size_t length, uint8_t* output) {
  if (decoder == 'h') return decode_hex(payload, output, parse_hex_digit);
  if (decoder == 'w') return decode_hex(payload, output, search_hex_digit);
  if (decoder == 'p') return decode_percent(payload, output);
  if (decoder == 'b') return decode_base64(payload, output);
  if (decoder == 'd') return decode_number(payload, output, 10);
  if (decoder == 'x') return decode_number(payload, output, 16);
  if (decoder == 'c') return decode_checksummed(payload, length, output);
  if (decoder == 's' || decoder == 'u') length = strcspn((const char*)payload, " \r\n");
  for (size_t index = 0; index < length; ++index) {
    output[index] = payload[decoder == 'e' ? length - 1 - index : index];
    if (decoder == 'o') output[index] ^= 1;
    if (decoder == 'u') output[index] = toupper(output[index]);
  }
  return length;
}

static void handle_record(void) {}

// Planted bug: bytes 16 to 23 replace the handler.
static void call_record_handler(const uint8_t* data, size_t length) {
  static struct {
    char name[NAME_BYTES];
    void (*volatile handler)(void);
    char padding[MAX_BYTES];
  } record;
  record.handler = handle_record;
  memcpy(&record, data, length);
  record.handler();
}

static void run_program(const char* format, const char* name) {
  char path[2 * MAX_BYTES];
  snprintf(path, sizeof path, format, name);
  if (fork() == 0) {
    execlp(path, path, (char*)NULL);
    _exit(1);
  }
  wait(NULL);
}

static void run_shell(const char* format, const char* argument) {
  char command[2 * MAX_BYTES];
  snprintf(command, sizeof command, format, argument);
  if (system(command) < 0) perror("system");
}

static void use_data(int sink, const uint8_t* data, size_t length) {
  const char* text = (const char*)data;
  if (sink == 'L') usleep(200000);  // The same bug as F, after more than the first replay budget.
  if (sink == 'F' || sink == 'L') call_record_handler(data, length);
  if (sink == 'C') ((void (*)(void))memcpy(code_page, data, length))();  // Planted bug.
  if (sink == 'N') {  // The same bug, with a nop that falls through into the input.
    code_page[0] = 0x90;
    memcpy(code_page + 1, data, length);
    ((void (*)(void))code_page)();
  }
  if (sink == 'P') run_program("%s", text);               // Planted bug.
  if (sink == 'S') run_shell("echo %s", text);            // Planted bug.
  if (sink == 'G') run_program("/srv/cgi-bin/%s", text);  // Planted bug: "../".
  // The other sinks are safe.
  if (sink == 'Q' && strchr(text, '\'') == NULL) run_shell("echo '%s'", text);
  if (sink == 'A' && strcmp(text, "uptime") == 0) run_program("%s", text);
  if (sink == 'J') ((void (*)(void))(code_page + DISPATCH_STRIDE * data[0]))();
  uint32_t index = 0;
  memcpy(&index, data, sizeof index);
  if (sink == 'K' && index < 800) ((void (*)(void))(code_page + 5 * index))();
}

int main(int argument_count, char** arguments) {
  memset(base64_values, 0xff, sizeof base64_values);
  for (int value = 0; value < 64; ++value) base64_values[(int)base64_alphabet[value]] = value;
  code_page = mmap(NULL, 256 * DISPATCH_STRIDE, PROT_READ | PROT_WRITE | PROT_EXEC,
                   MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (argument_count != 2 || code_page == MAP_FAILED) return 1;
  memset(code_page, 0xc3, 256 * DISPATCH_STRIDE);  // ret

  const struct sockaddr_in address = {.sin_family = AF_INET,
                                      .sin_port = htons(atoi(arguments[1])),
                                      .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) || listen(listener, 8)) {
    return 1;
  }
  for (int connection = 0; (connection = accept(listener, NULL, NULL)) >= 0; close(connection)) {
    while (1) {
      uint8_t request[MAX_BYTES + 4] = {0};
      uint8_t data[MAX_BYTES] = {0};
      const ssize_t length = read(connection, request, MAX_BYTES);
      if (length < 2) break;
      use_data(request[1], data, decode_payload(request[0], request + 2, length - 2, data));
      if (write(connection, "OK", 2) < 0) break;
    }
  }
  return 1;
}
