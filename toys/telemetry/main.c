// telemetryd: a stateless UDP service. Its sample table shares a page with generated code, and an
// oversized table replaces that code.
#include <netinet/in.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "common/toy.h"

enum { MAX_DATAGRAM_BYTES = 1400, MAX_REPLY_BYTES = 64, PAGE_BYTES = 4096, TABLE_BYTES = 128 };
enum { HEADER_BYTES = 3, RECORD_HEADER_BYTES = 2, MAGIC = 0x54 };
enum Operation { OPERATION_CONVERT = 1, OPERATION_CHECKSUM = 2, OPERATION_STATUS = 3 };
enum RecordType { RECORD_LITERAL = 1, RECORD_RUN = 2, RECORD_DELTA = 3, RECORD_GAIN = 4 };

struct ConverterPage {
  uint8_t table[TABLE_BYTES];
  uint8_t routine[PAGE_BYTES - TABLE_BYTES];
};

struct Conversion {
  uint8_t* samples;
  size_t sample_count;
  uint32_t gain;
  uint8_t mask;
};

static struct ConverterPage* create_converter_page(void) {
  // mov eax, edi; imul eax, esi; ret
  static const uint8_t multiply_routine[] = {0x89, 0xf8, 0x0f, 0xaf, 0xc6, 0xc3};
  struct ConverterPage* page = mmap(NULL, sizeof *page, PROT_READ | PROT_WRITE | PROT_EXEC,
                                    MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) {
    toy_exit_with_errno("mmap");
  }
  memcpy(page->routine, multiply_routine, sizeof multiply_routine);
  return page;
}

// Planted bug: sample_count is bounded by the page instead of the table.
static bool append_sample(struct Conversion* conversion, uint8_t sample) {
  if (conversion->sample_count == (TOY_PATCHED ? TABLE_BYTES : PAGE_BYTES)) {
    return false;
  }
  conversion->samples[conversion->sample_count++] = sample ^ conversion->mask;
  return true;
}

static bool apply_record(struct Conversion* conversion, uint8_t type, const uint8_t* value,
                         size_t length) {
  bool valid = true;
  if (type == RECORD_LITERAL || type == RECORD_DELTA) {
    uint8_t sample = 0;
    for (size_t index = 0; valid && index < length; ++index) {
      sample = (uint8_t)(value[index] + (type == RECORD_DELTA ? sample : 0));
      valid = append_sample(conversion, sample);
    }
  } else if (type == RECORD_RUN && length == 2) {
    for (size_t index = 0; valid && index < value[0]; ++index) {
      valid = append_sample(conversion, value[1]);
    }
  } else if (type == RECORD_GAIN && length == 1) {
    conversion->gain = value[0];
  }
  return valid;
}

// Stores the sum of the samples times the gain in `result`. Returns false for a malformed datagram.
static bool convert_samples(struct ConverterPage* page, const uint8_t* datagram, size_t length,
                            uint32_t* result) {
  struct Conversion conversion = {.samples = (uint8_t*)page, .gain = 1, .mask = datagram[2]};
  size_t offset = HEADER_BYTES;
  while (offset + RECORD_HEADER_BYTES <= length) {
    const uint8_t* record = datagram + offset;
    offset += RECORD_HEADER_BYTES + (size_t)record[1];
    if (offset > length ||
        !apply_record(&conversion, record[0], record + RECORD_HEADER_BYTES, record[1])) {
      return false;
    }
  }
  uint32_t sum = 0;
  for (size_t index = 0; index < conversion.sample_count; ++index) {
    sum += conversion.samples[index];
  }
  typedef __attribute__((sysv_abi)) uint32_t Routine(uint32_t, uint32_t);
  Routine* multiply = (Routine*)page->routine;
  *result = multiply(sum, conversion.gain);
  return true;
}

static size_t build_reply(struct ConverterPage* page, const uint8_t* datagram, size_t length,
                          char* reply) {
  const int operation = length >= HEADER_BYTES && datagram[0] == MAGIC ? datagram[1] : 0;
  if (operation == OPERATION_STATUS) {
    return toy_format_status(reply, MAX_REPLY_BYTES);
  }
  uint32_t result = 0;
  if (operation == OPERATION_CHECKSUM) {
    result = toy_compute_checksum(datagram, length);
  } else if (operation != OPERATION_CONVERT || !convert_samples(page, datagram, length, &result)) {
    reply[0] = 'E';
    return 1;
  }
  reply[0] = 'R';
  memcpy(reply + 1, &result, sizeof result);
  return 1 + sizeof result;
}

int main(int argc, char** argv) {
  if (argc != 2) {
    (void)fputs("usage: telemetryd PORT\n", stderr);
    return 2;
  }
  struct ConverterPage* page = create_converter_page();
  struct pollfd watched = {.fd = toy_open_socket(argv[1], SOCK_DGRAM), .events = POLLIN};
  for (;;) {
    uint8_t datagram[MAX_DATAGRAM_BYTES];
    struct sockaddr_in client;
    socklen_t client_length = sizeof client;
    poll(&watched, 1, -1);
    const ssize_t length = recvfrom(watched.fd, datagram, sizeof datagram, MSG_DONTWAIT,
                                    (struct sockaddr*)&client, &client_length);
    if (length >= 0) {
      char reply[MAX_REPLY_BYTES];
      const size_t reply_length = build_reply(page, datagram, (size_t)length, reply);
      sendto(watched.fd, reply, reply_length, 0, (struct sockaddr*)&client, client_length);
    }
  }
}
