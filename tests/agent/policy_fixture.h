#pragma once

#include <gmock/gmock.h>

#include <asio/io_context.hpp>

#include "agent/host_context.h"
#include "platform/clock.h"
#include "tests/store/store_fixture.h"
#include "tests/support/wait_until.h"

namespace tocsin {

// An agent's shared components with a real store, but without peers, a guard or a service.
class IsolatedHost final : overlay::NetworkEnvironment, overlay::HostEnvironment, ServiceAttacher {
 public:
  explicit IsolatedHost(const Path& directory)
      : store_(io_context_, require_value(Store::open(directory))),
        events_(directory / "events.jsonl", "host",
                [this](const nlohmann::json& event) { event_names_.push_back(event.at("event")); }),
        guard_(io_context_, {.socket_path = directory / "absent.sock"}, {}) {
    node_.start({}, {}, get_current_time());
  }

  [[nodiscard]] HostContext get_context() {
    return {io_context_, store_, archive_, events_, guard_, *this, node_};
  }
  [[nodiscard]] const std::vector<std::string>& get_event_names() const { return event_names_; }

  // Returns when all writes that were submitted before the call are durable.
  void sync_store() {
    const auto is_synced = std::make_shared<bool>(false);
    require_value(store_.submit_transaction(
        {}, [is_synced](const Result<>& commit) { *is_synced = commit.has_value(); }));
    ASSERT_TRUE(wait_until(io_context_, [&] { return *is_synced; }));
  }

 private:
  void connect_peer(overlay::HostIndex /*peer*/) override {}
  void disconnect_peer(overlay::HostIndex /*peer*/) override {}
  void send_message(overlay::HostIndex /*peer*/, ByteView /*message*/) override {}
  std::size_t get_queued_bytes(overlay::HostIndex /*peer*/) override { return 0; }
  bool is_delivery_stalled(overlay::HostIndex /*peer*/) override { return false; }
  void send_datagram(overlay::HostIndex /*peer*/, ByteView /*payload*/,
                     DatagramSecurity /*security*/) override {}
  Bytes sign_statement(ByteView /*statement*/) override { return {}; }
  bool verify_statement(overlay::HostIndex /*signer*/, ByteView /*statement*/,
                        ByteView /*signature*/) override {
    return false;
  }
  void set_timer(TimePoint /*deadline*/) override {}

  void start_check(overlay::CheckId /*check_id*/, const AlertId& /*alert_id*/,
                   const Alert& /*alert*/, CheckAttempt /*attempt*/) override {}
  overlay::Coverage get_coverage(const Alert& /*alert*/) override { return {}; }
  std::optional<Bytes> load_alert(const AlertId& /*alert_id*/) override { return std::nullopt; }
  void set_lease_deadline(TimePoint /*deadline*/) override {}
  ByteView get_roster_encoding() override { return {}; }
  void offer_roster(Bytes /*encoding*/) override {}

  void check_services(std::vector<ServiceConfig> /*services*/,
                      CompletionHandler /*handler*/) override {}
  void detach_removed_services(const Config& /*config*/) override {}
  Result<LiveService> attach_service(const ServiceConfig& config, SupervisorSettings /*settings*/,
                                     LiveServiceHandlers /*handlers*/) override {
    return make_error("service={} cannot be attached without a loader", config.guard.name);
  }

  asio::io_context io_context_;
  std::vector<std::string> event_names_;
  AsyncStore store_;
  AlertArchive archive_{store_};
  EventLog events_;
  GuardClient guard_;
  overlay::Node node_{{},
                      std::make_shared<overlay::Membership>(
                          1, std::vector<overlay::Member>{overlay::Member{0, 0, true}}),
                      0,
                      1,
                      *this,
                      *this};
};

// Policy is a class of the agent that takes a HostContext and the name of a service.
template <typename Policy>
class PolicyTest : public testing::Test {
 protected:
  static constexpr BuildId kFirstBuildId{{1}};
  static constexpr BuildId kSecondBuildId{{2}};

  void SetUp() override { restart_agent(); }

  void restart_agent() {
    if (host_) host_->sync_store();
    policy_.reset();
    host_.reset();
    host_ = std::make_unique<IsolatedHost>(directory_.get_path());
    policy_ = std::make_unique<Policy>(host_->get_context(), "manifest");
  }

  [[nodiscard]] std::ptrdiff_t count_events(std::string_view name) const {
    return std::ranges::count(host_->get_event_names(), name);
  }

  TemporaryDirectory directory_;
  std::unique_ptr<IsolatedHost> host_;
  std::unique_ptr<Policy> policy_;
};

}  // namespace tocsin
