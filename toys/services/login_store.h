// Logins of the web services.
#pragma once

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <array>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

namespace toy {

inline bool check_password(const std::string& user, const std::string& password) {
  return (user == "dispatcher" && password == "toy-password") ||
         (user == "tester" && password == "tester-password");
}

enum class TokenEncoding : std::uint8_t { Hexadecimal, Base64 };

// Returns 16 random bytes as 32 or 24 characters.
inline std::string generate_token(TokenEncoding encoding) {
  std::array<unsigned char, 16> bytes{};
  RAND_bytes(bytes.data(), bytes.size());
  std::array<char, 2 * bytes.size() + 1> text{};
  if (encoding == TokenEncoding::Base64) {
    EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), bytes.data(), bytes.size());
  } else {
    OPENSSL_buf2hexstr_ex(text.data(), text.size(), nullptr, bytes.data(), bytes.size(), '\0');
  }
  return text.data();
}

// Maps the cookies of the latest kMaxLoginCount logins to a value. Thread-safe.
class LoginStore {
 public:
  void add_login(const std::string& cookie, const std::string& value) {
    const std::lock_guard lock(mutex_);
    values_[cookie] = value;
    cookies_.push_back(cookie);
    if (cookies_.size() <= kMaxLoginCount) return;
    values_.erase(cookies_.front());
    cookies_.pop_front();
  }

  std::optional<std::string> find_login(const std::string& cookie) {
    const std::lock_guard lock(mutex_);
    const auto entry = values_.find(cookie);
    return entry == values_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  static constexpr std::size_t kMaxLoginCount = 200'000;

  std::mutex mutex_;
  std::unordered_map<std::string, std::string> values_;
  std::deque<std::string> cookies_;
};

}  // namespace toy
