#pragma once

#include <cstdint>
#include <vector>

#include "common/session.h"
#include "common/tls_parameters.h"

// What a replay sends: client messages on a few connections, and the parts of them that must repeat
// a value which the replica chooses.
namespace tocsin {

inline constexpr std::size_t kMaxScriptConnectionCount = 4;
inline constexpr std::size_t kMaxListenerCount = 8;
inline constexpr std::size_t kMaxSocketCount = 32;
// For a service with fewer than kMaxListenerCount listeners, this listener_index stands for the
// port from which it last answered the previous connection, a UDP flow, as in TFTP.
inline constexpr std::uint8_t kReplyPortListenerIndex = kMaxListenerCount - 1;
inline constexpr std::size_t kMaxLoginMessageCount = 8;
inline constexpr std::size_t kMaxBindingCount = 1024;
inline constexpr std::size_t kMaxBoundValueBytes = 4096;
inline constexpr std::size_t kMaxEncodedLayoutBytes =
    4 * kMaxSessionMessageCount + 24 * kMaxBindingCount + 4 +
    kMaxScriptConnectionCount * 2 * (kMaxTlsParameterBytes + 1);

[[nodiscard]] constexpr bool is_reply_port(std::size_t listener_index, std::size_t listener_count) {
  return listener_index == kReplyPortListenerIndex && listener_count < kMaxListenerCount;
}

// Where one message goes. A connection opens with its first message, which is empty if the client
// waits for a greeting.
struct MessageRoute {
  std::uint8_t connection_index = 0;  // Connections are numbered in the order of their first use.
  std::uint8_t listener_index = 0;    // The same for all messages of a connection.
  // The client closes the connection before the script's next message.
  bool closes_connection = false;
  // If not 0, the message is empty and stands for message login_number - 1 of the replaying host's
  // own replica login.
  std::uint8_t login_number = 0;
  TlsParameters tls;  // The same for all messages of a connection.
  // Selects among the service's open sockets of the listener's port, in the order of their binds,
  // because addresses differ between hosts. The same for all messages of a connection.
  std::uint8_t socket_index = 0;

  bool operator==(const MessageRoute&) const = default;
};

// The values of these two enumerations are part of the alert format.
enum class ValueExtent : std::uint8_t {
  FixedLength,
  Digits,  // The longest run of decimal digits.
  Word,    // The longest run of letters and digits.
  Field,   // The rest of the text field (binding/text_fields.h).
};

// How a client converts a value before it repeats it.
enum class ValueTransform : std::uint8_t {
  Identity,
  EncodeHex,
  EncodeUpperHex,
  DecodeHex,
  EncodeBase64,
  DecodeBase64,
  EncodePercent,
  DecimalToBigEndian32,
  DecimalToLittleEndian32,
  BigEndianToDecimal,
  LittleEndianToDecimal,
  // From here on they need ScriptLayout::has_extensions, and first decode percent and JSON escapes.
  Unescape,
  UnescapeAndEncodePercent,
  // The value replaces one part of the HTTP Basic credentials at the target.
  ReplaceBasicUser,
  ReplaceBasicPassword,
};
inline constexpr std::size_t kValueTransformCount = 15;

// The position of a value in a reply. It holds none of the reply's bytes.
struct ValueLocator {
  // If not 0, `offset` counts from the start of a text field: the one nearest to this number among
  // those that follow a field with the hash label_hash, or else the one with this number.
  std::uint16_t field_number = 0;
  std::uint16_t label_hash = 0;
  std::uint16_t offset = 0;
  std::uint16_t length = 0;  // 0 unless the extent is FixedLength.
  ValueExtent extent = ValueExtent::FixedLength;

  bool operator==(const ValueLocator&) const = default;
};

// The bytes at `target`, which lie inside one message, repeat a part of the reply to an earlier
// message. A replay replaces them, and corrects the message's length fields if the length changes.
// They stay as they are if the replica's reply has no such part.
struct Binding {
  InputLocation target;
  std::uint32_t source_message_index = 0;
  ValueLocator source;
  ValueTransform transform = ValueTransform::Identity;
  // If not 0, the source is that message of the replica login, and source_message_index is 0.
  std::uint8_t login_number = 0;

  bool operator==(const Binding&) const = default;
};

struct ScriptLayout {
  std::vector<MessageRoute> routes;  // One for each message; empty if all would be the default.
  std::vector<Binding> bindings;     // Sorted by target. Targets do not overlap.

  // True for one connection to the first listener, whose messages are sent as they are.
  [[nodiscard]] bool empty() const { return routes.empty() && bindings.empty(); }
  [[nodiscard]] MessageRoute get_route(std::size_t message_index) const {
    return routes.empty() ? MessageRoute() : routes.at(message_index);
  }
  [[nodiscard]] std::size_t count_connections() const;
  // Whether it has TLS parameters, a socket_index or a transform that version 2 of the alert format
  // lacks.
  [[nodiscard]] bool has_extensions() const;
  bool operator==(const ScriptLayout&) const = default;
};

struct ReplayScript {
  Session messages;
  ScriptLayout layout;
  // Empty, or for each message the start of the live service's reply. A replay then finds the
  // bindings itself, by comparing these with the replica's replies. They never leave the host.
  std::vector<Bytes> recorded_replies;
  // A small number in a request may repeat one of a recorded reply by chance. Bit i says whether
  // match i of this kind in each message is a binding; the last bit also covers the later ones.
  std::uint8_t ambiguous_match_mask = UINT8_MAX;
  // Bit i says whether unusual credential i (binding/replica_login.h) is sent with its letters and
  // digits overwritten, instead of the replica login's. Only a replayer sets it; it is not encoded.
  std::uint8_t blanked_credential_mask = 0;
  // Those credentials are sent unchanged instead. The result must not leave the host.
  bool keeps_credential_letters = false;

  bool operator==(const ReplayScript&) const = default;
};

// Checks the limits above, and that the layout is the only one with its meaning.
[[nodiscard]] Result<> validate_layout(const ScriptLayout& layout, const Session& messages);
// Brings routes into the form that validate_layout requires.
void normalise_routes(std::vector<MessageRoute>& routes);

[[nodiscard]] ReplayScript remove_tls_parameters(ReplayScript script);
[[nodiscard]] ReplayScript remove_socket_indices(ReplayScript script);
// Returns the messages whose entry in is_kept is true, without the bindings to the others' replies.
[[nodiscard]] ReplayScript select_messages(const ReplayScript& script,
                                           const std::vector<bool>& is_kept);
// Returns the messages of each connection, without the empty ones that stand for a greeting or
// login.
[[nodiscard]] std::vector<Session> split_connections(const Session& messages,
                                                     const ScriptLayout& layout);
// Replaces bytes inside one message, and removes the bindings that they overlap.
void replace_bytes(ReplayScript& script, std::size_t message_index, std::size_t offset,
                   std::size_t length, ByteView bytes);
// Whether a binding overlaps these bytes of one message.
[[nodiscard]] bool is_bound(const ScriptLayout& layout, std::size_t message_index,
                            std::size_t offset, std::size_t length);

// The parts of an alert's encoding. Integers are big-endian.
//   messages: u32 count, then u32 length and the bytes of each
//   layout:   u16 count, then the first four u8 members of each route, where the third is
//             closes_connection + 2 * socket_index
//             u16 count, then for each binding u16 message_index, u32 offset, u16 length,
//             u16 source_message_index, the members of the locator, u8 transform,
//             u8 login_number
//   TLS parameters: for each connection, u8 length and the bytes of each of the two
void append_messages(Bytes& output, const Session& messages);
void append_layout(Bytes& output, const ScriptLayout& layout);
void append_tls_parameters(Bytes& output, const ScriptLayout& layout);
[[nodiscard]] Result<Session> read_messages(ByteReader& reader);
// The result still needs validate_layout.
[[nodiscard]] Result<ScriptLayout> read_layout(ByteReader& reader);
[[nodiscard]] Result<> read_tls_parameters(ByteReader& reader, ScriptLayout& layout);

// For the processes of one host: the encoding includes recorded_replies.
[[nodiscard]] Bytes encode_script(const ReplayScript& script);
[[nodiscard]] Result<ReplayScript> decode_script(ByteView encoding);

}  // namespace tocsin
