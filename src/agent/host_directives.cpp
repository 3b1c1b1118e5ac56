#include "agent/host_directives.h"

#include <asio/io_context.hpp>

#include "directive/directive.pb.h"
#include "platform/clock.h"
#include "platform/files.h"

namespace tocsin {

HostDirectives::HostDirectives(asio::io_context& io_context, Path path, BackgroundWriter& writer,
                               EventLog& events, std::function<void()> on_change)
    : path_(std::move(path)),
      writer_(writer),
      events_(events),
      on_change_(std::move(on_change)),
      timer_(io_context) {}

void HostDirectives::load_directives(const PublicKey& operator_key) {
  if (std::exchange(operator_key_, operator_key) == operator_key) return;
  // Peers supply what a missing or damaged file lacks.
  directive_wire::SavedDirectives saved;
  saved.ParseFromString(read_file(path_).value_or(""));
  for (Bytes& encoding : std::exchange(set_, {}).list_encodings())
    saved.add_encodings(std::move(encoding));
  for (const Bytes& encoding : saved.encodings())
    std::ignore = set_.add_directive(encoding, operator_key_);
  update_time();
}

Result<bool> HostDirectives::add_directive(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(is_new, set_.add_directive(encoding, operator_key_));
  if (!is_new) return false;
  update_time();
  directive_wire::SavedDirectives saved;
  for (const DirectiveSet::Entry& entry : set_.get_entries()) {
    saved.add_encodings(entry.encoding);
    if (entry.encoding == encoding)
      events_.write_event("directive_received",
                          {{"directive", describe_directive(entry.directive)}});
  }
  writer_.submit_write("a directive", [path = path_, content = saved.SerializeAsString()] {
    return write_file_atomically(path, content);
  });
  on_change_();
  return true;
}

bool HostDirectives::update_time() {
  const std::int64_t previous_ms = std::exchange(unix_time_ms_, get_unix_time_ms());
  update_time_ = get_current_time();
  bool has_changed = false;
  bool is_pending = false;
  for (const auto& [directive, encoding] : set_.get_entries()) {
    const DirectiveState state = get_directive_state(directive, unix_time_ms_);
    has_changed |= state != get_directive_state(directive, previous_ms);
    is_pending |= state != DirectiveState::Expired;
  }
  if (is_pending) {
    timer_.expires_after(std::chrono::seconds(1));
    timer_.async_wait([this](std::error_code error) {
      if (!error && update_time()) on_change_();
    });
  }
  return has_changed;
}

TimePoint HostDirectives::get_deadline(const Directive& directive) const {
  return update_time_ + std::chrono::milliseconds(directive.get_expiry_unix_ms() - unix_time_ms_);
}

nlohmann::json HostDirectives::describe_directives(std::string_view site) const {
  nlohmann::json descriptions = nlohmann::json::array();
  for (const auto& [directive, encoding] : set_.get_entries()) {
    const DirectiveState state = get_directive_state(directive, unix_time_ms_);
    if (state == DirectiveState::Expired || set_.is_superseded(directive) ||
        (!directive.site.empty() && directive.site != site))
      continue;
    descriptions.emplace_back(describe_directive(directive))["in_effect"] =
        state == DirectiveState::Current;
  }
  return descriptions;
}

nlohmann::json describe_directive(const Directive& directive) {
  return {{"action", get_action_name(directive.kind, directive.duration_ms == 0)},
          {"site", directive.site},
          {"service", directive.service},
          {"querier", directive.querier},
          {"filter_ids", directive.filter_id_prefixes},
          {"issued_unix_ms", directive.issue_unix_ms},
          {"expiry_unix_ms", directive.get_expiry_unix_ms()},
          {"reason", directive.reason}};
}

}  // namespace tocsin
