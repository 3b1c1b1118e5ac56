#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

// The messages between the hook library and the tracer of its process. The library stops itself
// with a system call whose unused arguments hold kHookMagic (r10) and the address of a HookMessage
// (r8). The tracer reads the request and writes the reply. Without a tracer the call has no effect.
// A replica calls writev(2, ..., 0), which its seccomp filter reports. A live process sends itself
// SIGURG, which is ignored by default.
namespace tocsin::hooks {

inline constexpr std::uint64_t kHookMagic = 0x746f6373696e2d31;  // "tocsin-1"
inline constexpr std::size_t kMaxRequestBytes = std::size_t{128} << 10;
inline constexpr std::size_t kMaxReplyBytes = std::size_t{32} << 10;
inline constexpr std::uint64_t kUnanswered = ~std::uint64_t{0};
// A live process uses the reply to GetPolicy for this long.
inline constexpr int kPolicyLifetimeMs = 20;

inline constexpr const char* kLibraryName = "tocsin-runtime-hooks";
// int (std::uint64_t type), which returns an InstallResult.
inline constexpr const char* kInstallFunctionName = "tocsin_install_hooks";

enum class HookType : std::uint8_t { ClassLoading = 7, ScriptInjection = 8 };  // As ViolationType.

enum class InstallResult : std::uint8_t {
  Installed,
  NotReady,  // The runtime has not started, or the calling thread is not one of its own.
  Unsupported
};

enum class RequestKind : std::uint8_t {
  // The reply is the checked sites, or kEverySite and then the canary's token and parameters.
  GetPolicy,
  // Site, detail and subjects. The reply has a field if the operation must fail.
  ReportViolation,
  WithdrawViolation,  // Site and subject: the service itself has refused the operation.
  ReportCanary,       // Site and token.
};

inline constexpr std::string_view kEverySite = "*";
// These end the site of a class lookup and of a class definition.
inline constexpr std::string_view kLookupSuffix = "/lookup";
inline constexpr std::string_view kOriginSuffix = "/origin";

struct HookMessage {
  HookType type = HookType::ClassLoading;
  RequestKind kind = RequestKind::GetPolicy;
  std::uint64_t request_address = 0;
  std::uint64_t request_bytes = 0;
  std::uint64_t reply_address = 0;  // Of kMaxReplyBytes.
  std::uint64_t reply_bytes = kUnanswered;
};

using Fields = std::vector<std::string>;

// Omits the fields that do not fit.
inline std::string encode_fields(const Fields& fields, std::size_t max_bytes) {
  std::string output;
  for (const std::string& field : fields) {
    const auto length = static_cast<std::uint32_t>(field.size());
    if (output.size() + sizeof(length) + field.size() > max_bytes) break;
    output.append(reinterpret_cast<const char*>(&length), sizeof(length)).append(field);
  }
  return output;
}

// Accepts any bytes.
inline Fields decode_fields(std::string_view input) {
  Fields fields;
  for (std::uint32_t length = 0; input.size() >= sizeof(length);) {
    std::memcpy(&length, input.data(), sizeof(length));
    fields.emplace_back(input.substr(sizeof(length), length));
    input.remove_prefix(sizeof(length) + fields.back().size());
  }
  return fields;
}

}  // namespace tocsin::hooks
