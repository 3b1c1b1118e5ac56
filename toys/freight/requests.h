// Request handlers of the freight toy, with its planted bugs. toys/README.md has the protocol.
#pragma once

#include <stddef.h>
#include <stdint.h>

// Multiplies both vulnerable buffers; 4 in the larger-buffer build.
#ifndef FREIGHT_BUFFER_SCALE
#define FREIGHT_BUFFER_SCALE 1
#endif

enum {
  FREIGHT_HEADER_BYTES = 4,
  FREIGHT_MAX_PAYLOAD_BYTES = 4096,
  FREIGHT_MAX_FIELD_BYTES = 1024,
  FREIGHT_MAX_ITEM_BYTES = 48,
  FREIGHT_MAX_ITEM_COUNT = 16,
  FREIGHT_LABEL_BYTES = 64 * FREIGHT_BUFFER_SCALE,
  FREIGHT_MANIFEST_BYTES = 128 * FREIGHT_BUFFER_SCALE,
};

// Per-session state. A manifest is open while compute_seal is not NULL.
struct Manifest {
  size_t length;
  size_t item_count;
  uint8_t items[FREIGHT_MANIFEST_BYTES];
  uint32_t (*compute_seal)(const void* items, size_t length);
  // Confines the planted overflow to this session's allocation.
  uint8_t padding[FREIGHT_MAX_ITEM_BYTES * FREIGHT_MAX_ITEM_COUNT];
};

// Executes one request and sends its reply frame to `connection`. Decodes `payload` in place.
void freight_answer_request(int connection, struct Manifest* manifest, uint8_t* payload,
                            size_t payload_length);
