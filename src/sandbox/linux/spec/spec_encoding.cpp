#include "sandbox/linux/spec/spec_encoding.h"

#include "sandbox/linux/confinement/descriptor_message.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kSpecVersion = 1;

Result<> validate_path(const ReplicaSpec& spec, const Path& path, bool is_symlink) {
  bool is_valid = path.is_absolute() && (path.has_filename() || path == "/") &&
                  path.lexically_normal().native() == path.native() &&
                  !path.native().starts_with("//") && path.native().find('\0') == std::string::npos;
  for (Path prefix = is_symlink ? path.parent_path() : path; is_valid && prefix != "/";
       prefix = prefix.parent_path()) {
    is_valid = !spec.symlinks.contains(prefix);
  }
  if (is_valid) return {};
  return make_error("replica path=\"{}\" is not absolute and canonical",
                    escape_bytes(path.native()));
}

Result<> validate_paths(const ReplicaSpec& spec) {
  for (const auto& [path, file] : spec.files) {
    TOCSIN_RETURN_IF_ERROR(validate_path(spec, path, false));
  }
  for (const auto& [path, file] : spec.data_files) {
    TOCSIN_RETURN_IF_ERROR(validate_path(spec, path, false));
  }
  for (const auto& [path, mode] : spec.directory_modes) {
    TOCSIN_RETURN_IF_ERROR(validate_path(spec, path, false));
  }
  for (const auto& [path, target] : spec.symlinks) {
    TOCSIN_RETURN_IF_ERROR(validate_path(spec, path, true));
  }
  for (const auto* paths :
       {&spec.scratch_directories, &spec.runtime_directories, &spec.hidden_paths}) {
    for (const std::string& path : *paths) {
      TOCSIN_RETURN_IF_ERROR(validate_path(spec, path, false));
    }
  }
  return validate_path(spec, spec.working_directory, false);
}

}  // namespace

sandbox_wire::Spec encode_replica_spec(const ReplicaSpec& spec, std::vector<int>& descriptors) {
  sandbox_wire::Spec message;
  message.set_version(kSpecVersion);
  message.set_program(spec.program);
  encode_strings(spec.arguments, message.mutable_arguments());
  encode_strings(spec.environment, message.mutable_environment());
  message.set_working_directory(spec.working_directory);
  message.set_is_udp(spec.protocol == Protocol::Udp);
  message.set_port(spec.port);
  message.set_user_id(spec.user_id);
  message.set_group_id(spec.group_id);
  for (const auto& [path, file] : spec.files) {
    sandbox_wire::File& entry = *message.add_files();
    entry.set_path(path);
    entry.set_role(static_cast<std::uint32_t>(file.role));
    entry.set_is_executable(file.is_executable);
    entry.set_has_descriptor(file.descriptor != nullptr);
    entry.set_is_private(file.is_private);
    entry.set_owner_id(file.owner_id);
    entry.set_reader_group_id(file.reader_group_id);
    entry.set_content(file.content);
    entry.set_sparse_size_bytes(file.sparse_size_bytes);
    if (file.descriptor) descriptors.push_back(file.descriptor->get());
  }
  for (const auto& [path, file] : spec.data_files) {
    sandbox_wire::DataFile& entry = *message.add_data_files();
    entry.set_path(path);
    entry.set_mode(file.mode);
    entry.set_size_bytes(file.size_bytes);
  }
  for (const ActivatedSocket& socket : spec.activated_sockets) {
    sandbox_wire::ActivatedSocket& entry = *message.add_activated_sockets();
    entry.set_type(socket.type);
    entry.set_address(socket.address);
    entry.set_is_ipv6_only(socket.is_ipv6_only);
  }
  for (const auto& [path, owner] : spec.emulated_owners) {
    sandbox_wire::FileOwner& entry = *message.add_emulated_owners();
    entry.set_path(path);
    entry.set_user_id(owner.user_id);
    entry.set_group_id(owner.group_id);
  }
  message.set_has_own_root(spec.has_own_root);
  message.set_requires_client_certificate(spec.requires_client_certificate);
  encode_strings(spec.substituted_paths, message.mutable_substituted_paths());
  encode_strings(spec.interface_names, message.mutable_interface_names());
  encode_strings(spec.helper_paths, message.mutable_helper_paths());
  for (const auto& [path, target] : spec.symlinks)
    encode_pair(path, target, message.add_symlinks());
  encode_strings(spec.scratch_directories, message.mutable_scratch_directories());
  encode_strings(spec.runtime_directories, message.mutable_runtime_directories());
  encode_strings(spec.hidden_paths, message.mutable_hidden_paths());
  encode_strings(spec.unlisted_files, message.mutable_unlisted_files());
  encode_strings(spec.absent_paths, message.mutable_absent_paths());
  encode_strings(spec.consulted_paths, message.mutable_consulted_paths());
  for (const auto& [path, mode] : spec.directory_modes) {
    sandbox_wire::Directory& entry = *message.add_directories();
    entry.set_path(path);
    entry.set_mode(mode);
  }
  message.set_setup_error(spec.setup_error);
  *message.mutable_settings() = encode_replica_settings(spec.settings);
  return message;
}

Result<ReplicaSpec> decode_replica_spec(const sandbox_wire::Spec& message,
                                        std::vector<FileDescriptor> descriptors) {
  if (message.version() != kSpecVersion) {
    return make_error("replica spec has version={}, expected {}", message.version(), kSpecVersion);
  }
  ReplicaSpec spec{.program = message.program(),
                   .working_directory = message.working_directory(),
                   .protocol = message.is_udp() ? Protocol::Udp : Protocol::Tcp,
                   .port = static_cast<std::uint16_t>(message.port()),
                   .user_id = message.user_id(),
                   .group_id = message.group_id(),
                   .setup_error = message.setup_error(),
                   .settings = decode_replica_settings(message.settings())};
  decode_strings(message.arguments(), spec.arguments);
  decode_strings(message.environment(), spec.environment);
  decode_strings(message.scratch_directories(), spec.scratch_directories);
  decode_strings(message.runtime_directories(), spec.runtime_directories);
  decode_strings(message.hidden_paths(), spec.hidden_paths);
  decode_strings(message.absent_paths(), spec.absent_paths);
  decode_strings(message.consulted_paths(), spec.consulted_paths);
  for (const auto& entry : message.activated_sockets())
    spec.activated_sockets.push_back({entry.type(), entry.address(), entry.is_ipv6_only()});
  for (const auto& entry : message.emulated_owners())
    spec.emulated_owners[entry.path()] = {entry.user_id(), entry.group_id()};
  spec.has_own_root = message.has_own_root();
  spec.requires_client_certificate = message.requires_client_certificate();
  decode_strings(message.substituted_paths(), spec.substituted_paths);
  decode_strings(message.interface_names(), spec.interface_names);
  decode_strings(message.helper_paths(), spec.helper_paths);
  for (const auto& entry : message.data_files())
    spec.data_files[entry.path()] = {entry.mode(), entry.size_bytes()};
  for (const auto& entry : message.directories()) spec.directory_modes[entry.path()] = entry.mode();
  decode_strings(message.unlisted_files(), spec.unlisted_files);
  for (const auto& link : message.symlinks()) spec.symlinks[link.source()] = link.destination();
  auto descriptor = descriptors.begin();
  for (const sandbox_wire::File& entry : message.files()) {
    if (entry.role() > static_cast<std::uint32_t>(FileRole::Seed) ||
        (entry.has_descriptor() && descriptor == descriptors.end())) {
      return make_error("replica file path=\"{}\" has an unknown role={} or lacks its descriptor",
                        escape_bytes(entry.path()), entry.role());
    }
    spec.files[entry.path()] = {
        static_cast<FileRole>(entry.role()),
        entry.is_executable(),
        entry.has_descriptor() ? std::make_shared<const FileDescriptor>(std::move(*descriptor++))
                               : nullptr,
        entry.content(),
        entry.is_private(),
        entry.owner_id(),
        entry.reader_group_id(),
        entry.sparse_size_bytes()};
  }
  TOCSIN_RETURN_IF_ERROR(validate_paths(spec));
  return spec;
}

Result<> send_replica_spec(int socket, const ReplicaSpec& spec) {
  std::vector<int> descriptors;
  const Bytes payload = encode_replica_spec(spec, descriptors).SerializeAsString();
  return send_descriptor_message(socket, payload, std::move(descriptors));
}

Result<ReplicaSpec> receive_replica_spec(int socket) {
  TOCSIN_ASSIGN_OR_RETURN(received, receive_descriptor_message(socket));
  sandbox_wire::Spec message;
  if (!message.ParseFromString(received.payload)) {
    return make_error("replica spec of payload_bytes={} is malformed", received.payload.size());
  }
  return decode_replica_spec(message, std::move(received.descriptors));
}

}  // namespace tocsin
