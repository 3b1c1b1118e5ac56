// JsonCpp conversions.
#pragma once

#include <json/json.h>

#include <memory>
#include <string>

namespace toy {

// Returns a null value unless `text` is a JSON object.
inline Json::Value parse_json_object(const std::string& text) {
  thread_local const std::unique_ptr<Json::CharReader> reader(
      Json::CharReaderBuilder().newCharReader());
  Json::Value value;
  const bool is_valid = reader->parse(text.data(), text.data() + text.size(), &value, nullptr);
  return is_valid && value.isObject() ? value : Json::Value();
}

// Each line of extra_headers ends with CRLF.
inline std::string format_json_response(const std::string& status, const Json::Value& value,
                                        const std::string& extra_headers = "") {
  const std::string body = Json::FastWriter().write(value);
  return "HTTP/1.1 " + status + "\r\n" + extra_headers +
         "Content-Type: application/json\r\nContent-Length: " + std::to_string(body.size()) +
         "\r\n\r\n" + body;
}

}  // namespace toy
