#pragma once

#include <optional>

#include "binding/substitution.h"

namespace tocsin {

// If `range` of `text` lies in the name of a tar or ZIP entry, returns the change that puts `value`
// there and keeps the archive valid.
[[nodiscard]] std::optional<binding::Substitution> rename_archive_entry(ByteView text,
                                                                        binding::ByteRange range,
                                                                        ByteView value);

}  // namespace tocsin
