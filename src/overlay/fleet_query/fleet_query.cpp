#include "overlay/fleet_query/fleet_query.h"

namespace tocsin::overlay::fleet_query {

void FleetQuery::handle_datagram(HostIndex sender, ByteView payload) {
  Result<Datagram> datagram = decode_variant<Datagram>(payload, kFirstType);
  if (!datagram) {
    ++context.counters.malformed_message_count;
  } else if (const auto* report_request = std::get_if<ReportRequest>(&*datagram)) {
    server.send_report(sender, report_request->query_id, ReportDetail::Full);
  } else if (const auto* summary_request = std::get_if<SummaryRequest>(&*datagram)) {
    server.send_report(sender, summary_request->query_id, ReportDetail::Summary);
  } else if (const auto* collection_request = std::get_if<CollectionRequest>(&*datagram)) {
    server.start_collection(sender, *collection_request);
  } else if (const auto* hash_request = std::get_if<HashRequest>(&*datagram)) {
    server.handle_hash_request(sender, *hash_request);
  } else if (const auto* hash_reply = std::get_if<HashReply>(&*datagram)) {
    server.handle_hash_reply(sender, *hash_reply);
  } else if (const auto* collection_reply = std::get_if<CollectionReply>(&*datagram)) {
    querier.handle_collection(sender, *collection_reply);
  } else {
    querier.handle_chunk(sender, std::get<ReportChunk>(std::move(*datagram)));
  }
}

}  // namespace tocsin::overlay::fleet_query
