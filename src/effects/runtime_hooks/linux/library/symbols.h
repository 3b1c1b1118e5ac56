#pragma once

#include <dlfcn.h>

#include <algorithm>
#include <initializer_list>
#include <string_view>

namespace tocsin::hooks {

// Binds the library to a runtime by name, so that one build loads into every runtime and version.
class SymbolResolver {
 public:
  explicit SymbolResolver(void* handle = RTLD_DEFAULT) : handle_(handle) {}

  template <typename Pointer>
  void resolve_symbol(Pointer& pointer, const char* name) {
    pointer = reinterpret_cast<Pointer>(dlsym(handle_, name));
    is_complete_ &= pointer != nullptr;
  }
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  void* handle_;
  bool is_complete_ = true;
};

// `words` is a list that begins and ends with a space, and has one between any two words.
[[nodiscard]] inline bool contains_word(std::string_view words, std::string_view word) {
  if (word.empty()) return false;
  for (std::size_t offset = 0; (offset = words.find(word, offset + 1)) != std::string_view::npos;) {
    if (words[offset - 1] == ' ' && words.substr(offset + word.size()).starts_with(' '))
      return true;
  }
  return false;
}

[[nodiscard]] inline bool has_any_prefix(std::string_view text,
                                         std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return text.starts_with(prefix); });
}

}  // namespace tocsin::hooks
