#include "platform/random.h"

#include <sys/random.h>
#include <unistd.h>

namespace tocsin {

Bytes generate_random_bytes(std::size_t length) {
  Bytes bytes(length, '\0');
  for (std::size_t offset = 0; offset < length;) {
    const ssize_t count = TEMP_FAILURE_RETRY(getrandom(bytes.data() + offset, length - offset, 0));
    if (count < 0) throw std::system_error(errno, std::generic_category(), "getrandom");
    offset += count;
  }
  return bytes;
}

}  // namespace tocsin
