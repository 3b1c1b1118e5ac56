#pragma once

#include <vector>

#include "execution_filter/linux/code/module_image.h"
#include "tls_hooks/linux/probe_cookie.h"

namespace tocsin {

struct ProbeSite {
  enum class Program : std::uint8_t { LoggedSecret, ExpandedSecret };  // Of tls_hooks.bpf.c.

  Program program = Program::LoggedSecret;
  std::uint64_t file_offset = 0;  // Of an instruction.
  ProbeCookie cookie{};
};

// Finds where a program or library, which may be stripped, has the secrets of a TLS handshake. The
// result is empty unless it exports the functions of OpenSSL or GnuTLS, and an error if it does but
// its code has an unknown form.
[[nodiscard]] Result<std::vector<ProbeSite>> find_probe_sites(const ModuleImage& image);

}  // namespace tocsin
