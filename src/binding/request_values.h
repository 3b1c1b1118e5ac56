#pragma once

#include <vector>

#include "binding/placeholders.h"

// Tells the values of a request, which can be secrets or a client's data, from its syntax.
namespace tocsin::binding {

struct RequestValue {
  MessageRange position;
  bool has_credential_label = false;
  // A command, the name of a field, an HTTP path or a standard header's value.
  bool is_keyword = false;
  bool is_name = false;     // It follows a word such as "user" or "database".
  bool is_in_text = false;  // No control byte precedes it closely, as one does in a binary message.
  // It is a keyword only because "=" follows, as it can in a password.
  bool is_assigned = false;
  // It is an argument of a login command, and another request follows.
  bool is_in_login_request = false;
  ByteRange labelled_range;  // All that a credential's label names, with any delimiters in it.
};

// Returns the runs of text between delimiters and bindings, except filler. A password whose length
// precedes it is one value, whatever it holds.
[[nodiscard]] std::vector<RequestValue> list_request_values(const ReplayScript& script);

// Whether a value that a proof needs can be a credential, and is not a length, a long payload or a
// part of compressed data. Where the request may be a login, so can a long or an assigned value.
[[nodiscard]] bool resembles_credential(const Session& messages, const RequestValue& value,
                                        bool may_be_login);

// UTF-16LE text of one alphabet, whose units have a small high byte.
struct WideText {
  MessageRange position;
  Bytes text;  // One byte for each unit. An ASCII letter stands for any other character.
};
[[nodiscard]] std::vector<WideText> list_wide_texts(const Session& messages);

// Returns the offset of the first header of gzip, zlib, xz, bzip2 or Zstandard, or the message's
// size.
[[nodiscard]] std::size_t find_compressed_data(ByteView message);

// Counts the bytes that are neither ASCII nor part of a UTF-8 character.
[[nodiscard]] std::size_t count_binary_bytes(ByteView bytes);
// False for compressed and encrypted data, which has nearly one such byte in two.
[[nodiscard]] bool is_mostly_text(ByteView bytes);

// Returns what overwrites `byte`: a digit stays a digit, and a letter keeps its case.
[[nodiscard]] char get_filler(char byte);
// Overwrites the letters, digits and other UTF-8 characters, also as %XX or \uXXXX. Punctuation
// stays.
[[nodiscard]] Bytes blank_value(ByteView value);

}  // namespace tocsin::binding
