// Times the binding library on HTTP exchanges with a cookie and a request ID.
#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "binding/script_binder.h"
#include "binding/token_keys.h"
#include "binding/translator.h"
#include "platform/clock.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kSessionCount = 2000;

Bytes draw_hex(std::mt19937_64& generator, std::size_t digit_count) {
  Bytes text;
  while (text.size() < digit_count) text += fmt::format("{:016x}", generator());
  return text;
}

Bytes make_reply(std::mt19937_64& generator, const Bytes& cookie) {
  return fmt::format(
      "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nX-Request-Id: {}\r\n"
      "Set-Cookie: sid={}; HttpOnly\r\nContent-Length: "
      "31\r\n\r\n{{\"status\":\"booked\",\"price\":412}}",
      draw_hex(generator, 16), cookie);
}

Bytes make_request(const Bytes& cookie, const Bytes& body) {
  return fmt::format(
      "POST /bookings HTTP/1.1\r\nHost: depot\r\nCookie: sid={}\r\nContent-Length: {}\r\n\r\n{}",
      cookie, body.size(), body);
}

// `operation` returns whether its result is right.
template <typename Operation>
void measure_operation(std::string_view name, std::size_t count, Operation operation) {
  std::size_t wrong_count = 0;
  const TimePoint start_time = get_current_time();
  for (std::size_t index = 0; index < count; ++index)
    wrong_count += operation(index % kSessionCount) ? 0 : 1;
  fmt::print("{:36} {:9.2f} us  wrong_count={}\n", name,
             1000 * to_milliseconds(get_current_time() - start_time) / static_cast<double>(count),
             wrong_count);
}

void run_benchmark() {
  std::mt19937_64 generator(std::random_device{}());
  struct Side {
    Bytes cookie;
    Bytes reply;
    Bytes request;
  };
  const Bytes body = R"({"origin":"HAM","weight":1250.5,"count":3,"note":"keep dry"})";
  const auto draw_side = [&] {
    const Bytes cookie = draw_hex(generator, 32);
    return Side{cookie, make_reply(generator, cookie), make_request(cookie, body)};
  };
  std::vector<Side> live(kSessionCount);
  std::vector<Side> replica(kSessionCount);
  std::ranges::generate(live, draw_side);
  std::ranges::generate(replica, draw_side);

  Translator translator;
  const auto add_replies = [&](const std::vector<Side>& other) {
    return [&](std::size_t index) {
      translator.add_replies({index, index}, live[index].reply, other[index].reply);
      return true;
    };
  };
  measure_operation("add equal replies", 100000, add_replies(live));
  measure_operation("add replies with two tokens", kSessionCount, add_replies(replica));
  measure_operation("translate a short request", 100000, [&](std::size_t index) {
    return translator.translate_request({index, index}, live[index].request) ==
           replica[index].request;
  });
  const Bytes large_body = draw_hex(generator, 1000000);
  const Bytes large_request = make_request(live[0].cookie, large_body);
  const Bytes expected_request = make_request(replica[0].cookie, large_body);
  measure_operation("translate a 1 MB request", 50, [&](std::size_t) {
    return translator.translate_request({}, large_request) == expected_request;
  });
  measure_operation("index a reply in the session log", 100000, [&](std::size_t index) {
    return !list_issued_keys(live[index].reply, body).empty();
  });
  measure_operation("find the bindings of a script", 2000, [&](std::size_t index) {
    const Session login;
    ScriptBinder binder({{"LOGIN", live[index].request}, {}, {live[index].reply, ""}}, login);
    return binder.prepare_message(1, {&replica[index].reply, 1}) == replica[index].request;
  });
}

}  // namespace
}  // namespace tocsin::binding

int main() { tocsin::binding::run_benchmark(); }
