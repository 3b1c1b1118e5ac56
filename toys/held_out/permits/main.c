// permitsd PORT CERTIFICATE KEY: issues permits for dangerous goods, over Mbed TLS (TLS 1.2).
// "LOGIN user password" returns a hexadecimal token, which is valid on every connection.
// "ISSUE token substance;remarks" returns the checksum of the substance.

#include <inttypes.h>
#include <mbedtls/net_sockets.h>
#include <sys/socket.h>

#include "services/handles.h"
#include "services/line_server.h"

enum { SUBSTANCE_BYTES = 88 };

static mbedtls_ssl_config tls_config;

// Planted bug: memccpy's limit is the size of the source.
TOY_OWN_FRAME static uint32_t issue_permit(const char* fields) {
  char substance[SUBSTANCE_BYTES];
  size_t limit = strlen(fields) + 1;
  if (TOY_PATCHED && limit > sizeof substance) limit = sizeof substance;
  const char* end = memccpy(substance, fields, ';', limit);
  return toy_compute_checksum(substance, (end == NULL ? limit : (size_t)(end - substance)) - 1);
}

static bool handle_command(void*, const char* verb, char* argument, FILE* output) {
  if (strcmp(verb, "LOGIN") == 0 && strcmp(argument, "dispatcher toy-password") == 0) {
    fprintf(output, "WELCOME token=%016" PRIX64 " role=clerk\n", issue_handle(64));
    return true;
  }
  if (strcmp(verb, "ISSUE") != 0) return false;
  const uint64_t token = strtoull(strsep(&argument, " "), NULL, 16);
  if (!is_valid_handle(token) || argument == NULL) return false;
  print_checksum_reply(output, issue_permit(argument));
  return true;
}

static ssize_t read_plaintext(void* tls, char* buffer, size_t capacity) {
  const int result = mbedtls_ssl_read(tls, (unsigned char*)buffer, capacity);
  return result < 0 ? 0 : result;
}

static ssize_t write_plaintext(void* tls, const char* buffer, size_t length) {
  const int result = mbedtls_ssl_write(tls, (const unsigned char*)buffer, length);
  return result < 0 ? 0 : result;
}

static bool serve_clerk(int connection) {
  mbedtls_net_context socket = {connection};
  mbedtls_ssl_context tls;
  mbedtls_ssl_init(&tls);
  mbedtls_ssl_set_bio(&tls, &socket, mbedtls_net_send, mbedtls_net_recv, NULL);
  if (mbedtls_ssl_setup(&tls, &tls_config) == 0 && mbedtls_ssl_handshake(&tls) == 0) {
    serve_commands(fopencookie(&tls, "r", (cookie_io_functions_t){.read = read_plaintext}),
                   fopencookie(&tls, "w", (cookie_io_functions_t){.write = write_plaintext}),
                   handle_command, NULL);
    mbedtls_ssl_close_notify(&tls);
  }
  mbedtls_ssl_free(&tls);
  mbedtls_net_free(&socket);
  return true;
}

static int generate_random_bytes(void*, unsigned char* buffer, size_t length) {
  arc4random_buf(buffer, length);
  return 0;
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 4, "permitsd PORT CERTIFICATE KEY");
  static const mbedtls_ecp_group_id curves[] = {MBEDTLS_ECP_DP_SECP256R1, MBEDTLS_ECP_DP_NONE};
  mbedtls_x509_crt certificate;
  mbedtls_pk_context key;
  mbedtls_x509_crt_init(&certificate);
  mbedtls_pk_init(&key);
  mbedtls_ssl_config_init(&tls_config);
  if (mbedtls_ssl_config_defaults(&tls_config, MBEDTLS_SSL_IS_SERVER, MBEDTLS_SSL_TRANSPORT_STREAM,
                                  MBEDTLS_SSL_PRESET_DEFAULT) != 0 ||
      mbedtls_x509_crt_parse_file(&certificate, arguments[2]) != 0 ||
      mbedtls_pk_parse_keyfile(&key, arguments[3], NULL) != 0 ||
      mbedtls_ssl_conf_own_cert(&tls_config, &certificate, &key) != 0) {
    toy_exit_with_errno("cannot load CERTIFICATE or KEY");
  }
  mbedtls_ssl_conf_curves(&tls_config, curves);
  mbedtls_ssl_conf_rng(&tls_config, generate_random_bytes, NULL);
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_clerk);
}
