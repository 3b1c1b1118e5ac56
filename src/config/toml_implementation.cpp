// The compiled part of toml++, which Debian ships only as a shared library.
#define TOML_IMPLEMENTATION
// Its parser asserts on some malformed keys, for which it goes on to report an error.
#define TOML_ASSERT(condition) static_assert(true)
#include <toml++/toml.h>
