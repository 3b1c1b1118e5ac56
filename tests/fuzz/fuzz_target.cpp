#include "tests/fuzz/fuzz_target.h"

#include <fmt/format.h>
#include <unistd.h>

#include <asio/ip/address_v4.hpp>
#include <cctype>
#include <stdexcept>

namespace tocsin::fuzz {
namespace {

constexpr ByteView kPartSeparator = "<|>";

}  // namespace

std::vector<Target> list_targets() {
  std::vector<Target> targets;
  for (const auto& group :
       {list_agent_targets(), list_binary_targets(), list_binding_targets(), list_client_targets(),
        list_enrolment_targets(), list_execution_filter_targets(), list_file_targets(),
        list_helper_targets(), list_peer_targets(), list_process_targets(),
        list_screener_targets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

std::vector<Bytes> split_parts(ByteView input) {
  std::vector<Bytes> parts;
  while (true) {
    const std::size_t length = input.find(kPartSeparator);
    parts.emplace_back(input.substr(0, length));
    if (length == ByteView::npos) return parts;
    input.remove_prefix(length + kPartSeparator.size());
  }
}

Bytes join_parts(const std::vector<Bytes>& parts) {
  return fmt::to_string(fmt::join(parts, kPartSeparator));
}

std::string get_private_loopback_address() {
  return asio::ip::address_v4(0x7f400000 | getpid()).to_string();
}

void check_invariant(bool is_satisfied, const char* description) {
  if (!is_satisfied) throw std::logic_error(fmt::format("violated invariant: {}", description));
}

void check_printable(std::string_view text) {
  for (const unsigned char character : text) {
    if (character != '\n' && std::iscntrl(character) != 0)
      throw std::logic_error("control character in text=" + escape_bytes(text, 4096));
  }
}

}  // namespace tocsin::fuzz
