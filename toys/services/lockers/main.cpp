// lockersd PORT: parcel lockers. One epoll thread, Expat, and sessions in an in-memory SQLite
// table.
//
// Each message is one XML element and a NUL byte. A session is valid on any connection.
//
//   <login courier="..." pin="2468"/>                <session id="UUID"/>
//   <collect session="UUID" signature="BASE64"/>     <receipt number="CHECKSUM"/>
//   <feedback session="UUID" text="..."/>            <receipt number="CHECKSUM"/>
//   <status/>                                        <status text="..."/>
//
// Planted bug: hash_signature gives the decoder the length of its input as the output capacity.

#include <expat.h>
#include <sodium.h>
#include <sqlite3.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <map>

#include "services/support.h"

namespace {

constexpr std::size_t max_message_bytes = 4 << 20;

struct Element {
  std::string name;
  std::map<std::string, std::string> attributes;
};

Element parse_element(std::string_view text) {
  Element element;
  XML_Parser parser = XML_ParserCreate("UTF-8");
  XML_SetUserData(parser, &element);
  XML_SetStartElementHandler(parser, [](void* data, const char* name, const char** attributes) {
    auto& result = *static_cast<Element*>(data);
    result.name = name;
    for (; *attributes != nullptr; attributes += 2)
      result.attributes[attributes[0]] = attributes[1];
  });
  const XML_Status status = XML_Parse(parser, text.data(), static_cast<int>(text.size()), 1);
  XML_ParserFree(parser);
  return status == XML_STATUS_OK ? element : Element{};
}

// Returns whether `sql` yields a row.
bool run_statement(sqlite3* database, const char* sql, const std::string& parameter) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(database, sql, -1, &statement, nullptr);
  sqlite3_bind_text(statement, 1, parameter.c_str(), -1, nullptr);
  const bool has_row = sqlite3_step(statement) == SQLITE_ROW;
  sqlite3_finalize(statement);
  return has_row;
}

std::string generate_uuid() {
  std::string uuid = "xxxxxxxx-xxxx-4xxx-axxx-xxxxxxxxxxxx";
  for (char& digit : uuid) {
    if (digit == 'x') digit = "0123456789abcdef"[randombytes_uniform(16)];
  }
  return uuid;
}

TOY_OWN_FRAME std::uint32_t hash_signature(const std::string& base64) {
  unsigned char strokes[256];
  std::size_t size = 0;
  if (sodium_base642bin(strokes, TOY_PATCHED ? sizeof strokes : base64.size(), base64.data(),
                        base64.size(), " ", &size, nullptr, sodium_base64_VARIANT_ORIGINAL) != 0) {
    return 0;
  }
  return toy_compute_checksum(strokes, size);
}

std::string handle_element(sqlite3* database, Element element) {
  const std::string& name = element.name;
  auto& attributes = element.attributes;
  if (name == "status") return "<status text=\"" + toy::format_status() + "\"/>";
  if (name == "login" && attributes["pin"] == "2468") {
    const std::string id = generate_uuid();
    run_statement(database, "INSERT INTO sessions VALUES (?)", id);
    return "<session id=\"" + id + "\"/>";
  }
  if (!run_statement(database, "SELECT 1 FROM sessions WHERE id = ?", attributes["session"])) {
    return "<denied/>";
  }
  if (name != "collect" && name != "feedback") return "<unsupported/>";
  const std::uint32_t number = name == "collect" ? hash_signature(attributes["signature"])
                                                 : toy::compute_checksum(attributes["text"]);
  return "<receipt number=\"" + std::to_string(number) + "\"/>";
}

// Reads once and answers each complete message. Returns false if `client` must be closed.
bool serve_input(sqlite3* database, int client, std::string& input) {
  static std::array<char, 32768> chunk;
  const ssize_t size = read(client, chunk.data(), chunk.size());
  if (size <= 0) return false;
  input.append(chunk.data(), static_cast<std::size_t>(size));
  for (std::size_t end = 0; (end = input.find('\0')) != std::string::npos;) {
    const std::string reply = handle_element(database, parse_element({input.data(), end}));
    if (!toy_send_all(client, reply.c_str(), reply.size() + 1)) return false;
    input.erase(0, end + 1);
  }
  return input.size() <= max_message_bytes;
}

void watch_descriptor(int poller, int descriptor) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event);
}

}  // namespace

int main(int argc, char** argv) {
  toy_check_usage(argc == 2, "lockersd PORT");
  sqlite3* database = nullptr;
  if (sodium_init() < 0 || sqlite3_open(":memory:", &database) != SQLITE_OK) return 1;
  sqlite3_exec(database, "CREATE TABLE sessions (id TEXT PRIMARY KEY)", nullptr, nullptr, nullptr);
  const int listener = toy_open_socket(argv[1], SOCK_STREAM);
  const int poller = epoll_create1(EPOLL_CLOEXEC);
  watch_descriptor(poller, listener);
  std::map<int, std::string> inputs;
  for (;;) {
    epoll_event event{};
    if (epoll_wait(poller, &event, 1, 1000) != 1) continue;
    const int descriptor = event.data.fd;
    if (descriptor == listener) {
      watch_descriptor(poller, accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
    } else if (!serve_input(database, descriptor, inputs[descriptor])) {
      inputs.erase(descriptor);
      close(descriptor);
    }
  }
}
