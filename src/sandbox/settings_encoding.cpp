#include "sandbox/settings_encoding.h"

namespace tocsin {

sandbox_wire::Settings encode_replica_settings(const ReplicaSettings& settings) {
  sandbox_wire::Settings message;
  encode_strings(settings.files, message.mutable_files());
  encode_strings(settings.scratch_directories, message.mutable_scratch_directories());
  for (const SeedData& seed : settings.seed_data) {
    encode_pair(seed.source, seed.destination, message.add_seed_data());
  }
  for (const BackendStub& stub : settings.backend_stubs) {
    sandbox_wire::BackendStub& entry = *message.add_backend_stubs();
    entry.set_address(stub.endpoint.address);
    entry.set_port(stub.endpoint.port);
    entry.set_greeting(stub.greeting);
    entry.set_reply(stub.reply);
  }
  message.set_probe_request(settings.probe_request);
  message.set_credential_disclosure(static_cast<std::uint32_t>(settings.credential_disclosure));
  message.set_authentication_prefix(settings.authentication_prefix);
  message.set_sees_client_address(settings.remote_preamble.has_value());
  message.set_remote_preamble(settings.remote_preamble.value_or(""));
  message.set_skips_wrappers(settings.skips_wrappers);
  message.set_startup_delay_ns(settings.startup_delay.count());
  message.set_probe_reply(settings.probe_reply);
  message.set_connection_preamble(settings.connection_preamble);
  message.set_startup_timeout_ns(settings.limits.startup_timeout.count());
  message.set_replay_timeout_ns(settings.limits.replay_timeout.count());
  message.set_replay_cpu_limit_ns(settings.limits.replay_cpu_limit.count());
  message.set_max_memory_bytes(settings.limits.max_memory_bytes);
  message.set_max_scratch_bytes(settings.limits.max_scratch_bytes);
  message.set_max_task_count(settings.limits.max_task_count);
  encode_strings(settings.requested_libraries, message.mutable_requested_libraries());
  encode_strings(settings.login, message.mutable_login());
  encode_strings(settings.effect_policy.data_directories, message.mutable_data_directories());
  for (const ViolationType type : settings.effect_policy.allowed_types)
    message.add_allowed_effect_types(static_cast<std::uint32_t>(type));
  message.set_has_found_tls(settings.has_found_tls);
  if (settings.tls) {
    message.set_tls_certificate(settings.tls->certificate);
    message.set_is_tls_port_unknown(settings.tls->is_port_unknown);
    message.set_tls_key(settings.tls->key);
    message.set_replica_certificate(settings.tls->replica_certificate);
    message.set_replica_key(settings.tls->replica_key);
    encode_strings(settings.tls->former_digests, message.mutable_former_tls_digests());
  }
  for (const PrivateListener& listener : settings.extra_listeners) {
    sandbox_wire::PrivateListener& entry = *message.add_extra_listeners();
    entry.set_is_udp(listener.protocol == Protocol::Udp);
    entry.set_port(listener.port);
    entry.set_service_port(listener.service_port);
    entry.set_uses_tls(listener.uses_tls);
  }
  return message;
}

ReplicaSettings decode_replica_settings(const sandbox_wire::Settings& message) {
  ReplicaSettings settings{
      .probe_request = message.probe_request(),
      .probe_reply = message.probe_reply(),
      .connection_preamble = message.connection_preamble(),
      .limits = {Duration(message.startup_timeout_ns()), Duration(message.replay_timeout_ns()),
                 Duration(message.replay_cpu_limit_ns()), message.max_memory_bytes(),
                 message.max_scratch_bytes(), message.max_task_count()}};
  settings.credential_disclosure =
      static_cast<CredentialDisclosure>(message.credential_disclosure());
  settings.authentication_prefix = message.authentication_prefix();
  if (message.sees_client_address()) settings.remote_preamble = message.remote_preamble();
  settings.skips_wrappers = message.skips_wrappers();
  settings.startup_delay = Duration(message.startup_delay_ns());
  decode_strings(message.files(), settings.files);
  decode_strings(message.scratch_directories(), settings.scratch_directories);
  for (const sandbox_wire::PathPair& seed : message.seed_data()) {
    settings.seed_data.push_back({seed.source(), seed.destination()});
  }
  for (const sandbox_wire::BackendStub& stub : message.backend_stubs()) {
    const Endpoint endpoint{stub.address(), static_cast<std::uint16_t>(stub.port())};
    settings.backend_stubs.push_back({endpoint, stub.greeting(), stub.reply()});
  }
  decode_strings(message.requested_libraries(), settings.requested_libraries);
  decode_strings(message.login(), settings.login);
  decode_strings(message.data_directories(), settings.effect_policy.data_directories);
  for (const std::uint32_t type : message.allowed_effect_types())
    settings.effect_policy.allowed_types.push_back(static_cast<ViolationType>(type));
  settings.has_found_tls = message.has_found_tls();
  if (!message.tls_key().empty()) {
    settings.tls = {message.tls_certificate(), message.tls_key(), message.replica_certificate(),
                    message.replica_key()};
    settings.tls->is_port_unknown = message.is_tls_port_unknown();
    decode_strings(message.former_tls_digests(), settings.tls->former_digests);
  }
  for (const sandbox_wire::PrivateListener& entry : message.extra_listeners()) {
    settings.extra_listeners.push_back({entry.is_udp() ? Protocol::Udp : Protocol::Tcp,
                                        static_cast<std::uint16_t>(entry.port()), entry.uses_tls(),
                                        static_cast<std::uint16_t>(entry.service_port())});
  }
  return settings;
}

}  // namespace tocsin
