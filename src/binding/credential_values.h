#pragma once

#include <optional>

#include "binding/text_fields.h"

// The extent of a credential in a request. A password can hold any byte but its format's delimiter.
namespace tocsin::binding {

// Whether a field, in lower case, names the credential that follows it.
[[nodiscard]] bool is_credential_label(ByteView field);

// Returns the whole value after `label`, if it is not empty.
[[nodiscard]] std::optional<ByteRange> find_labelled_value(ByteView message, ByteRange label);
// Returns the whole value of which `field` is a part.
[[nodiscard]] ByteRange widen_to_value(ByteView message, ByteRange field);

// Overwrites the letters and digits, except those of escape sequences. The result is no valid
// credential, but has the length and the syntax with which a value can exploit a bug.
[[nodiscard]] Bytes blank_credential(ByteView value);

}  // namespace tocsin::binding
