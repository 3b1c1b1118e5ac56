#include "report/alert_section.h"

#include "alert/alert.h"
#include "report/markup.h"

namespace tocsin::report {
namespace {

constexpr std::size_t kRowBytes = 16;
constexpr std::size_t kMaxRowCount = 32;
constexpr std::size_t kMaxMessageCount = 8;

// Returns a range of at most max_count of item_count indexes that contains focus_index.
std::pair<std::size_t, std::size_t> select_range(std::size_t item_count, std::size_t focus_index,
                                                 std::size_t max_count) {
  const std::size_t end = std::min(item_count, std::max(max_count, focus_index + max_count / 2));
  return {end - std::min(end, max_count), end};
}

std::string render_dump_row(ByteView message, std::size_t row_offset,
                            const InputLocation& control) {
  std::string hex_column;
  std::string text_column;
  for (std::size_t offset = row_offset; offset < row_offset + kRowBytes; ++offset) {
    if (offset >= message.size()) {
      hex_column += "   ";
      continue;
    }
    const auto mark_if_control = [&](std::string_view text) {
      const bool is_control = offset >= control.offset && offset - control.offset < control.length;
      return is_control ? "<mark>" + escape_markup(text) + "</mark>" : escape_markup(text);
    };
    const ByteView byte = message.substr(offset, 1);
    hex_column += mark_if_control(encode_hex(byte)) + ' ';
    text_column += mark_if_control(byte[0] >= ' ' && byte[0] <= '~' ? byte : ".");
  }
  return fmt::format("<span>{:05x}</span>  {} {}\n", row_offset, hex_column, text_column);
}

std::string render_messages(const Alert& alert) {
  const auto [first_index, end_index] =
      select_range(alert.messages.size(), alert.location.message_index, kMaxMessageCount);
  std::string markup;
  for (std::size_t index = first_index; index < end_index; ++index) {
    const Bytes& message = alert.messages[index];
    const InputLocation control =
        index == alert.location.message_index ? alert.location : InputLocation{};
    markup += fmt::format("<h3>Message {} of {}: {} bytes{}</h3><pre>", index + 1,
                          alert.messages.size(), format_count(message.size()),
                          control.length > 0 ? ". The marked bytes give control" : "");
    const std::size_t row_count = (message.size() + kRowBytes - 1) / kRowBytes;
    const auto [first_row, end_row] =
        select_range(row_count, control.offset / kRowBytes, kMaxRowCount);
    for (std::size_t row = first_row; row < end_row; ++row)
      markup += render_dump_row(message, row * kRowBytes, control);
    markup += end_row < row_count ? "...</pre>\n" : "</pre>\n";
  }
  return markup;
}

}  // namespace

std::string render_alert(const Json& description) {
  constexpr std::pair<const char*, const char*> kFields[] = {{"Service", "/service"},
                                                             {"Violation", "/filter/type"},
                                                             {"Location", "/filter/site"},
                                                             {"Alert ID", "/id"},
                                                             {"Filter ID", "/filter/id"}};
  const auto get_text = [&](const char* pointer) {
    return description.value(Json::json_pointer(pointer), "");
  };
  std::string markup = "<dl>";
  for (const auto& [label, pointer] : kFields)
    markup += fmt::format("<dt>{}</dt><dd>{}</dd>\n", label, escape_markup(get_text(pointer)));
  markup += "</dl>\n";
  if (description.contains("encoded_alert")) {
    const Result<Alert> alert = decode_hex(get_text("/encoded_alert")).and_then(decode_alert);
    markup += alert ? render_messages(*alert)
                    : "<p>Invalid alert: " + escape_markup(alert.error().message) + "</p>\n";
  }
  if (const std::string condition = get_text("/filter/condition"); !condition.empty())
    markup += "<h3>Filter</h3><pre>" + escape_markup(condition) + "</pre>\n";
  return markup;
}

}  // namespace tocsin::report
