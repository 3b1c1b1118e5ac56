#include "platform/splice_pipe.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace tocsin {
namespace {

// A pipe holds one fragment of a packet per page of its capacity, and 16 by default.
constexpr int kPipeCapacityBytes = 512 << 10;

ssize_t splice_some(int source, int destination, std::size_t max_bytes) {
  return splice(source, nullptr, destination, nullptr, max_bytes, SPLICE_F_NONBLOCK);
}

}  // namespace

SplicePipe::SplicePipe() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "pipe2");
  }
  read_end_.reset(descriptors[0]);
  write_end_.reset(descriptors[1]);
  fcntl(read_end_.get(), F_SETPIPE_SZ, kPipeCapacityBytes);  // A failure only shortens transfers.
  std::signal(SIGPIPE, SIG_IGN);
}

SplicePipe::Transfer SplicePipe::move_data(int source, int destination, std::span<char> buffer) {
  const ssize_t result = splice_some(source, write_end_.get(), buffer.size());
  if (result <= 0) return {.is_source_reset = result < 0 && errno == ECONNRESET};
  const auto length = static_cast<std::size_t>(result);
  const std::size_t unsent_bytes =
      length - std::max<ssize_t>(0, splice_some(read_end_.get(), destination, length));
  // Data left in the pipe would reach another client, so a failure here is fatal.
  if (unsent_bytes > 0 &&
      read(read_end_.get(), buffer.data(), unsent_bytes) != static_cast<ssize_t>(unsent_bytes)) {
    throw std::system_error(errno, std::generic_category(), "cannot drain the splice pipe");
  }
  return {length, {buffer.data(), unsent_bytes}};
}

}  // namespace tocsin
