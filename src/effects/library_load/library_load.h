#pragma once

#include "effects/effect_class.h"

// A service maps as code a file that a client has supplied. The subject of an effect is the file's
// path, and the values of a profile are the directories from which the proof has loaded it.
namespace tocsin {

inline constexpr ByteView kLibraryMagic = "\177ELF";
// A library's start has its build ID, and lies in the first part of an upload.
inline constexpr std::size_t kLibraryPrefixBytes = 1024;

// The effect monitor's events have no detail.
[[nodiscard]] Bytes encode_library_detail(std::uint64_t size_bytes, ByteView prefix);

// Returns a shared library for x86-64 whose constructor is a trap instruction followed by `token`.
[[nodiscard]] Bytes make_canary_library(ByteView token);

[[nodiscard]] const EffectClass& get_library_load_class();

}  // namespace tocsin
