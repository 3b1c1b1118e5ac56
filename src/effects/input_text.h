#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "binding/text_fields.h"
#include "common/replay_script.h"

// Finds and replaces what a client has sent, under the encodings that services commonly decode.
namespace tocsin {

enum class TextEncoding : std::uint8_t { Raw, Percent, DoublePercent, Json, Base64, Hex };

// A message, or one run of base64 or hexadecimal digits in it, after decoding.
class InputText {
 public:
  // Returns the raw text, and each decoding that differs from it. `message` must outlive them.
  // The time and the size of the result are linear in the message.
  [[nodiscard]] static std::vector<InputText> list_decodings(ByteView message);

  [[nodiscard]] ByteView get_text() const {
    return encoding_ == TextEncoding::Raw ? message_ : ByteView(text_);
  }
  [[nodiscard]] TextEncoding get_encoding() const { return encoding_; }
  // Returns the bytes of the message that hold `range` of the text.
  [[nodiscard]] binding::ByteRange find_source(binding::ByteRange range) const;
  // Returns what replaces find_source(range), so that the text has `value` instead of `range`.
  // A byte that is escaped in `range` is escaped in `value` too.
  [[nodiscard]] Bytes encode_replacement(binding::ByteRange range, ByteView value) const;

 private:
  InputText(ByteView message, TextEncoding encoding) : message_(message), encoding_(encoding) {}
  [[nodiscard]] static InputText decode_escapes(ByteView message, TextEncoding encoding);
  static void add_runs(ByteView message, TextEncoding encoding, std::vector<InputText>& texts);
  [[nodiscard]] Bytes encode_run(ByteView text) const;

  ByteView message_;
  TextEncoding encoding_;
  Bytes text_;
  std::vector<std::uint32_t> offsets_;  // For escapes: of each byte of the text, and of its end.
  binding::ByteRange run_{};            // For Base64 and Hex.
};

// Bytes of one message that a challenge replaces.
struct InputField {
  std::size_t message_index = 0;
  InputText text;
  binding::ByteRange range;  // In `text`.

  [[nodiscard]] ByteView get_value() const {
    return text.get_text().substr(range.begin, range.end - range.begin);
  }
  [[nodiscard]] InputLocation get_location() const;
};

// Returns the script with `value` in the field, and in up to 7 later copies of its encoded bytes,
// because a format may repeat a name. Length fields, bindings and an archive's
// headers follow the change.
[[nodiscard]] ReplayScript replace_field(const ReplayScript& script, const InputField& field,
                                         ByteView value);

// Returns random lowercase letters, each of which has kBitsPerLetter bits.
[[nodiscard]] Bytes generate_token(std::size_t length);
inline constexpr double kBitsPerLetter = 4.7;
inline constexpr std::size_t kTokenBytes = 12;  // Enough for a proof.

}  // namespace tocsin
