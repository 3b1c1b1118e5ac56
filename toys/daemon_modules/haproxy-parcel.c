// A toy Lua module for Debian's HAProxy. It is one function, which returns the sum of its
// argument's bytes. The planted bug is in common/parcel_label.h.

#include "../common/parcel_label.h"

typedef struct lua_State lua_State;
const char* luaL_checklstring(lua_State* state, int index, size_t* length);
void lua_pushinteger(lua_State* state, long long value);
void lua_pushcclosure(lua_State* state, int (*function)(lua_State*), int upvalue_count);

static int handle_label(lua_State* state) {
  size_t length = 0;
  const char* const text = luaL_checklstring(state, 1, &length);
  lua_pushinteger(state, compute_label_checksum(text, length));
  return 1;
}

int luaopen_parcel(lua_State* state) {
  lua_pushcclosure(state, handle_label, 0);
  return 1;
}
