#include "screening/windows/run_screener.h"

#include "platform/windows/network/winsock.h"
#include "screening/screener.h"

namespace tocsin {
namespace {

Result<> serve_requests(const HelperContext& context) {
  TOCSIN_ASSIGN_OR_RETURN(source, context.prepare_replicas(context.agent_channel));
  TOCSIN_ASSIGN_OR_RETURN(
      settings, receive_screener_settings(context.agent_channel, source.spec.settings.limits));
  TOCSIN_ASSIGN_OR_RETURN(
      pool, ReplicaPool::create(std::move(source.spec), std::move(source.make_confinement),
                                /*warm_count=*/0));
  return Screener(*pool, settings, context.guard_channel).serve_requests();
}

}  // namespace

int run_screener(const HelperContext& context) {
  const int exit_status = report_screener_exit(context.agent_channel, serve_requests(context));
  if (exit_status != 0) finish_sending(context.agent_channel);
  return exit_status;
}

}  // namespace tocsin
