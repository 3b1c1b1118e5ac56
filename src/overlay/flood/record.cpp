#include "overlay/flood/record.h"

#include "overlay/hashing.h"

namespace tocsin::overlay {
namespace {

// The only field of variable length is last, so the encoding is unambiguous.
void append_claim(Bytes& output, const Claim& claim) {
  output.append(claim.build_id.as_bytes()).append(claim.bug_id.as_bytes()).append(claim.service);
}

}  // namespace

std::uint64_t compute_build_key(std::string_view service, const BuildId& build_id) {
  return compute_key(Bytes(build_id.as_bytes()).append(service));
}

ServiceKeys compute_service_keys(std::string_view service, const BuildId& build_id) {
  return {compute_key(service), compute_build_key(service, build_id)};
}

std::uint64_t compute_claim_key(const Claim& claim) {
  Bytes encoding;
  append_claim(encoding, claim);
  return compute_key(encoding);
}

AlertKey compute_alert_key(const AlertId& alert_id) {
  return wan::truncate_digest(alert_id.as_bytes());
}

std::uint64_t compute_record_key(const Record& record) {
  return compute_key(encode_statement(record));
}

Bytes encode_statement(const Record& record) {
  Bytes statement = "tocsin alert statement 1\n";
  statement.push_back(record.is_contested ? '\1' : '\0');
  statement.append(record.alert_id.as_bytes());
  append_claim(statement, record.claim);
  return statement;
}

}  // namespace tocsin::overlay
