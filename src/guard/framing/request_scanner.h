#pragma once

#include <cstdint>
#include <memory>

#include "common/bytes.h"
#include "guard/guard_settings.h"

namespace tocsin {

enum class ScanOutcome : std::uint8_t {
  Incomplete,   // The request continues after the input.
  MustForward,  // The request continues, but waiting for its end is futile.
  Complete,
  Unframed,  // The framing does not describe the rest of the connection.
};

struct ScanResult {
  std::size_t length;  // Input bytes consumed.
  ScanOutcome outcome;
};

// Finds the ends of requests in a byte stream, in linear time and constant memory. The boundaries
// do not depend on how the stream is segmented, except that empty lines between HTTP requests
// belong to the earlier one if they arrive with it.
class RequestScanner {
 public:
  virtual ~RequestScanner() = default;

  // Consumes the non-empty `input`, at most to the end of the current request.
  virtual ScanResult scan_input(ByteView input) = 0;
};

// Returns null for stream and datagram framing.
std::unique_ptr<RequestScanner> make_request_scanner(Framing framing,
                                                     const LengthPrefix& length_prefix,
                                                     std::size_t max_frame_bytes);

}  // namespace tocsin
