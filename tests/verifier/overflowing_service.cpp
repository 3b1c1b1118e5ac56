// A toy service with one planted overflow of each kind, and with correct code that resembles one. A
// request is one read: a command letter and a zlib stream, so no challenge can find its bytes in
// the input. Never deploy it.
#include <arpa/inet.h>
#include <unistd.h>
#include <zlib.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <stdexcept>
#include <string>
#include <thread>

// NOLINTBEGIN: the unchecked copies are the planted bugs.
namespace {

constexpr std::size_t kBufferBytes = 40;
char* startup_block;
volatile std::uintptr_t wild_address = 0x4242'4242'4242;

[[gnu::noipa]] void use_buffer(const void* /*buffer*/) {}

[[gnu::noipa]] void copy_with_memcpy(const std::string& data) {
  char buffer[kBufferBytes];
  use_buffer(std::memcpy(buffer, data.data(), data.size()));
}

[[gnu::noipa]] void copy_with_sprintf(const std::string& data) {
  char buffer[kBufferBytes];
  std::sprintf(buffer, "%s:%d", data.c_str(), 7);
  use_buffer(buffer);
}

[[gnu::noipa]] void copy_in_leaf_loop(const char* data, std::size_t length) {
  volatile char buffer[kBufferBytes];
  volatile char* volatile start = buffer;
  for (volatile char* cursor = start; length > 0; --length) *cursor++ = *data++;
}

// A variable-length array beside an aligned one makes the function realign its stack.
[[gnu::noipa]] void copy_in_realigned_frame(const std::string& data) {
  alignas(32) char buffer[kBufferBytes];
  use_buffer(__builtin_alloca(data.size()));
  use_buffer(std::memcpy(buffer, data.data(), data.size()));
}

[[gnu::noipa]] void decompress_to_stack(const std::string& stream) {
  Bytef buffer[kBufferBytes];
  uLongf length = 4096;
  uncompress(buffer, &length, reinterpret_cast<const Bytef*>(stream.data()), stream.size());
  use_buffer(buffer);
}

[[gnu::noipa]] void read_to_stack(int connection, std::size_t length) {
  char buffer[kBufferBytes];
  if (write(connection, "GO", 2) == 2 && read(connection, buffer, length) > 0) use_buffer(buffer);
}

// Overwrites the saved rbx, and stops before the return address.
[[gnu::noipa]] void copy_over_saved_register(const std::string& data) {
  char buffer[kBufferBytes];
  asm volatile("" ::: "rbx");
  const char* const return_slot = static_cast<char*>(__builtin_dwarf_cfa()) - sizeof(void*);
  use_buffer(
      std::memcpy(buffer, data.data(), std::min<std::size_t>(data.size(), return_slot - buffer)));
}

[[gnu::noipa]] void use_saved_register(const std::string& data) {
  register volatile char* pointer asm("rbx") = startup_block;
  asm volatile("" : "+r"(pointer));
  copy_over_saved_register(data);
  asm volatile("" : "+r"(pointer));
  *pointer = 0;
}

[[gnu::noipa]] void crash_before_return(const std::string& data) {
  char buffer[kBufferBytes];
  use_buffer(std::memcpy(buffer, data.data(), data.size()));
  *reinterpret_cast<volatile char*>(wild_address) = 0;
}

[[gnu::noipa]] void copy_to_heap(const std::string& data, char* block) {
  use_buffer(std::memcpy(block, data.data(), data.size()));
}

[[gnu::noipa]] void throw_exception(const std::string& data) {
  char buffer[kBufferBytes];
  data.copy(buffer, sizeof(buffer));
  use_buffer(buffer);
  throw std::runtime_error(data);
}

[[gnu::noipa]] void crash_after_exception(const std::string& data) {
  try {
    throw_exception(data);
  } catch (const std::exception&) {
    *reinterpret_cast<volatile char*>(wild_address) = 0;
  }
}

// Stores one word over the return address: a hijack, but no contiguous write.
[[gnu::noipa]] void store_at_index() {
  static_cast<volatile std::uintptr_t*>(__builtin_dwarf_cfa())[-1] = wild_address;
}

void run_command(int connection, char command, const std::string& stream) {
  std::string data(4096, '\0');
  uLongf length = data.size();
  if (uncompress(reinterpret_cast<Bytef*>(data.data()), &length,
                 reinterpret_cast<const Bytef*>(stream.data()), stream.size()) != Z_OK)
    return;
  data.resize(length);
  if (command == 'm') copy_with_memcpy(data);
  if (command == 's') copy_with_sprintf(data);
  if (command == 'l') copy_in_leaf_loop(data.data(), data.size());
  if (command == 'a') copy_in_realigned_frame(data);
  if (command == 'z') decompress_to_stack(stream);
  if (command == 'k') read_to_stack(connection, data.size());
  if (command == 'r') use_saved_register(data);
  if (command == 'c') crash_before_return(data);
  if (command == 'g') copy_to_heap(data, startup_block);
  if (command == 't') crash_after_exception(data);
  if (command == 'i') store_at_index();
  if (command == 'h' || command == 'd') {
    char* const volatile block = static_cast<char*>(std::malloc(kBufferBytes));
    copy_to_heap(data, block);
    std::free(block);
    if (command == 'd') std::free(block);
  }
}

void serve_connection(int connection) {
  std::array<char, 4096> request{};
  for (ssize_t length = 0; (length = read(connection, request.data(), request.size())) > 0;) {
    run_command(connection, request[0], std::string(request.data() + 1, length - 1));
    if (write(connection, "OK", 2) < 0) break;
  }
  close(connection);
}

}  // namespace

int main(int argument_count, char** arguments) {
  startup_block = static_cast<char*>(std::malloc(kBufferBytes));
  use_buffer(std::malloc(1000));
  const sockaddr_in address{AF_INET, htons(std::atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener, 8) != 0)
    return 1;
  for (int connection = 0; (connection = accept(listener, nullptr, nullptr)) >= 0;) {
    if (argument_count > 2) {
      std::thread(serve_connection, connection).detach();
    } else {
      serve_connection(connection);
    }
  }
}
// NOLINTEND
