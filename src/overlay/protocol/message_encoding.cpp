#include "overlay/protocol/messages.h"
#include "overlay/wire.pb.h"

namespace tocsin::overlay {
namespace {

void write_link_state(const LinkState& state, wire::LinkState& output) {
  output.set_interest(static_cast<std::uint32_t>(state.interest));
}

wire::Record write_record(const Record& record) {
  wire::Record output;
  output.set_sequence(record.sequence);
  output.set_alert_id(Bytes(record.alert_id.as_bytes()));
  output.set_service(record.claim.service);
  output.set_build_id(Bytes(record.claim.build_id.as_bytes()));
  output.set_bug_id(Bytes(record.claim.bug_id.as_bytes()));
  output.set_is_contested(record.is_contested);
  output.set_origin_id(record.origin_id);
  output.set_signature(record.signature);
  output.set_encoded_alert(record.encoded_alert);
  output.set_alert_bytes(record.alert_bytes);
  output.set_is_in_origin_site(record.is_in_origin_site);
  return output;
}

void append_record(const Record& record, wire::RecordBatch& batch) {
  const wire::Record output = write_record(record);
  output.AppendToString(batch.mutable_records());
  batch.add_record_lengths(output.GetCachedSize());
}

struct MessageWriter {
  wire::Message& message;

  void operator()(std::monostate /*unknown*/) const {}

  void operator()(const Hello& hello) const {
    auto& output = *message.mutable_hello();
    output.set_protocol_version(kProtocolVersion);
    output.set_roster_version(hello.roster_version);
    for (const ServiceKeys& keys : hello.services) {
      output.add_service_keys(keys.service_key);
      output.add_build_keys(keys.build_key);
    }
    write_link_state(hello.link_state, *output.mutable_link_state());
    output.set_nonce(hello.nonce);
    output.set_max_alert_version(hello.max_alert_version);
    output.set_is_extended(hello.is_extended);
  }

  void operator()(const LinkState& state) const {
    write_link_state(state, *message.mutable_link_state());
  }

  void operator()(const Ping& ping) const { message.set_ping_nonce(ping.nonce); }

  void operator()(const Pong& pong) const {
    auto& output = *message.mutable_pong();
    output.set_nonce(pong.nonce);
    output.set_verified_head(pong.heads.verified);
    output.set_relayed_head(pong.heads.relayed);
  }

  void operator()(const RecordBatch& batch) const {
    auto& output = *message.mutable_record_batch();
    output.set_is_relayed(batch.log == LogKind::Relayed);
    output.set_after_sequence(batch.after_sequence);
    output.set_through_sequence(batch.through_sequence);
    output.set_head(batch.head);
    output.set_is_sync_reply(batch.is_sync_reply);
    for (const Record& record : batch.records) append_record(record, output);
    for (const auto sequence : batch.missing_sequences) output.add_missing_sequences(sequence);
  }

  void operator()(const SyncRequest& request) const {
    auto& output = *message.mutable_sync_request();
    output.set_is_relayed(request.log == LogKind::Relayed);
    output.set_after_sequence(request.after_sequence);
    output.set_salt(request.salt);
    for (const auto digest : request.bucket_digests) output.add_bucket_digests(digest);
  }

  void operator()(const FetchRequest& request) const {
    auto& output = *message.mutable_fetch_request();
    output.set_is_relayed(request.log == LogKind::Relayed);
    for (const auto sequence : request.sequences) output.add_sequences(sequence);
  }

  void operator()(const CohortRequest& request) const {
    message.set_cohort_request_build_key(request.build_key);
  }

  void operator()(const CohortReply& reply) const {
    message.mutable_cohort_reply()->set_build_key(reply.build_key);
    message.mutable_cohort_reply()->set_host_id(reply.host_id);
  }

  void operator()(const RosterRequest& request) const {
    message.set_roster_request_offset(request.offset);
  }

  void operator()(const RosterChunk& chunk) const {
    auto& output = *message.mutable_roster_chunk();
    output.set_roster_version(chunk.roster_version);
    output.set_offset(chunk.offset);
    output.set_total_bytes(chunk.total_bytes);
    output.set_data(chunk.data);
  }

  void operator()(const UncheckedAlert& alert) const {
    message.set_unchecked_record(write_record(alert.record).SerializeAsString());
  }

  void operator()(const TestAlert& alert) const { message.set_test_alert(alert.encoding); }
};

}  // namespace

Bytes encode_message(const Message& message) {
  wire::Message output;
  std::visit(MessageWriter{output}, message);
  return output.SerializeAsString();
}

}  // namespace tocsin::overlay
