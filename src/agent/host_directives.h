#pragma once

#include <asio/steady_timer.hpp>
#include <map>

#include "agent/background_writer.h"
#include "agent/event_log.h"
#include "common/time.h"
#include "directive/directive_set.h"

namespace tocsin {

// The directives that this host holds, with their file and their expiry. Not thread-safe.
// Expiry follows the wall clock, which is read every second while a directive has not expired.
class HostDirectives {
 public:
  // on_change runs when a directive is added, begins or expires.
  HostDirectives(asio::io_context& io_context, Path path, BackgroundWriter& writer,
                 EventLog& events, std::function<void()> on_change);

  [[nodiscard]] Result<> load_directives(const PublicKey& operator_key);
  // Drops the directives that operator_key has not signed.
  void set_operator_key(const PublicKey& operator_key);
  // Returns whether the directive is new. It is then saved in the background.
  [[nodiscard]] Result<bool> add_directive(ByteView encoding);
  // `handler` runs on the event loop, after the first attempt.
  void save_directives(BackgroundWriter::ResultHandler handler = {});

  // Returns null if none applies.
  [[nodiscard]] const Directive* find_current_directive(const DirectiveTarget& target) const {
    return set_.find_current_directive(target, unix_time_ms_);
  }
  [[nodiscard]] TimePoint get_deadline(const Directive& directive) const;
  [[nodiscard]] const DirectiveSet& get_set() const { return set_; }
  // Lists those that are not expired, nor superseded on a host of `site` with these services.
  // An ID prefix can select a filter that a newer, longer ID does not, so each service comes with
  // its filters' IDs.
  [[nodiscard]] nlohmann::json describe_directives(
      std::string_view site, const std::map<std::string, std::vector<std::string>>& services) const;
  // Whether a replacement of the operator key has ended a directive before its expiry.
  [[nodiscard]] bool has_dropped_directive() const;

 private:
  // Returns whether the state or deadline of any directive changed.
  bool update_time();

  Path path_;
  BackgroundWriter& writer_;
  EventLog& events_;
  std::function<void()> on_change_;
  PublicKey operator_key_;
  DirectiveSet set_;
  std::int64_t unix_time_ms_ = 0;  // At update_time_.
  std::int64_t dropped_expiry_unix_ms_ = 0;
  TimePoint update_time_;
  asio::steady_timer timer_;
};

[[nodiscard]] nlohmann::json describe_directive(const Directive& directive);

}  // namespace tocsin
