#include "freight/requests.h"

#include <arpa/inet.h>
#include <stdio.h>
#include <string.h>

#include "common/toy.h"

// The reply buffer is larger than any label overflow, which therefore never reaches the frames
// above freight_answer_request. The marker function resumes in one of those frames.
enum { REPLY_CAPACITY = 2 * FREIGHT_MAX_FIELD_BYTES, FIELD_HEADER_BYTES = 3, ROUTE_LENGTH = 100 };

struct Field {
  uint8_t* data;
  size_t length;
};

struct Request {
  struct Field name;
  struct Field comment;
  uint32_t quantity;
};

static bool decode_hex_field(struct Field* field) {
  if (field->length % 2 != 0) {
    return false;
  }
  field->length /= 2;
  for (size_t index = 0; index < field->length; ++index) {
    const int high = toy_parse_hex_digit(field->data[2 * index]);
    const int low = toy_parse_hex_digit(field->data[2 * index + 1]);
    if (high < 0 || low < 0) {
      return false;
    }
    field->data[index] = (uint8_t)(high * 16 + low);
  }
  return true;
}

// A repeated tag replaces the earlier value; an unknown tag is skipped.
static bool store_field(struct Request* request, uint8_t tag, struct Field field) {
  switch (tag | 0x20) {
    case 'n':
      request->name = field;
      return true;
    case 'h':
      request->name = field;
      return decode_hex_field(&request->name);
    case 'c':
      request->comment = field;
      return true;
    case 'q':
      if (field.length != 2) {
        return false;
      }
      request->quantity = field.data[0] * 256U + field.data[1];
      return true;
    default:
      return true;
  }
}

static bool parse_fields(struct Request* request, uint8_t* cursor, size_t remaining_bytes) {
  while (remaining_bytes >= FIELD_HEADER_BYTES) {
    const struct Field field = {cursor + FIELD_HEADER_BYTES, cursor[1] * 256U + cursor[2]};
    remaining_bytes -= FIELD_HEADER_BYTES;
    if (field.length > remaining_bytes || field.length > FREIGHT_MAX_FIELD_BYTES ||
        !store_field(request, cursor[0], field)) {
      return false;
    }
    cursor = field.data + field.length;
    remaining_bytes -= field.length;
  }
  return remaining_bytes == 0;
}

static size_t format_text(char* reply, const char* text) {
  return (size_t)(stpcpy(reply, text) - reply);
}

static size_t format_value(char* reply, const char* keyword, size_t value) {
  return (size_t)snprintf(reply, REPLY_CAPACITY, "%s %zu", keyword, value);
}

// Planted bug 1: name_length is not compared with sizeof label.
TOY_OWN_FRAME static uint32_t compute_label_code(const uint8_t* name, size_t name_length) {
  uint8_t label[FREIGHT_LABEL_BYTES];
  memset(label, ' ', sizeof label);
  memcpy(label, name, name_length);
  return toy_compute_checksum(label, sizeof label);
}

static size_t print_label(struct Field name, char* reply) {
  if (TOY_PATCHED && name.length > FREIGHT_LABEL_BYTES) {
    return format_text(reply, "ERROR name too long");
  }
  return format_value(reply, "LABEL", compute_label_code(name.data, name.length));
}

static size_t open_manifest(struct Manifest* manifest, char* reply) {
  manifest->length = 0;
  manifest->item_count = 0;
  manifest->compute_seal = toy_compute_checksum;
  return format_text(reply, "OPENED");
}

// Planted bug 2: each item is bounded, but their sum is not compared with sizeof manifest->items.
static size_t append_item(struct Manifest* manifest, struct Field item, char* reply) {
  if (manifest->compute_seal == NULL) {
    return format_text(reply, "ERROR no manifest");
  }
  if (item.length > FREIGHT_MAX_ITEM_BYTES || manifest->item_count == FREIGHT_MAX_ITEM_COUNT ||
      (TOY_PATCHED && manifest->length + item.length > sizeof manifest->items)) {
    return format_text(reply, "ERROR manifest full");
  }
  memcpy(manifest->items + manifest->length, item.data, item.length);
  manifest->length += item.length;
  ++manifest->item_count;
  return format_value(reply, "APPENDED", manifest->length);
}

static size_t seal_manifest(struct Manifest* manifest, char* reply) {
  if (manifest->compute_seal == NULL) {
    return format_text(reply, "ERROR no manifest");
  }
  const uint32_t seal = manifest->compute_seal(manifest->items, manifest->length);
  manifest->compute_seal = NULL;
  return format_value(reply, "SEALED", seal);
}

// Planted crash without execution control: depot 0 has no record, so this reads address 0.
static size_t get_depot_capacity(uint32_t depot, char* reply) {
  static const uint32_t standard_capacity = 500;
  const uint32_t* volatile capacity = depot == 0 && !TOY_PATCHED ? NULL : &standard_capacity;
  return format_value(reply, "DEPOT", *capacity);
}

// Planted hang: stride 0 never reaches ROUTE_LENGTH.
static size_t count_route_stops(uint32_t stride, char* reply) {
  if (TOY_PATCHED && stride == 0) {
    return format_text(reply, "ERROR zero stride");
  }
  size_t stop_count = 0;
  for (volatile uint32_t distance = 0; distance < ROUTE_LENGTH; distance += stride) {
    ++stop_count;
  }
  return format_value(reply, "ROUTE", stop_count);
}

static size_t execute_request(struct Manifest* manifest, uint8_t* payload, size_t payload_length,
                              char* reply) {
  struct Request request = {.name = {payload, 0}, .comment = {payload, 0}, .quantity = 1};
  if (payload_length == 0 || !parse_fields(&request, payload + 1, payload_length - 1)) {
    return format_text(reply, "ERROR malformed request");
  }
  switch (payload[0] | 0x20) {
    case 'p':
      return format_text(reply, "PONG");
    case 'q':
      return format_value(reply, "QUOTE", 7UL * request.quantity + request.name.length);
    case 'n':
      return format_value(reply, "NOTED",
                          toy_compute_checksum(request.name.data, request.name.length) ^
                              toy_compute_checksum(request.comment.data, request.comment.length));
    case 'l':
      return print_label(request.name, reply);
    case 'o':
      return open_manifest(manifest, reply);
    case 'a':
      return append_item(manifest, request.name, reply);
    case 's':
      return seal_manifest(manifest, reply);
    case 'd':
      return get_depot_capacity(request.quantity, reply);
    case 'r':
      return count_route_stops(request.quantity, reply);
    case 'i':
      return toy_format_status(reply, REPLY_CAPACITY);
    default:
      return format_text(reply, "ERROR unknown opcode");
  }
}

void freight_answer_request(int connection, struct Manifest* manifest, uint8_t* payload,
                            size_t payload_length) {
  char frame[FREIGHT_HEADER_BYTES + REPLY_CAPACITY];
  const size_t reply_length =
      execute_request(manifest, payload, payload_length, frame + FREIGHT_HEADER_BYTES);
  const uint32_t header = htonl((uint32_t)reply_length);
  memcpy(frame, &header, sizeof header);
  toy_send_all(connection, frame, FREIGHT_HEADER_BYTES + reply_length);
}
