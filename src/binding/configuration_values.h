#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/bytes.h"

// The values that a replica finds in its own configuration. A password that a replica accepts
// without a hash is one of them.
namespace tocsin::binding {

struct ConfigurationText {
  Bytes name;  // Of the file or variable, or the preceding argument. It labels a line's first word.
  ByteView content;
  bool is_private = false;  // Other users of the host cannot read it, or it is an argument.
  bool is_variable = false;
};

// Its position, which is all that an alert says of it, is label_hash and number.
struct ConfigurationValue {
  Bytes text;
  std::uint16_t label_hash = 0;  // Of the word before it in its line. Part of the alert format.
  std::uint16_t number = 0;      // From 1, among the values with this label_hash.
  bool has_credential_label = false;
  bool is_private = false;

  [[nodiscard]] bool is_secret() const { return has_credential_label || is_private; }
};

// Returns each word, each quoted string and the rest of each line, outside comments. The last two
// appear both with and without backslashes before quotes and backslashes. Only the first 65,535
// count. If is_selected is set, it omits the values that it rejects, and the others keep their
// numbers.
[[nodiscard]] std::vector<ConfigurationValue> list_configuration_values(
    std::span<const ConfigurationText> texts,
    const std::function<bool(ByteView)>& is_selected = {});

// Describes a command's arguments and its NAME=VALUE variables. The result refers to both.
[[nodiscard]] std::vector<ConfigurationText> describe_command_texts(
    std::span<const Bytes> arguments, std::span<const Bytes> environment);

// Whether a text holds a word that can be a password's hash: one with the tag of crypt(3) or of
// RFC 2307, or a long number or base64 text. A variable counts only if its name says so.
[[nodiscard]] bool has_digest(std::span<const ConfigurationText> texts);

// Whether a file of the service is a program, its source or its manual, and not configuration.
[[nodiscard]] bool is_code_file(ByteView path, ByteView content);

// Whether `code` holds `word` as a constant, in its own, lower or upper case. A number never
// counts, because code holds tables of digits. Go and Rust store constants without delimiters, so a
// long word may be a part of another one, except in a library.
[[nodiscard]] bool has_code_word(ByteView code, ByteView word, bool is_library);

// Whether x86-64 code compares with `word`, or stores it, in the operands of adjacent instructions.
[[nodiscard]] bool has_immediate_word(ByteView code, ByteView word);

// The same, or `data` holds it as a whole C string. Unlike has_code_word, this finds numbers too.
[[nodiscard]] bool has_compiled_word(ByteView code, ByteView data, ByteView word);

// `hash` is that of the preceding bytes.
[[nodiscard]] std::uint32_t hash_fnv1a(ByteView bytes, std::uint32_t hash = 2166136261);

}  // namespace tocsin::binding
