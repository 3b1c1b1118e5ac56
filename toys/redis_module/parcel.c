// A toy module for Debian's redis-server. `PARCEL.LABEL text` replies with the sum of text's bytes.
// Planted bug: text is copied to a stack buffer without a length check.

#include "../common/parcel_label.h"

enum { kStatusOk = 0, kStatusError = 1 };

typedef struct RedisString RedisString;
// The first member of the server's context looks up the other functions of the module API.
typedef struct {
  int (*get_api)(const char* name, void* function_pointer);
} RedisContext;
typedef int (*CommandHandler)(RedisContext* context, RedisString** arguments, int argument_count);

static struct {
  void (*set_attributes)(RedisContext* context, const char* name, int version, int api_version);
  int (*create_command)(RedisContext* context, const char* name, CommandHandler handler,
                        const char* flags, int first_key, int last_key, int key_step);
  const char* (*get_string_bytes)(const RedisString* string, size_t* length);
  int (*reply_with_integer)(RedisContext* context, long long value);
  int (*reply_with_error)(RedisContext* context, const char* message);
} api;

static int handle_label(RedisContext* context, RedisString** arguments, int argument_count) {
  if (argument_count != 2) return api.reply_with_error(context, "ERR usage: PARCEL.LABEL text");
  size_t length = 0;
  const char* text = api.get_string_bytes(arguments[1], &length);
#ifdef TOY_PATCHED
  if (length > kLabelCapacity) return api.reply_with_error(context, "ERR text exceeds 64 bytes");
#endif
  return api.reply_with_integer(context, compute_label_checksum(text, length));
}

int RedisModule_OnLoad(RedisContext* context, RedisString** arguments, int argument_count) {
  (void)arguments;
  (void)argument_count;
  if (context->get_api("RedisModule_SetModuleAttribs", &api.set_attributes) != kStatusOk ||
      context->get_api("RedisModule_CreateCommand", &api.create_command) != kStatusOk ||
      context->get_api("RedisModule_StringPtrLen", &api.get_string_bytes) != kStatusOk ||
      context->get_api("RedisModule_ReplyWithLongLong", &api.reply_with_integer) != kStatusOk ||
      context->get_api("RedisModule_ReplyWithError", &api.reply_with_error) != kStatusOk) {
    return kStatusError;
  }
  api.set_attributes(context, "parcel", 1, 1);
  return api.create_command(context, "parcel.label", handle_label, "fast", 0, 0, 0);
}
