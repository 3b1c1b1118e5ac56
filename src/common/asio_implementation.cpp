// The one translation unit that compiles Asio (ASIO_SEPARATE_COMPILATION), without its TLS part.
#include <asio/impl/src.hpp>
