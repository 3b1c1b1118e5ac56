#pragma once

#include "overlay/fleet_query/querier.h"
#include "overlay/fleet_query/report_server.h"

namespace tocsin::overlay::fleet_query {

// Both sides of fleet queries (docs/fleet-queries.md).
struct FleetQuery {
  explicit FleetQuery(Context& node_context) : context(node_context) {}

  // Requires is_query_datagram(payload).
  void handle_datagram(HostIndex sender, ByteView payload);

  Context& context;
  Querier querier{context};
  ReportServer server{context};
};

}  // namespace tocsin::overlay::fleet_query
