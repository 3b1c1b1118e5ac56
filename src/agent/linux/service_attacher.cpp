#include "agent/service_attacher.h"

#include <list>

#include "agent/linux/attached_service.h"
#include "observer/linux/observer_client.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

using loader_wire::Request;

constexpr Duration kRetryDelay = std::chrono::seconds(1);

class LoaderAttacher final : public ServiceAttacher {
 public:
  LoaderAttacher(asio::io_context& io_context, GuardClient& guard, const Config& config)
      : io_context_(io_context),
        guard_(guard),
        socket_path_(config.loader_socket),
        agent_(describe_agent(config)) {}

  void check_services(std::vector<ServiceConfig> services, CompletionHandler handler) override {
    if (services.empty()) return handler({});
    Request request;
    request.set_action(Request::CHECK);
    *request.mutable_service() = describe_service(agent_, services.back());
    services.pop_back();
    const auto call = checks_.emplace(checks_.end());
    call->emplace(io_context_, socket_path_, request,
                  [this, call, services = std::move(services), handler = std::move(handler),
                   name = request.service().name()](const Result<LoaderReply>& reply) {
                    checks_.erase(call);
                    if (reply) return check_services(services, handler);
                    handler(make_error("service \"{}\": {}", name, reply.error().message));
                  });
  }

  void detach_removed_services(const Config& config) override {
    detachment_request_ = make_detachment_request(config);
    send_detachment_request();
  }

  Result<LiveService> attach_service(const ServiceConfig& config, SupervisorSettings settings,
                                     LiveServiceHandlers handlers) override {
    TOCSIN_RETURN_IF_ERROR(resolve_private_paths(settings));
    const auto service = std::make_shared<AttachedService>(
        io_context_, guard_, socket_path_, describe_service(agent_, config), settings, handlers);
    const auto observer = std::make_shared<ObserverClient>(
        io_context_, std::move(settings),
        std::bind_front(&AttachedService::take_observer_channel, service),
        service->get_observer_handlers());
    return LiveService{observer, observer, service};
  }

 private:
  void send_detachment_request() {
    retry_timer_.cancel();
    detachment_.reset();
    if (!may_have_attachments(socket_path_)) return;
    detachment_.emplace(io_context_, socket_path_, detachment_request_,
                        [this](const Result<LoaderReply>& reply) {
                          // A loader that refuses this user has none of its services.
                          if (reply ? !reply->response.is_pending()
                                    : has_local_listener(socket_path_).value_or(true))
                            return;
                          retry_timer_.expires_after(kRetryDelay);
                          retry_timer_.async_wait([this](std::error_code error) {
                            if (!error) send_detachment_request();
                          });
                        });
  }

  asio::io_context& io_context_;
  GuardClient& guard_;
  Path socket_path_;
  loader_wire::Service agent_;
  std::list<std::optional<LoaderCall>> checks_;
  Request detachment_request_;
  std::optional<LoaderCall> detachment_;
  asio::steady_timer retry_timer_{io_context_};
};

}  // namespace

std::unique_ptr<ServiceAttacher> ServiceAttacher::create(asio::io_context& io_context,
                                                         GuardClient& guard, const Config& config) {
  return std::make_unique<LoaderAttacher>(io_context, guard, config);
}

}  // namespace tocsin
