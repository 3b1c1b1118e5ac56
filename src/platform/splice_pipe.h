#pragma once

#include <span>

#include "common/bytes.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// Moves data between non-blocking TCP sockets without copying it. The pipe is empty between calls,
// so all connections share one. Construction makes the process ignore SIGPIPE, which splice(2)
// cannot suppress per call.
class SplicePipe {
 public:
  struct Transfer {
    std::size_t length = 0;        // Taken from the source.
    ByteView unsent;               // The end of that data, if the destination did not accept it.
    bool is_source_reset = false;  // The call consumed the error, so no read will report it.
  };

  // Throws std::system_error if no descriptor is available.
  SplicePipe();

  // Moves at most buffer.size() bytes; `unsent` refers into `buffer`. After a length of 0, an
  // ordinary read of the source tells whether its input has ended.
  [[nodiscard]] Transfer move_data(int source, int destination, std::span<char> buffer);

 private:
  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

}  // namespace tocsin
