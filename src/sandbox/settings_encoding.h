#pragma once

#include "sandbox/replica_settings.h"
#include "sandbox/replica_spec.pb.h"

namespace tocsin {

using StringField = google::protobuf::RepeatedPtrField<std::string>;

template <typename Container>
void encode_strings(const Container& strings, StringField* field) {
  field->Assign(strings.begin(), strings.end());
}

template <typename Container>
void decode_strings(const StringField& field, Container& strings) {
  strings = Container(field.begin(), field.end());
}

inline void encode_pair(const std::string& source, const std::string& destination,
                        sandbox_wire::PathPair* pair) {
  pair->set_source(source);
  pair->set_destination(destination);
}

[[nodiscard]] sandbox_wire::Settings encode_replica_settings(const ReplicaSettings& settings);
[[nodiscard]] ReplicaSettings decode_replica_settings(const sandbox_wire::Settings& message);

}  // namespace tocsin
