// routesd PORT: a JSON API for route plans, on libmicrohttpd's thread pool and Jansson.
//
//   POST /plans     {}                                   -> 201, Location: /plans/ID
//   POST /plans/ID  {"stops": [code, ...], "note": text} -> {"note", "route"}
//   GET /status

#include <inttypes.h>
#include <jansson.h>
#include <microhttpd.h>
#include <string.h>

#include "common/toy.h"
#include "services/handles.h"

enum { ROUTE_BYTES = 128, MAX_CODE_BYTES = 5, MAX_BODY_BYTES = 8 << 20, THREAD_COUNT = 6 };

struct Upload {
  FILE* stream;
  char* body;
  size_t body_bytes;
};

// Planted bug: snprintf returns the untruncated length, so the remaining capacity wraps around.
TOY_OWN_FRAME static uint32_t compute_route_key(const json_t* stops) {
  char route[ROUTE_BYTES] = "";
  size_t length = 0;
  for (size_t index = 0; index < json_array_size(stops); ++index) {
    const char* code = json_string_value(json_array_get(stops, index));
    if (code == NULL || (TOY_PATCHED && length >= sizeof route)) break;
    length += snprintf(route + length, sizeof route - length, "%.*s", MAX_CODE_BYTES, code);
  }
  return toy_compute_checksum(route, strlen(route));
}

// Takes ownership of `value`. `location` may be NULL.
static enum MHD_Result send_json(struct MHD_Connection* connection, unsigned status, json_t* value,
                                 const char* location) {
  char* text = json_dumps(value, JSON_COMPACT | JSON_SORT_KEYS | JSON_ENCODE_ANY);
  json_decref(value);
  struct MHD_Response* response =
      MHD_create_response_from_buffer(strlen(text), text, MHD_RESPMEM_MUST_FREE);
  if (location != NULL) MHD_add_response_header(response, "Location", location);
  MHD_add_response_header(response, "Content-Type", "application/json");
  const enum MHD_Result result = MHD_queue_response(connection, status, response);
  MHD_destroy_response(response);
  return result;
}

static enum MHD_Result route_request(struct MHD_Connection* connection, const char* path,
                                     json_t* body) {
  char text[TOY_STATUS_BYTES];
  if (strcmp(path, "/status") == 0) {
    toy_format_status(text, sizeof text);
    return send_json(connection, MHD_HTTP_OK, json_string(text), NULL);
  }
  if (strcmp(path, "/plans") == 0) {
    snprintf(text, sizeof text, "/plans/%" PRIx64, issue_handle(64));
    return send_json(connection, MHD_HTTP_CREATED, json_object(), text);
  }
  uint64_t plan_id = 0;
  if (sscanf(path, "/plans/%" SCNx64, &plan_id) != 1 || !is_valid_handle(plan_id)) {
    return send_json(connection, MHD_HTTP_NOT_FOUND, json_string("unknown plan"), NULL);
  }
  json_t* stops = NULL;
  const char* note = "";
  if (json_unpack(body, "{s:o, s?s}", "stops", &stops, "note", &note) != 0) {
    return send_json(connection, MHD_HTTP_BAD_REQUEST, json_string("malformed plan"), NULL);
  }
  json_t* reply = json_pack("{s:I, s:I}", "route", (json_int_t)compute_route_key(stops), "note",
                            (json_int_t)toy_compute_checksum(note, strlen(note)));
  return send_json(connection, MHD_HTTP_OK, reply, NULL);
}

static enum MHD_Result handle_request(void*, struct MHD_Connection* connection, const char* path,
                                      const char*, const char*, const char* data,
                                      size_t* data_bytes, void** context) {
  struct Upload* upload = *context;
  if (upload == NULL) {
    *context = upload = calloc(1, sizeof *upload);
    upload->stream = open_memstream(&upload->body, &upload->body_bytes);
    return MHD_YES;
  }
  if (*data_bytes > 0) {
    *data_bytes -= fwrite(data, 1, *data_bytes, upload->stream);
    return ftell(upload->stream) <= MAX_BODY_BYTES ? MHD_YES : MHD_NO;
  }
  fflush(upload->stream);
  json_auto_t* body = json_loadb(upload->body, upload->body_bytes, 0, NULL);
  return route_request(connection, path, body);
}

static void free_upload(void*, struct MHD_Connection*, void** context,
                        enum MHD_RequestTerminationCode) {
  struct Upload* upload = *context;
  if (upload == NULL) return;
  fclose(upload->stream);
  free(upload->body);
  free(upload);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "routesd PORT");
  if (MHD_start_daemon(MHD_USE_POLL_INTERNAL_THREAD, 0, NULL, NULL, handle_request, NULL,
                       MHD_OPTION_LISTEN_SOCKET, toy_open_socket(arguments[1], SOCK_STREAM),
                       MHD_OPTION_THREAD_POOL_SIZE, THREAD_COUNT, MHD_OPTION_NOTIFY_COMPLETED,
                       free_upload, NULL, MHD_OPTION_END) == NULL) {
    toy_exit_with_errno("MHD_start_daemon");
  }
  for (;;) pause();
}
