#pragma once

#include "common/bytes.h"

namespace tocsin {

inline constexpr std::size_t kMaxTlsParameterBytes = 255;

// The parts of a client's TLS handshake by which a service selects the code that reads the
// connection. Each has at most kMaxTlsParameterBytes, and is empty if the handshake lacks it.
struct TlsParameters {
  Bytes server_name;
  Bytes application_protocol;

  [[nodiscard]] bool empty() const { return server_name.empty() && application_protocol.empty(); }
  bool operator==(const TlsParameters&) const = default;
};

}  // namespace tocsin
