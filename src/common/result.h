#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <tl/expected.hpp>
#include <utility>

namespace tocsin {

// A recoverable failure. The message names the parameters and values involved.
struct Error {
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::make_unexpected(Error{fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Like make_error, followed by the description of the current errno.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_system_error(fmt::format_string<Arguments...> format,
                                                      Arguments&&... arguments) {
  const std::error_code code(errno, std::generic_category());
  return make_error("{}: {}", fmt::format(format, std::forward<Arguments>(arguments)...),
                    code.message());
}

// Converts a failed Result<T> to a failed result of any other type.
template <typename T>
[[nodiscard]] tl::unexpected<Error> forward_error(const Result<T>& result) {
  return tl::make_unexpected(result.error());
}

}  // namespace tocsin

// Evaluates a Result and returns its error, if any, from the enclosing function.
#define TOCSIN_RETURN_IF_ERROR(expression)                          \
  do {                                                              \
    if (const auto& tocsin_result = (expression); !tocsin_result) { \
      return ::tocsin::forward_error(tocsin_result);                \
    }                                                               \
  } while (false)

// Declares the variable `name` with a Result's value, or returns the Result's error.
// NOLINTBEGIN(bugprone-macro-parentheses): `name` is a declarator.
#define TOCSIN_ASSIGN_OR_RETURN(name, expression)                        \
  auto name##_or_error = (expression);                                   \
  if (!name##_or_error) return ::tocsin::forward_error(name##_or_error); \
  auto name = std::move(*name##_or_error)
// NOLINTEND(bugprone-macro-parentheses)
