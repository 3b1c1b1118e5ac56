#include "alert/alert.h"
#include "overlay/environment.h"
#include "overlay/protocol/messages.h"
#include "overlay/wire.pb.h"

namespace tocsin::overlay {
namespace {

Result<> check_limit(std::string_view parameter, std::uint64_t value, std::uint64_t limit) {
  if (value > limit) return make_error("{}={} exceeds the limit of {}", parameter, value, limit);
  return {};
}

Result<> parse_protobuf(ByteView encoding, google::protobuf::MessageLite& output) {
  if (!output.ParseFromArray(encoding.data(), static_cast<int>(encoding.size()))) {
    return make_error("{} bytes are not a valid {}", encoding.size(), output.GetTypeName());
  }
  return {};
}

Result<std::vector<std::uint64_t>> read_integers(
    std::string_view parameter, const google::protobuf::RepeatedField<std::uint64_t>& input,
    std::size_t max_count) {
  TOCSIN_RETURN_IF_ERROR(check_limit(parameter, input.size(), max_count));
  return std::vector<std::uint64_t>(input.begin(), input.end());
}

Result<LinkState> read_link_state(const wire::LinkState& input) {
  TOCSIN_RETURN_IF_ERROR(
      check_limit("interest", input.interest(), static_cast<std::uint64_t>(Interest::Flood)));
  return LinkState{static_cast<Interest>(input.interest())};
}

Result<Message> read_hello(const wire::Hello& input) {
  if (input.protocol_version() != kProtocolVersion) {
    return make_error("protocol_version={} is not supported, expected {}", input.protocol_version(),
                      kProtocolVersion);
  }
  TOCSIN_RETURN_IF_ERROR(check_limit("service_count", input.service_keys_size(), kMaxServiceCount));
  if (input.service_keys_size() != input.build_keys_size()) {
    return make_error("service_count={} differs from build_count={}", input.service_keys_size(),
                      input.build_keys_size());
  }
  TOCSIN_ASSIGN_OR_RETURN(link_state, read_link_state(input.link_state()));
  Hello hello{input.roster_version(), {}, link_state, input.nonce()};
  hello.max_alert_version = static_cast<std::uint8_t>(std::min(input.max_alert_version(), 255U));
  hello.is_extended = input.is_extended();
  for (int index = 0; index < input.service_keys_size(); ++index) {
    hello.services.push_back({input.service_keys(index), input.build_keys(index)});
  }
  return hello;
}

Result<Record> read_record(ByteView encoding) {
  wire::Record input;
  TOCSIN_RETURN_IF_ERROR(parse_protobuf(encoding, input));
  if (input.sequence() == 0) return make_error("record has sequence=0, expected at least 1");
  TOCSIN_RETURN_IF_ERROR(validate_service_name(input.service()));
  TOCSIN_RETURN_IF_ERROR(
      check_limit("signature_bytes", input.signature().size(), kMaxSignatureBytes));
  TOCSIN_RETURN_IF_ERROR(
      check_limit("encoded_alert_bytes", input.encoded_alert().size(), kMaxEncodedAlertBytes));
  TOCSIN_RETURN_IF_ERROR(check_limit("alert_bytes", input.alert_bytes(), kMaxEncodedAlertBytes));
  TOCSIN_ASSIGN_OR_RETURN(alert_id, AlertId::from_bytes(input.alert_id()));
  TOCSIN_ASSIGN_OR_RETURN(build_id, BuildId::from_bytes(input.build_id()));
  TOCSIN_ASSIGN_OR_RETURN(bug_id, BugId::from_bytes(input.bug_id()));
  return Record{.sequence = input.sequence(),
                .alert_id = alert_id,
                .claim = {input.service(), build_id, bug_id},
                .is_contested = input.is_contested(),
                .origin_id = input.origin_id(),
                .signature = input.signature(),
                .encoded_alert = std::move(*input.mutable_encoded_alert()),
                .alert_bytes = input.alert_bytes(),
                .is_in_origin_site = input.is_in_origin_site()};
}

Result<Message> read_record_batch(const wire::RecordBatch& input) {
  TOCSIN_RETURN_IF_ERROR(
      check_limit("record_count", input.record_lengths_size(), kMaxBatchRecordCount));
  TOCSIN_ASSIGN_OR_RETURN(missing, read_integers("missing_sequence_count",
                                                 input.missing_sequences(), kMaxBatchRecordCount));
  RecordBatch batch{.log = to_log_kind(input.is_relayed()),
                    .after_sequence = input.after_sequence(),
                    .through_sequence = input.through_sequence(),
                    .head = input.head(),
                    .is_sync_reply = input.is_sync_reply(),
                    .missing_sequences = std::move(missing)};
  ByteReader reader(input.records());
  for (const std::uint32_t length : input.record_lengths()) {
    TOCSIN_ASSIGN_OR_RETURN(record, reader.read_bytes(length, "record").and_then(read_record));
    batch.records.push_back(std::move(record));
  }
  TOCSIN_RETURN_IF_ERROR(check_limit("trailing_record_bytes", reader.get_remaining().size(), 0));
  return batch;
}

Result<Message> read_sync_request(const wire::SyncRequest& input) {
  TOCSIN_ASSIGN_OR_RETURN(digests,
                          read_integers("bucket_count", input.bucket_digests(), kMaxBucketCount));
  return SyncRequest{to_log_kind(input.is_relayed()), input.after_sequence(), input.salt(),
                     std::move(digests)};
}

Result<Message> read_fetch_request(const wire::FetchRequest& input) {
  TOCSIN_ASSIGN_OR_RETURN(sequences,
                          read_integers("sequence_count", input.sequences(), kMaxBatchRecordCount));
  return FetchRequest{to_log_kind(input.is_relayed()), std::move(sequences)};
}

Result<Message> read_roster_chunk(const wire::RosterChunk& input) {
  TOCSIN_RETURN_IF_ERROR(check_limit("roster_bytes", input.total_bytes(), kMaxRosterTransferBytes));
  TOCSIN_RETURN_IF_ERROR(check_limit("roster_offset", input.offset(), input.total_bytes()));
  const std::size_t expected_bytes =
      std::min<std::size_t>(kRosterChunkBytes, input.total_bytes() - input.offset());
  if (input.data().size() != expected_bytes) {
    return make_error("roster_chunk_bytes={}, expected {}", input.data().size(), expected_bytes);
  }
  return RosterChunk{input.roster_version(), input.offset(), input.total_bytes(), input.data()};
}

}  // namespace

Result<Message> decode_message(ByteView encoding) {
  TOCSIN_RETURN_IF_ERROR(check_limit("message_bytes", encoding.size(), kMaxMessageBytes));
  wire::Message input;
  TOCSIN_RETURN_IF_ERROR(parse_protobuf(encoding, input));
  switch (input.content_case()) {
    case wire::Message::kHello:
      return read_hello(input.hello());
    case wire::Message::kLinkState:
      return read_link_state(input.link_state());
    case wire::Message::kPingNonce:
      return Ping{input.ping_nonce()};
    case wire::Message::kPong:
      return Pong{input.pong().nonce(),
                  {input.pong().verified_head(), input.pong().relayed_head()}};
    case wire::Message::kRecordBatch:
      return read_record_batch(input.record_batch());
    case wire::Message::kSyncRequest:
      return read_sync_request(input.sync_request());
    case wire::Message::kFetchRequest:
      return read_fetch_request(input.fetch_request());
    case wire::Message::kCohortRequestBuildKey:
      return CohortRequest{input.cohort_request_build_key()};
    case wire::Message::kCohortReply:
      return CohortReply{input.cohort_reply().build_key(), input.cohort_reply().host_id()};
    case wire::Message::kRosterRequestOffset:
      return RosterRequest{input.roster_request_offset()};
    case wire::Message::kRosterChunk:
      return read_roster_chunk(input.roster_chunk());
    case wire::Message::kUncheckedRecord:
      return read_record(input.unchecked_record()).map([](Record record) {
        return Message(UncheckedAlert{std::move(record)});
      });
    case wire::Message::kTestAlert:
      TOCSIN_RETURN_IF_ERROR(
          check_limit("test_alert_bytes", input.test_alert().size(), kMaxTestAlertBytes));
      return TestAlert{input.test_alert()};
    case wire::Message::CONTENT_NOT_SET:
      break;
  }
  return Message{};
}

}  // namespace tocsin::overlay
