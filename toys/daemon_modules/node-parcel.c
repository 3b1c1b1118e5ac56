// A toy addon for Node. It exports one function, which returns the sum of its argument's bytes. The
// planted bug is in common/parcel_label.h.

#include <node_api.h>

#include "../common/parcel_label.h"

static napi_value handle_label(napi_env environment, napi_callback_info call) {
  static char text[4096];
  size_t argument_count = 1, length = 0;
  napi_value argument, result;
  napi_get_cb_info(environment, call, &argument_count, &argument, NULL, NULL);
  napi_get_value_string_latin1(environment, argument, text, sizeof text, &length);
  napi_create_int64(environment, compute_label_checksum(text, length), &result);
  return result;
}

napi_value napi_register_module_v1(napi_env environment, napi_value exports) {
  napi_create_function(environment, "label", NAPI_AUTO_LENGTH, handle_label, NULL, &exports);
  return exports;
}
