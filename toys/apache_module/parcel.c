// A toy module for Debian's Apache. /label replies with the sum of the bytes of its percent-decoded
// query, or else of its body. The planted bug is in common/parcel_label.h.

#include <httpd.h>
// The other headers need httpd.h first.
#include <http_config.h>
#include <http_protocol.h>

#include "../common/parcel_label.h"

enum { kMaxBodyBytes = 4096 };

static size_t read_body(request_rec* request, char* body) {
  size_t length = 0;
  if (ap_setup_client_block(request, REQUEST_CHUNKED_DECHUNK) != OK) return 0;
  while (length < kMaxBodyBytes) {
    const long count = ap_get_client_block(request, body + length, kMaxBodyBytes - length);
    if (count <= 0) break;
    length += count;
  }
  return length;
}

static int handle_label(request_rec* request) {
  if (strcmp(request->uri, "/label") != 0) return DECLINED;
  char* const text = request->args ? request->args : apr_palloc(request->pool, kMaxBodyBytes);
  if (request->args && ap_unescape_urlencoded(text) != OK) return HTTP_BAD_REQUEST;
  const size_t length = request->args ? strlen(text) : read_body(request, text);
  ap_rprintf(request, "checksum=%ld\n", (long)compute_label_checksum(text, length));
  return OK;
}

static void register_hooks(apr_pool_t* pool) {
  (void)pool;
  ap_hook_handler(handle_label, NULL, NULL, APR_HOOK_MIDDLE);
}

module parcel_module = {STANDARD20_MODULE_STUFF, .register_hooks = register_hooks};
