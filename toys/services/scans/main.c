// scansd PORT: receives batches from hand scanners. A frame is its length, the CRC-32 of the rest
// and a zlib stream of records. A record is a type byte, a length and a value. The reply is a frame
// with the sum of the values' checksums, or the status text for an empty batch. Numbers are 32-bit
// big-endian.

#include <arpa/inet.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <zlib.h>

#include "common/toy.h"

enum {
  MAX_BATCH_BYTES = 1 << 20,
  RECORD_HEADER_BYTES = 5,
  BARCODE_BYTES = 48,
  LOCATION_BYTES = 512
};

static uint32_t load_number(const uint8_t* bytes) {
  uint32_t number = 0;
  memcpy(&number, bytes, sizeof number);
  return ntohl(number);
}

TOY_OWN_FRAME static void copy_value(uint8_t* destination, const uint8_t* value, size_t length) {
  for (size_t index = 0; index < length; ++index) destination[index] = value[index];
}

// Planted bug: of copy_value's three callers, this one does not check the length.
TOY_OWN_FRAME static uint32_t store_barcode(const uint8_t* value, size_t length) {
  uint8_t barcode[BARCODE_BYTES];
  if (TOY_PATCHED && length > sizeof barcode) return 0;
  copy_value(barcode, value, length);
  return toy_compute_checksum(barcode, length);
}

TOY_OWN_FRAME static uint32_t store_location(const uint8_t* value, size_t length) {
  uint8_t location[LOCATION_BYTES];
  if (length > sizeof location) return 0;
  copy_value(location, value, length);
  return toy_compute_checksum(location, length);
}

static uint32_t store_photo(const uint8_t* value, size_t length) {
  uint8_t* photo = malloc(length + 1);
  if (photo == NULL) toy_exit_with_errno("malloc");
  copy_value(photo, value, length);
  const uint32_t checksum = toy_compute_checksum(photo, length);
  free(photo);
  return checksum;
}

static uint32_t store_records(const uint8_t* cursor, const uint8_t* end) {
  uint32_t sum = 0;
  while (end - cursor >= RECORD_HEADER_BYTES) {
    const uint8_t* value = cursor + RECORD_HEADER_BYTES;
    const uint32_t length = load_number(cursor + 1);
    if (length > end - value) break;
    if (*cursor == 'B') sum += store_barcode(value, length);
    if (*cursor == 'L') sum += store_location(value, length);
    if (*cursor == 'P') sum += store_photo(value, length);
    cursor = value + length;
  }
  return sum;
}

static bool handle_frame(int connection, uint8_t* frame, uint8_t* batch) {
  if (recv(connection, frame, 4, MSG_WAITALL) != 4) return false;
  const uint32_t frame_bytes = load_number(frame);
  uLongf batch_bytes = MAX_BATCH_BYTES;
  if (frame_bytes <= 4 || frame_bytes > MAX_BATCH_BYTES ||
      recv(connection, frame, frame_bytes, MSG_WAITALL) != frame_bytes ||
      crc32(0, frame + 4, frame_bytes - 4) != load_number(frame) ||
      uncompress(batch, &batch_bytes, frame + 4, frame_bytes - 4) != Z_OK) {
    return false;
  }
  uint32_t reply[1 + TOY_STATUS_BYTES / 4] = {0, htonl(store_records(batch, batch + batch_bytes))};
  const size_t length = batch_bytes > 0 ? 4 : toy_format_status((char*)&reply[1], TOY_STATUS_BYTES);
  reply[0] = htonl(length);
  return toy_send_all(connection, reply, 4 + length);
}

static bool serve_scanner(int connection) {
  uint8_t* buffers = malloc(2 * MAX_BATCH_BYTES);
  while (buffers != NULL && handle_frame(connection, buffers, buffers + MAX_BATCH_BYTES)) continue;
  free(buffers);
  close(connection);
  return true;
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "scansd PORT");
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_scanner);
}
