// trackingd: a threaded HTTP/1.1 parcel lookup whose percent-decoder overflows a stack buffer.
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/toy.h"

enum { MAX_REQUEST_BYTES = 8192, MAX_BODY_BYTES = 128, PARCEL_BYTES = 96 };

struct Connection {
  int descriptor;
  size_t buffered_bytes;
  char buffer[MAX_REQUEST_BYTES + 1];   // NUL-terminated.
  char request[MAX_REQUEST_BYTES + 1];  // The current request, split in place.
};

static bool receive_more(struct Connection* connection) {
  const size_t free_bytes = MAX_REQUEST_BYTES - connection->buffered_bytes;
  char* end = connection->buffer + connection->buffered_bytes;
  const ssize_t read_bytes = free_bytes == 0 ? 0 : recv(connection->descriptor, end, free_bytes, 0);
  if (read_bytes <= 0) {
    return read_bytes < 0 && errno == EINTR;
  }
  connection->buffered_bytes += (size_t)read_bytes;
  end[read_bytes] = '\0';
  return true;
}

static size_t parse_content_length(const char* head, const char* head_end) {
  static const char prefix[] = "\r\ncontent-length:";
  for (const char* line = strchr(head, '\r'); line < head_end; line = strchr(line + 1, '\r')) {
    if (strncasecmp(line, prefix, sizeof prefix - 1) == 0) {
      return strtoul(line + sizeof prefix - 1, NULL, 10);
    }
  }
  return 0;
}

// Moves the next request to connection->request and returns its body, or NULL at the end of input.
static char* receive_request(struct Connection* connection) {
  const char* head_end = NULL;
  while ((head_end = strstr(connection->buffer, "\r\n\r\n")) == NULL) {
    if (!receive_more(connection)) {
      return NULL;
    }
  }
  const size_t head_length = (size_t)(head_end - connection->buffer) + 4;
  const size_t body_length = parse_content_length(connection->buffer, head_end);
  while (connection->buffered_bytes - head_length < body_length) {
    if (!receive_more(connection)) {
      return NULL;
    }
  }
  const size_t request_length = head_length + body_length;
  memcpy(connection->request, connection->buffer, request_length);
  connection->request[request_length] = '\0';
  connection->buffered_bytes -= request_length;
  memmove(connection->buffer, connection->buffer + request_length, connection->buffered_bytes + 1);
  return connection->request + head_length;
}

// Returns the still encoded value of the last parameter that starts with `prefix`, in any case.
static const char* find_parameter(char* form, const char* prefix) {
  const size_t prefix_length = strlen(prefix);
  const char* value = NULL;
  for (const char* pair = strsep(&form, "&"); pair != NULL; pair = strsep(&form, "&")) {
    if (strncasecmp(pair, prefix, prefix_length) == 0) {
      value = pair + prefix_length;
    }
  }
  return value;
}

// Decodes "%XX" and "+" into at most `capacity` bytes and returns the decoded length.
TOY_OWN_FRAME static size_t decode_value(const char* encoded, char* output, size_t capacity) {
  size_t length = 0;
  for (; *encoded != '\0' && length < capacity; ++encoded) {
    const int high = *encoded == '%' ? toy_parse_hex_digit(encoded[1]) : -1;
    const int low = high >= 0 ? toy_parse_hex_digit(encoded[2]) : -1;
    if (low >= 0) {
      output[length++] = (char)(high * 16 + low);
      encoded += 2;
    } else {
      output[length++] = (char)(*encoded == '+' ? ' ' : *encoded);
    }
  }
  return length;
}

// Planted bug: the capacity passed to decode_value is that of the request, not of `parcel`.
TOY_OWN_FRAME static uint32_t look_up_parcel(const char* encoded) {
  char parcel[PARCEL_BYTES];
  const size_t length =
      decode_value(encoded, parcel, TOY_PATCHED ? PARCEL_BYTES : MAX_REQUEST_BYTES);
  return toy_compute_checksum(parcel, length);
}

static uint32_t search_text(const char* encoded) {
  char text[MAX_REQUEST_BYTES];
  return toy_compute_checksum(text, decode_value(encoded, text, sizeof text));
}

// Writes the response body for `path`. Returns false for an unknown path or a missing parameter.
static bool route_request(const char* path, char* form, char* body) {
  if (strcmp(path, "/status") == 0) {
    return toy_format_status(body, MAX_BODY_BYTES) > 0;
  }
  if (strcmp(path, "/track") == 0) {
    const char* parcel = find_parameter(form, "parcel=");
    return parcel != NULL &&
           snprintf(body, MAX_BODY_BYTES, "parcel %08x\n", look_up_parcel(parcel)) > 0;
  }
  const char* text = strcmp(path, "/search") == 0 ? find_parameter(form, "text=") : NULL;
  return text != NULL && snprintf(body, MAX_BODY_BYTES, "search %08x\n", search_text(text)) > 0;
}

static bool answer_request(int descriptor, char* request, char* request_body) {
  const char* method = strsep(&request, " ");
  char* query = strsep(&request, " ");
  const char* path = strsep(&query, "?");
  char* form = strcasecmp(method, "POST") == 0 ? request_body : query;

  char body[MAX_BODY_BYTES] = "not found\n";
  const bool found = path != NULL && route_request(path, form, body);
  char response[2 * MAX_BODY_BYTES];
  const int length =
      snprintf(response, sizeof response, "HTTP/1.1 %s\r\nContent-Length: %zu\r\n\r\n%s",
               found ? "200 OK" : "404 Not Found", strlen(body), body);
  return toy_send_all(descriptor, response, (size_t)length);
}

static bool serve_connection(int descriptor) {
  struct Connection* connection = malloc(sizeof *connection);
  if (connection == NULL) {
    toy_exit_with_errno("malloc");
  }
  connection->descriptor = descriptor;
  connection->buffered_bytes = 0;
  connection->buffer[0] = '\0';
  char* body = receive_request(connection);
  while (body != NULL && answer_request(descriptor, connection->request, body)) {
    body = receive_request(connection);
  }
  free(connection);
  close(descriptor);
  return true;
}

int main(int argc, char** argv) {
  if (argc != 2) {
    (void)fputs("usage: trackingd PORT\n", stderr);
    return 2;
  }
  toy_serve_with_threads(toy_open_socket(argv[1], SOCK_STREAM), serve_connection);
}
