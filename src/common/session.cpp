#include "common/session.h"

namespace tocsin {

std::size_t count_session_bytes(const Session& session) {
  std::size_t byte_count = 0;
  for (const Bytes& message : session) byte_count += message.size();
  return byte_count;
}

std::string_view to_string(Protocol protocol) { return protocol == Protocol::Tcp ? "tcp" : "udp"; }

std::string_view to_string(ViolationType type) {
  switch (type) {
    case ViolationType::ExecutionControl:
      return "execution-control";
    case ViolationType::CodeExecution:
      return "code-execution";
    case ViolationType::FunctionArgument:
      return "function-argument";
    case ViolationType::BufferOverflow:
      return "buffer-overflow";
    case ViolationType::FileWrite:
      return "file-write";
    case ViolationType::LibraryLoad:
      return "library-load";
    case ViolationType::ClassLoading:
      return "class-loading";
    case ViolationType::ScriptInjection:
      return "script-injection";
  }
  return "unknown";
}

}  // namespace tocsin
