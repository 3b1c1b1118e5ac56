// The implementation of asio::ssl, which ASIO_SEPARATE_COMPILATION leaves out of its headers.
#include <asio/ssl/impl/src.hpp>
