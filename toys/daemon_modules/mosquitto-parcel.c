// A toy plug-in for Debian's Mosquitto that drops each message whose bytes have the sum 0. The
// planted bug is in common/parcel_label.h.

#include <stdint.h>

#include "../common/parcel_label.h"

enum { kPluginVersion = 5, kMessageEvent = 7, kAccessDenied = 12 };

// The start of struct mosquitto_evt_message.
typedef struct {
  void *future, *client;
  char *topic, *payload;
  void *properties, *reason;
  uint32_t payload_length;
} MessageEvent;

int mosquitto_callback_register(void* plugin, int event, int (*callback)(int, void*, void*),
                                const void* event_data, void* user_data);

static int handle_message(int event, void* event_data, void* user_data) {
  (void)event;
  (void)user_data;
  const MessageEvent* const message = event_data;
  return compute_label_checksum(message->payload, message->payload_length) == 0 ? kAccessDenied : 0;
}

int mosquitto_plugin_version(void) { return kPluginVersion; }

int mosquitto_plugin_init(void* plugin) {
  return mosquitto_callback_register(plugin, kMessageEvent, handle_message, NULL, NULL);
}

int mosquitto_plugin_cleanup(void) { return 0; }
