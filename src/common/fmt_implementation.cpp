// The compiled part of fmt, which Debian ships only as a shared library. See cmake/targets.cmake.
#include <fmt/format-inl.h>

// The templates that <fmt/format.h> declares without a definition.
namespace fmt::detail {
template dragonbox::decimal_fp<double> dragonbox::to_decimal<double>(double) noexcept;
template dragonbox::decimal_fp<float> dragonbox::to_decimal<float>(float) noexcept;
template char decimal_point_impl<char>(locale_ref);
template std::locale locale_ref::get<std::locale>() const;
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
}  // namespace fmt::detail
