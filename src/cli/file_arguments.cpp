#include "cli/file_arguments.h"

namespace tocsin {

Result<std::shared_ptr<const Roster>> decode_untrusted_roster(ByteView encoding) {
  TOCSIN_ASSIGN_OR_RETURN(signer, read_roster_signer(encoding));
  return Roster::decode(Bytes(encoding), signer);
}

Result<> check_output_path(const Path& output_path, const std::vector<Path>& input_paths) {
  for (const Path& input_path : input_paths) {
    if (std::error_code error; std::filesystem::equivalent(input_path, output_path, error))
      return make_error("--output={} is also an input of this command", output_path.string());
  }
  return {};
}

}  // namespace tocsin
