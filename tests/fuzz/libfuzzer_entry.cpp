// Usage: fuzzer CORPUS_DIRECTORY_OR_INPUT_FILE [LIBFUZZER_OPTION...]
// TOCSIN_FUZZ_TARGET selects the target. Without it the program prints the targets' names.

#include <fmt/format.h>
#include <google/protobuf/stubs/logging.h>

#include "platform/files.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/mutator.h"
#include "tests/support/result_matchers.h"

namespace tocsin::fuzz {
namespace {

Target selected_target;

void write_seeds(const Path& corpus_directory) {
  std::size_t seed_index = 0;
  for (const Bytes& seed : selected_target.make_seeds())
    require_value(write_file(corpus_directory / fmt::format("seed-{}", seed_index++), seed));
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines these names.
extern "C" {

std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  google::protobuf::SetLogHandler(nullptr);
  const char* name = std::getenv("TOCSIN_FUZZ_TARGET");
  for (const Target& target : list_targets()) {
    if (name != nullptr && std::string_view(name) == target.name) selected_target = target;
  }
  if (selected_target.name == nullptr) {
    for (const Target& target : list_targets()) fmt::print("{}\n", target.name);
    std::exit(name == nullptr ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  if (*argument_count > 1 && std::filesystem::is_directory((*arguments)[1]))
    write_seeds((*arguments)[1]);
  return 0;
}

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                    unsigned seed) {
  const auto mutate_bytes = [](Bytes& bytes) {
    const std::size_t old_size = bytes.size();
    bytes.resize(2 * old_size + 32);
    bytes.resize(
        LLVMFuzzerMutate(reinterpret_cast<std::uint8_t*>(bytes.data()), old_size, bytes.size()));
  };
  std::minstd_rand random(seed);
  return mutate_input(Bytes(data, data + size), random, mutate_bytes)
      .copy(reinterpret_cast<char*>(data), max_size);
}
}
// NOLINTEND(readability-identifier-naming)

}  // namespace tocsin::fuzz
