// Node-API binding: encodeBarcode(Buffer), computeChecksum(Buffer).

#include <node_api.h>

#include "services/barcodes/barcode.h"

typedef uint32_t (*BufferFunction)(const void* data, size_t length);

static napi_value call_with_buffer(napi_env environment, napi_callback_info call) {
  size_t argument_count = 1;
  napi_value argument = NULL;
  void* function = NULL;
  void* data = NULL;
  size_t length = 0;
  napi_value result = NULL;
  if (napi_get_cb_info(environment, call, &argument_count, &argument, NULL, &function) == napi_ok &&
      napi_get_buffer_info(environment, argument, &data, &length) == napi_ok) {
    napi_create_uint32(environment, ((BufferFunction)function)(data, length), &result);
  }
  return result;
}

static void export_function(napi_env environment, napi_value exports, const char* name,
                            BufferFunction function) {
  napi_value value = NULL;
  napi_create_function(environment, name, NAPI_AUTO_LENGTH, call_with_buffer, function, &value);
  napi_set_named_property(environment, exports, name, value);
}

NAPI_MODULE_INIT() {
  export_function(env, exports, "encodeBarcode", encode_barcode);
  export_function(env, exports, "computeChecksum", toy_compute_checksum);
  return exports;
}
