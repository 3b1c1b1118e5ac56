// metersd PORT: collects fuel meter logs over UDP, with recvmmsg and liblzma.
//
// A datagram is "FM", a type byte ('U' upload, 'S' status), a 4-byte sequence number, the 2-byte
// size of the log, the log as an xz stream, and a CRC-16/XMODEM of all earlier bytes. Numbers are
// big-endian. The reply to an upload is "ACK SEQUENCE CHECKSUM". Invalid datagrams are dropped.
//
// Planted bug: store_log allocates the declared size and copies the decompressed size.

#include <lzma.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

#include "common/toy.h"

enum { BATCH_SIZE = 16, MAX_DATAGRAM_BYTES = 8192, MAX_LOG_BYTES = 16384, CRC_BYTES = 2 };

struct __attribute__((packed)) Header {
  char magic[2];
  char type;
  uint32_t sequence;
  uint16_t log_bytes;
};

static uint16_t compute_crc16(const uint8_t* data, size_t size) {
  uint16_t crc = 0;
  while (size-- > 0) {
    crc ^= (uint16_t)(*data++ << 8);
    for (int bit = 0; bit < 8; ++bit) crc = (uint16_t)(crc << 1 ^ (crc & 0x8000 ? 0x1021 : 0));
  }
  return crc;
}

TOY_OWN_FRAME static uint32_t store_log(const uint8_t* log, size_t size, size_t declared_size) {
  uint8_t* record = calloc(1, TOY_PATCHED ? size : declared_size);
  if (record == NULL) toy_exit_with_errno("calloc");
  memcpy(record, log, size);
  const uint32_t checksum = toy_compute_checksum(record, size);
  free(record);
  return checksum;
}

// Writes at most TOY_STATUS_BYTES to `reply` and returns their count; 0 drops the datagram.
static size_t handle_datagram(const uint8_t* datagram, size_t size, char* reply) {
  struct Header header;
  if (size < sizeof header + CRC_BYTES || compute_crc16(datagram, size) != 0) return 0;
  memcpy(&header, datagram, sizeof header);
  if (memcmp(header.magic, "FM", sizeof header.magic) != 0) return 0;
  if (header.type == 'S') return toy_format_status(reply, TOY_STATUS_BYTES);

  static uint8_t log[MAX_LOG_BYTES];
  uint64_t memory_limit = 16 << 20;
  size_t input_offset = sizeof header;
  size_t log_size = 0;
  if (header.type != 'U' ||
      lzma_stream_buffer_decode(&memory_limit, 0, NULL, datagram, &input_offset, size - CRC_BYTES,
                                log, &log_size, sizeof log) != LZMA_OK) {
    return 0;
  }
  return (size_t)snprintf(reply, TOY_STATUS_BYTES, "ACK %u %u", ntohl(header.sequence),
                          store_log(log, log_size, ntohs(header.log_bytes)));
}

int main(int argc, char** argv) {
  toy_check_usage(argc == 2, "metersd PORT");
  const int server = toy_open_socket(argv[1], SOCK_DGRAM);
  static uint8_t datagrams[BATCH_SIZE][MAX_DATAGRAM_BYTES];
  struct sockaddr_in senders[BATCH_SIZE];
  struct iovec vectors[BATCH_SIZE];
  struct mmsghdr messages[BATCH_SIZE];
  for (int index = 0; index < BATCH_SIZE; ++index) {
    vectors[index] = (struct iovec){datagrams[index], MAX_DATAGRAM_BYTES};
    messages[index].msg_hdr = (struct msghdr){.msg_name = &senders[index],
                                              .msg_namelen = sizeof senders[index],
                                              .msg_iov = &vectors[index],
                                              .msg_iovlen = 1};
  }
  for (;;) {
    const int count = recvmmsg(server, messages, BATCH_SIZE, MSG_WAITFORONE, NULL);
    for (int index = 0; index < count; ++index) {
      char reply[TOY_STATUS_BYTES];
      const size_t size = handle_datagram(datagrams[index], messages[index].msg_len, reply);
      if (size == 0) continue;
      sendto(server, reply, size, 0, (struct sockaddr*)&senders[index], sizeof senders[index]);
    }
  }
}
