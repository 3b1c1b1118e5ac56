#pragma once

#include <gmock/gmock.h>

#include <stdexcept>
#include <string>

#include "common/result.h"

namespace tocsin {

// Returns the value of a Result. An error throws, which fails the test with the error's message.
template <typename T>
T require_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Succeeds if the Result is an error whose message contains expected_text.
template <typename T>
testing::AssertionResult has_error(const Result<T>& result, const std::string& expected_text) {
  if (result) return testing::AssertionFailure() << "the result is not an error";
  if (result.error().message.find(expected_text) == std::string::npos) {
    return testing::AssertionFailure() << "the error is: " << result.error().message;
  }
  return testing::AssertionSuccess();
}

}  // namespace tocsin
