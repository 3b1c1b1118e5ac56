// Bindings, in which a client chooses the requests and may control the replies too.

#include "alert/alert.h"
#include "binding/script_binder.h"
#include "binding/token_keys.h"
#include "binding/translator.h"
#include "tests/fuzz/fuzz_target.h"

namespace tocsin::fuzz {
namespace {

using namespace std::string_literals;

ReplayScript run_script(const ReplayScript& script, const Session& login, const Bytes& reply) {
  binding::ScriptBinder binder(script, login);
  const std::vector<Bytes> replies(binder.get_script().messages.size(), reply);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    std::ignore = binder.prepare_message(index, replies);
  }
  ReplayScript sent_script = binder.take_sent_script();
  check_invariant(decode_script(encode_script(sent_script)) == sent_script,
                  "a sent script is valid");
  return sent_script;
}

// The parts are a replica login, two requests, and the live and the replica's reply to the first.
std::vector<Bytes> make_exchange_seeds() {
  return {
      join_parts({"USER probe\n", "USER alice\n", "*2\r\n$5\r\nalice\r\n$5\r\n48213\r\n",
                  "OK 48213 dG9rZW4+MQ==\n", "OK 6 dG9rZW4/Mg==\n"}),
      join_parts({"\0\6\1probe"s, "\0\6\1alice"s,
                  "\0\0\0\x0a\2\x81\x82\x83\x84\4"
                  "7312"s,
                  "\0\x81\x82\x83\x84\0\0\0\4"
                  "7312"s,
                  "\0\x91\x92\x93\x94\0\0\0\1"
                  "9"s}),
      join_parts(
          {"GET / HTTP/1.1\r\nAuthorization: Basic cDp4\r\n\r\n", "GET / HTTP/1.1\r\n\r\n",
           "PUT / HTTP/1.1\r\nAuthorization: Basic YTpi\r\nContent-Length: 12\r\n\r\ns=4f1c9a77e2",
           "Set-Cookie: s=4f1c9a77e2\r\n", "A: b\r\nSet-Cookie: s=0b3d8c55a1f\r\n"})};
}

bool run_exchange(ByteView input) {
  const std::vector<Bytes> parts = split_parts(input);
  if (parts.size() != 5) return false;
  const Session login(parts[0].empty() ? 0 : 1, parts[0]);
  run_script(run_script({{parts[1], parts[2]}, {}, {parts[3], ""}}, login, parts[4]), login,
             parts[3]);
  binding::Translator translator(2048);
  translator.add_replies({}, parts[3], parts[4]);
  std::ignore = translator.translate_request({}, parts[2]);
  translator.add_replies({}, parts[4], parts[3]);
  check_invariant(binding::have_same_shape(parts[3], parts[3]), "a reply has its own shape");
  check_invariant(binding::list_issued_keys(parts[3], parts[1]).size() <= 128, "keys are bounded");
  return true;
}

// The parts are an alert and the replica's reply to each of its messages.
std::vector<Bytes> make_bound_alert_seeds() {
  const ScriptLayout layout{{{0, 0, true, 1}, {1, 1}},
                            {{{1, 4, 3}, 0, {2, 0, 0, 0, ValueExtent::Digits}},
                             {{1, 8, 2}, 0, {0, 0, 1, 4}, ValueTransform::EncodeBase64, 1}}};
  return {join_parts({encode_alert({"s",
                                    ViolationType::BufferOverflow,
                                    {"",
                                     "\0\x08\1\3"
                                     "123 ab"s},
                                    {},
                                    layout}),
                      "OK 48213\n"})};
}

bool run_bound_alert(ByteView input) {
  const std::vector<Bytes> parts = split_parts(input);
  const Result<Alert> alert = decode_alert(parts.front());
  if (!check_result(alert)) return false;
  check_invariant(encode_alert(*alert) == parts.front(), "an alert has one encoding");
  run_script(to_script(*alert), {"USER probe\n"}, parts.back());
  return true;
}

}  // namespace

std::vector<Target> list_binding_targets() {
  return {{"binding_exchange", make_exchange_seeds, run_exchange},
          {"bound_alert", make_bound_alert_seeds, run_bound_alert}};
}

}  // namespace tocsin::fuzz
