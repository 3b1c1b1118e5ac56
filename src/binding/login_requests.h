#pragma once

#include <vector>

#include "binding/text_fields.h"

// Recognises a client's login among its requests, by comparison with a message of the replica
// login.
namespace tocsin::binding {

[[nodiscard]] Bytes to_lower_case(ByteView text);

// Returns 0 if the message is another kind of request than login_message. Lengths do not count.
[[nodiscard]] std::size_t measure_resemblance(ByteView message, ByteView login_message);
// Whether the message certainly is the same kind of request, even if another resembles
// login_message more, as a failed attempt can.
[[nodiscard]] bool has_same_command(ByteView message, ByteView login_message);

// Returns the length of the whole requests that start `message`, in the framing of `login`.
[[nodiscard]] std::size_t measure_whole_requests(ByteView message, const Session& login);

// A client can send its login and other requests in one message. Returns the parts of the message,
// with each line, frame, RESP array or HTTP request that resembles the login as a part of its own.
[[nodiscard]] std::vector<ByteView> split_login_requests(ByteView message, const Session& login);

}  // namespace tocsin::binding
