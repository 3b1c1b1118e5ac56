#include "agent/host_directives.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <set>

#include "agent/saved_state.h"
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

Result<> HostDirectives::load_directives(const PublicKey& operator_key) {
  operator_key_ = operator_key;
  directive_wire::SavedDirectives saved;
  TOCSIN_RETURN_IF_ERROR(load_saved_message(path_, saved));
  for (const Bytes& encoding : saved.encodings()) {
    if (const auto result = set_.add_directive(encoding, operator_key_); !result)
      spdlog::warn("{}: ignored a directive: {}", path_.string(), result.error().message);
  }
  update_time();
  return {};
}

void HostDirectives::set_operator_key(const PublicKey& operator_key) {
  if (std::exchange(operator_key_, operator_key) == operator_key) return;
  for (const auto& [directive, encoding] : set_.get_entries()) {
    if (directive.duration_ms > 0 && !set_.is_superseded(directive, unix_time_ms_))
      dropped_expiry_unix_ms_ = std::max(dropped_expiry_unix_ms_, directive.get_expiry_unix_ms());
  }
  set_ = {};
  // The file may hold directives of this key, if a mistaken change is being undone.
  std::ignore = load_directives(operator_key);
}

bool HostDirectives::has_dropped_directive() const {
  return set_.get_entries().empty() && get_unix_time_ms() < dropped_expiry_unix_ms_;
}

Result<bool> HostDirectives::add_directive(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(is_new, set_.add_directive(encoding, operator_key_));
  if (!is_new) return false;
  update_time();
  for (const DirectiveSet::Entry& entry : set_.get_entries()) {
    if (entry.encoding == encoding)
      events_.write_event("directive_received",
                          {{"directive", describe_directive(entry.directive)}});
  }
  save_directives();
  on_change_();
  return true;
}

void HostDirectives::save_directives(BackgroundWriter::ResultHandler handler) {
  directive_wire::SavedDirectives saved;
  for (const DirectiveSet::Entry& entry : set_.get_entries()) saved.add_encodings(entry.encoding);
  writer_.submit_write(
      "the directives",
      [path = path_, content = saved.SerializeAsString()] {
        return write_file_atomically(path, content);
      },
      [executor = timer_.get_executor(),
       handler = std::move(handler)](const Result<>& result) mutable {
        // What the handler owns must be destroyed on the event loop.
        if (handler)
          asio::post(executor, [handler = std::exchange(handler, {}), result] { handler(result); });
      });
}

bool HostDirectives::update_time() {
  const std::int64_t previous_ms = std::exchange(unix_time_ms_, get_unix_time_ms());
  const TimePoint previous_time = std::exchange(update_time_, get_current_time());
  // A step of the wall clock moves every deadline.
  bool has_changed = std::chrono::abs(std::chrono::milliseconds(unix_time_ms_ - previous_ms) -
                                      (update_time_ - previous_time)) > std::chrono::seconds(1);
  for (const auto& [directive, encoding] : set_.get_entries()) {
    has_changed |= get_directive_state(directive, unix_time_ms_) !=
                       get_directive_state(directive, previous_ms) ||
                   is_premature(directive, unix_time_ms_) != is_premature(directive, previous_ms);
  }
  // A directive may only seem expired, until the clock is corrected.
  if (!set_.get_entries().empty()) {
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

nlohmann::json HostDirectives::describe_directives(
    std::string_view site, const std::map<std::string, std::vector<std::string>>& services) const {
  nlohmann::json descriptions = nlohmann::json::array();
  std::set<const Directive*> disabling_directives;
  for (const auto& [service, filter_ids] : services) {
    for (const std::string& filter_id : filter_ids) {
      disabling_directives.insert(
          find_current_directive({DirectiveKind::DisableFilters, site, service, filter_id}));
    }
  }
  for (const DirectiveSet::Entry& entry : set_.get_entries()) {
    const Directive& directive = entry.directive;
    const DirectiveState state = get_directive_state(directive, unix_time_ms_);
    const auto is_superseded = [&](std::string_view service) {
      return !disabling_directives.contains(&directive) &&
             set_.is_superseded(directive, unix_time_ms_, site, service);
    };
    const bool has_ended = directive.service.empty() && !services.empty()
                               ? std::ranges::all_of(services, is_superseded,
                                                     [](const auto& service) {
                                                       return std::string_view(service.first);
                                                     })
                               : is_superseded(directive.service);
    if (state == DirectiveState::Expired || has_ended ||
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
