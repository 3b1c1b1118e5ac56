#include <nlohmann/json.hpp>

#include "cli/command_groups.h"
#include "config/config.h"
#include "platform/private_files.h"
#include "roster/keys.h"

namespace tocsin {
namespace {

struct KeyOptions {
  std::string key_path;
  std::string config_path;
  bool is_encrypted = false;
  bool is_json = false;
};

Result<> print_public_key(const KeyOptions& options, Result<PrivateKey> (*load_key)(const Path&)) {
  Path key_path = options.key_path;
  if (key_path.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(configured_path, load_key_path(options.config_path));
    key_path = configured_path;
  }
  TOCSIN_ASSIGN_OR_RETURN(key, load_key(key_path));
  if (options.is_json) {
    print_json({{"key_file", key_path.string()}, {"public_key", key.get_public_key().to_string()}});
  } else {
    fmt::print("{}\n", key.get_public_key().to_string());
  }
  return {};
}

Result<PrivateKey> generate_encrypted_key(const Path& path) {
  if (std::error_code error; exists(path, error))
    return make_error("{} already exists; `openssl pkey -aes256` encrypts it", path.string());
  TOCSIN_ASSIGN_OR_RETURN(key, PrivateKey::generate());
  TOCSIN_ASSIGN_OR_RETURN(pem, key.encode_encrypted_pem());
  TOCSIN_RETURN_IF_ERROR(create_private_file(path, pem));
  if (read_file(path).value_or("") == pem) return key;
  return make_error("another process has created {}", path.string());
}

Result<> generate_key(const KeyOptions& options) {
  return print_public_key(
      options, options.is_encrypted ? generate_encrypted_key : PrivateKey::load_or_generate);
}

Result<> show_key(const KeyOptions& options) {
  return print_public_key(options, PrivateKey::load_with_passphrase);
}

void add_key_options(const Command<KeyOptions>& command) {
  CLI::Option* file_option =
      command.parser.add_option("FILE", command.options.key_path,
                                "Private key file (default: key_file of the configuration)");
  add_config_option(command.parser, command.options.config_path)->excludes(file_option);
  add_json_flag(command.parser, command.options.is_json);
}

}  // namespace

void add_key_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "key", "Manage host and operator keys");
  const auto generate =
      add_command(group, "generate",
                  "Create a private key unless it exists, and print its public key", generate_key);
  add_key_options(generate);
  generate.parser
      .add_flag("--encrypt", generate.options.is_encrypted,
                "An operator's key: ask for a passphrase")
      ->needs("FILE");
  add_key_options(add_command(group, "show", "Print the public key of a private key", show_key));
}

}  // namespace tocsin
