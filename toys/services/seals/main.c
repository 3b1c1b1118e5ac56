// sealsd PORT CERTIFICATE KEY [tls13]: checks container seals over TLS. "VERIFY digits" takes
// hexadecimal digit pairs, optionally separated by colons.

#include <openssl/ssl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "services/line_server.h"

enum { SEAL_BYTES = 64 };

static SSL_CTX* tls_context;

// Planted bug: the loop ends only with the text.
TOY_OWN_FRAME static uint32_t verify_seal(const char* text) {
  uint8_t seal[SEAL_BYTES] = {0};
  size_t length = 0;
  while (text[0] != '\0' && text[1] != '\0' && (!TOY_PATCHED || length < sizeof seal)) {
    seal[length++] = 16 * toy_parse_hex_digit(text[0]) + toy_parse_hex_digit(text[1]);
    text += text[2] == ':' ? 3 : 2;
  }
  return toy_compute_checksum(seal, length);
}

static bool handle_command(void*, const char* verb, char* argument, FILE* output) {
  if (strcmp(verb, "VERIFY") != 0) return false;
  print_checksum_reply(output, verify_seal(argument));
  return true;
}

static ssize_t read_tls(void* tls, char* buffer, size_t capacity) {
  size_t length = 0;
  return SSL_read_ex(tls, buffer, capacity, &length) == 1 ? (ssize_t)length : 0;
}

static ssize_t write_tls(void* tls, const char* buffer, size_t length) {
  return SSL_write_ex(tls, buffer, length, &length) == 1 ? (ssize_t)length : 0;
}

static bool serve_client(int connection) {
  const cookie_io_functions_t functions = {.read = read_tls, .write = write_tls};
  SSL* tls = SSL_new(tls_context);
  if (tls != NULL && SSL_set_fd(tls, connection) == 1 && SSL_accept(tls) == 1) {
    serve_commands(fopencookie(tls, "r", functions), fopencookie(tls, "w", functions),
                   handle_command, NULL);
    SSL_shutdown(tls);
  }
  SSL_free(tls);
  close(connection);
  return true;
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 4 || argument_count == 5,
                  "sealsd PORT CERTIFICATE KEY [tls13]");
  tls_context = SSL_CTX_new(TLS_server_method());
  if (argument_count == 5) SSL_CTX_set_min_proto_version(tls_context, TLS1_3_VERSION);
  if (SSL_CTX_use_certificate_chain_file(tls_context, arguments[2]) != 1 ||
      SSL_CTX_use_PrivateKey_file(tls_context, arguments[3], SSL_FILETYPE_PEM) != 1) {
    toy_exit_with_errno("cannot load CERTIFICATE or KEY");
  }
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_client);
}
