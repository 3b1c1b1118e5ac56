#include "agent/service_attacher.h"

namespace tocsin {
namespace {

class UnavailableAttacher final : public ServiceAttacher {
 public:
  void check_services(std::vector<ServiceConfig> services, CompletionHandler handler) override {
    handler(services.empty() ? Result<>() : make_refusal());
  }
  void detach_removed_services(const Config& /*config*/) override {}
  Result<LiveService> attach_service(const ServiceConfig& /*config*/,
                                     SupervisorSettings /*settings*/,
                                     LiveServiceHandlers /*handlers*/) override {
    return make_refusal();
  }

 private:
  static tl::unexpected<Error> make_refusal() {
    return make_error(R"(`unit`, `cgroup` and data_path="kernel" need Linux)");
  }
};

}  // namespace

std::unique_ptr<ServiceAttacher> ServiceAttacher::create(asio::io_context& /*io_context*/,
                                                         GuardClient& /*guard*/,
                                                         const Config& /*config*/) {
  return std::make_unique<UnavailableAttacher>();
}

}  // namespace tocsin
