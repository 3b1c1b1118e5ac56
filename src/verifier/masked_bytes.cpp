#include "verifier/masked_bytes.h"

namespace tocsin {
namespace {

class MaskedModel final : public SinkModel {
 public:
  MaskedModel(ByteView input, ByteView sink, const EncodingMatch& match)
      : input_(input), sink_(sink), match_(match), dependencies_(sink.size()) {
    for (std::size_t index = 0; index < match.sink_length; ++index)
      dependencies_[index] = {match.input_begin + index * match.stride};
  }

  [[nodiscard]] const std::vector<std::vector<std::size_t>>& get_dependencies() const override {
    return dependencies_;
  }
  [[nodiscard]] const Bytes& get_input() const override { return input_; }

  [[nodiscard]] std::uint8_t get_sink_byte(std::size_t sink_index) const override {
    if (dependencies_[sink_index].empty()) return sink_[sink_index];
    const char byte = input_[dependencies_[sink_index].front()];
    return match_.encoding == Encoding::Added ? byte + match_.key : byte ^ match_.key;
  }

  bool set_input_byte(std::size_t offset, std::uint8_t value) override {
    input_[offset] = static_cast<char>(value);
    return true;
  }

 private:
  Bytes input_;
  Bytes sink_;
  EncodingMatch match_;
  std::vector<std::vector<std::size_t>> dependencies_;
};

}  // namespace

char encode_masked_byte(const EncodingMatch& match, char sink_byte) {
  return static_cast<char>(match.encoding == Encoding::Added ? sink_byte - match.key
                                                             : sink_byte ^ match.key);
}

std::vector<EncodingMatch> find_masked_bytes(ByteView input, ByteView sink, Encoding encoding) {
  std::vector<EncodingMatch> matches;
  if (sink.size() < kMaskedMatchBytes) return matches;
  for (const std::uint8_t stride : {1, 2}) {
    const std::size_t length = stride * (kMaskedMatchBytes - 1) + 1;
    for (std::size_t begin = 0;
         begin + length <= input.size() && matches.size() < kMaxEncodingMatchCount; ++begin) {
      const auto key = static_cast<std::uint8_t>(
          encoding == Encoding::Added ? sink[0] - input[begin] : sink[0] ^ input[begin]);
      const EncodingMatch match{encoding, begin, begin + length, 0, kMaskedMatchBytes, stride, key};
      std::size_t index = 1;
      while (index < kMaskedMatchBytes &&
             input[begin + index * stride] == encode_masked_byte(match, sink[index]))
        ++index;
      // Zeros are padding or high bytes, and a run with stride 1 also matches with stride 2.
      const bool is_artefact =
          stride == 2 && (input[begin] == 0 || input[begin] == input[begin + 1]);
      if (index == kMaskedMatchBytes && !is_artefact) matches.push_back(match);
    }
  }
  return matches;
}

std::unique_ptr<SinkModel> make_masked_model(ByteView input, ByteView sink,
                                             const EncodingMatch& match) {
  return std::make_unique<MaskedModel>(input, sink, match);
}

}  // namespace tocsin
