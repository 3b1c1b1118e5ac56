if(WIN32)
  return()
endif()

tocsin_add_library(launcher SOURCES linux/command_controller.cpp DEPENDS tocsin_supervisor)
# It needs only SHA-256 from OpenSSL, which is not worth relocating the shared library.
find_library(CRYPTO_ARCHIVE libcrypto.a REQUIRED)
tocsin_add_executable(tocsin-launcher SOURCES linux/init_process.cpp linux/main.cpp
  DEPENDS tocsin_supervisor tocsin_common ${CRYPTO_ARCHIVE})
