#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <map>

#include "common/bytes.h"

namespace tocsin::drill {

// Makes the unmodified transport write one byte of ciphertext per kTrickleByteInterval on each
// link. The linker routes the program's calls of send() and close() here. A link's first writes
// pass whole, so that the victim admits it. At most one exists, in a single-threaded process.
class SocketTrickler {
 public:
  explicit SocketTrickler(asio::io_context& io_context);
  SocketTrickler(const SocketTrickler&) = delete;
  SocketTrickler& operator=(const SocketTrickler&) = delete;
  ~SocketTrickler();

  void start_trickling();

  // Returns false if the caller must write `bytes` itself.
  [[nodiscard]] bool try_queue_bytes(int descriptor, ByteView bytes);
  void remove_socket(int descriptor) { sockets_.erase(descriptor); }

 private:
  struct Socket {
    std::size_t write_count = 0;
    Bytes unsent_bytes;
  };

  void send_next_bytes();

  asio::steady_timer timer_;
  std::map<int, Socket> sockets_;  // By descriptor.
  bool is_trickling_ = false;
};

}  // namespace tocsin::drill
