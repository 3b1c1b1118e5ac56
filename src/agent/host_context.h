#pragma once

#include "agent/alert_archive.h"
#include "agent/event_log.h"
#include "agent/service_attacher.h"
#include "guard/control/guard_client.h"
#include "overlay/node.h"
#include "store/async_store.h"

namespace tocsin {

// The components that all services of one agent share. They outlive every holder.
struct HostContext {
  asio::io_context& io_context;
  AsyncStore& store;
  AlertArchive& archive;
  EventLog& events;
  GuardClient& guard;
  ServiceAttacher& attacher;
  overlay::Node& node;
};

}  // namespace tocsin
