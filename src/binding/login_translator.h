#pragma once

#include <optional>

#include "common/session.h"

namespace tocsin::binding {

// Applies replace_login to one connection, message by message. No I/O.
class LoginTranslator {
 public:
  // Returns what the replica gets for the connection's next message, or std::nullopt if that holds
  // no credentials. `login` is the host's replica login.
  [[nodiscard]] std::optional<Bytes> translate_message(ByteView message, const Session& login);

 private:
  // Sets pending_input_ and sent_bytes_ for the last request of `input`.
  [[nodiscard]] Bytes translate_requests(ByteView input, const Session& login);
  // is_incomplete: the client's next message continues `request`.
  [[nodiscard]] Bytes translate_request(ByteView request, bool is_incomplete, const Session& login);

  // The client's own login. A later message is replaced only if it resembles the replica login as
  // closely, and it may repeat these credentials.
  Session login_requests_;
  // An incomplete request. From when it resembles a login, it is withheld until it is whole.
  Bytes pending_input_;
  std::size_t sent_bytes_ = 0;  // How much of it the replica has.
};

}  // namespace tocsin::binding
