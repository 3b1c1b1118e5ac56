tocsin_add_library(supervisor DEPENDS tocsin_execution_filter_linux tocsin_sandbox)
# It needs only SHA-256 from OpenSSL, which is not worth relocating the shared library.
find_library(CRYPTO_ARCHIVE libcrypto.a REQUIRED)
tocsin_add_executable(tocsin-supervisor SOURCES linux/main.cpp
  DEPENDS tocsin_supervisor tocsin_common ${CRYPTO_ARCHIVE})
