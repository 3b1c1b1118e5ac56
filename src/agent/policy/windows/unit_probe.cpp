#include "agent/policy/unit_probe.h"

#include <asio/post.hpp>

namespace tocsin {

std::shared_ptr<void> probe_unit(asio::io_context& io_context, const Config& /*config*/,
                                 const std::string& /*unit*/,
                                 std::function<void(UnitProbe)> handler) {
  const auto owner = std::make_shared<decltype(handler)>(std::move(handler));
  asio::post(io_context, [weak_handler = std::weak_ptr(owner)] {
    if (const auto call = weak_handler.lock())
      (*call)({UnitState::NotInstalled, "Windows has no systemd units"});
  });
  return owner;
}

}  // namespace tocsin
