#include "effects/file_write/file_write.h"

#include <algorithm>

#include "common/text.h"
#include "effects/directories.h"
#include "effects/file_write/path_escapes.h"

namespace tocsin {
namespace {

constexpr std::size_t kMinTokenBytes = 3;
constexpr std::size_t kMaxTokenBytes = 200;  // A file name has at most 255 bytes.
constexpr std::size_t kMaxExtensionBytes = 8;
constexpr std::size_t kMaxControlCount = 3;
constexpr std::size_t kMaxKeyBytes = 512;
// A symlink can make a directory deeper than the path shows.
constexpr std::size_t kSpareReferenceCount = 2;

using OptionalDirectory = Result<std::optional<std::string>>;

std::size_t count_parent_references(ByteView path) {
  return std::ranges::count(split_words(path, "/\\"), "..");
}

bool has_parent_reference(const Effect& effect) {
  return count_parent_references(decode_write_detail(effect.detail).argument) > 0;
}

// A resolved path has lost the symlinks that the client has named, so its argument counts too.
std::vector<ByteView> list_paths(const Effect& effect) {
  const ByteView argument = ByteView(effect.detail).substr(0, effect.detail.find('\0'));
  const std::size_t reference = argument.rfind("../");
  if (argument == effect.subject || (reference == ByteView::npos && !argument.starts_with('/')))
    return {effect.subject};
  return {argument.substr(reference == ByteView::npos ? 0 : reference + 2), effect.subject};
}

struct NamedWrite {
  const Effect* effect = nullptr;
  PathEscape escape;
};

// Returns the directory of the service that the escape leaves, if the call's argument shows it.
std::optional<std::string> find_left_directory(const NamedWrite& write) {
  const InputField& field = write.escape.field;
  const WriteDetail detail = decode_write_detail(write.effect->detail);
  const std::size_t reference_count = count_parent_references(field.get_value());
  const ByteView text = field.text.get_text();
  const ByteView previous_name =
      binding::widen_range(text, {field.range.begin, field.range.begin}, is_name_byte)
          .slice(text.substr(0, field.range.begin));
  const ByteView prefix = ByteView(detail.argument).substr(0, detail.argument.find("/.."));
  if (reference_count == 0 || reference_count != count_parent_references(detail.argument) ||
      (!previous_name.empty() && prefix.find(previous_name) != ByteView::npos))
    return std::nullopt;
  return detail.branch_directory;
}

std::vector<NamedWrite> list_named_writes(const ReplayScript& script, const ReplayOutcome& outcome,
                                          const EffectPolicy& policy) {
  std::vector<ByteView> paths;
  std::vector<const Effect*> effects;
  for (const Effect& effect : outcome.effects) {
    if (effect.type != ViolationType::FileWrite ||
        is_below_any_directory(effect.subject, policy.data_directories))
      continue;
    std::ranges::copy(list_paths(effect), std::back_inserter(paths));
    effects.resize(paths.size(), &effect);
  }
  std::vector<NamedWrite> writes;
  const std::vector<ByteView> messages(script.messages.begin(), script.messages.end());
  for (PathEscape& escape : find_path_escapes(messages, paths)) {
    NamedWrite write{effects[escape.path_index], std::move(escape)};
    const std::optional<std::string> directory = find_left_directory(write);
    if (!directory || !is_in_upload_directory(write.effect->subject, *directory))
      writes.push_back(std::move(write));
  }
  return writes;
}

class TraversalProof {
 public:
  TraversalProof(const NamedWrite& write, const ProofContext& context)
      : write_(write), escape_(write.escape), context_(context) {}

  Result<std::optional<EffectProof>> find_proof() {
    // A correct service refuses the canary, so that comes first.
    TOCSIN_ASSIGN_OR_RETURN(challenge, reach_canary());
    if (!challenge) return std::nullopt;
    TOCSIN_ASSIGN_OR_RETURN(directory, find_upload_directory());
    EffectProfile profile{ViolationType::FileWrite, write_.effect->site};
    if (directory) profile.values.push_back(*directory);
    // Without either, nothing tells the exploit from a request that names an absolute path by
    // design.
    if (!directory && context_.policy.data_directories.empty()) return std::nullopt;
    if (directory && is_in_upload_directory(write_.effect->subject, *directory))
      return std::nullopt;
    // The kernel follows ".." only from a directory that exists. The service's own does on a host.
    for (const std::string& absent : {detail_.absent_directory, canary_absent_directory_}) {
      if (!absent.empty() && !(directory && is_below_directory(*directory, absent)))
        return std::nullopt;
    }
    return EffectProof{std::move(*challenge), std::move(profile)};
  }

 private:
  [[nodiscard]] ByteView get_name() const {
    return escape_.field.get_value().substr(escape_.name_offset);
  }

  // A service may insist on it.
  [[nodiscard]] Bytes get_extension() const {
    const ByteView name = get_file_name(get_name());
    const std::size_t dot = name.rfind('.');
    return dot != ByteView::npos && dot > 0 && name.size() - dot <= kMaxExtensionBytes
               ? Bytes(name.substr(dot))
               : Bytes();
  }

  // Returns the start of a path to the root directory. It repeats the client's own last reference,
  // which may be a form such as "....//" that survives the service's clean-up.
  [[nodiscard]] Bytes make_root_path(std::size_t spare_count) const {
    if (escape_.name_offset == 0) return "/";
    Bytes path(escape_.field.get_value().substr(0, escape_.name_offset));
    if (!is_separator(path.back())) path += '/';
    const std::size_t begin = path.find_last_of("/\\", path.rfind("..")) + 1;
    const Bytes reference = path.substr(begin);
    for (std::size_t count = 0; count < escape_.depth + spare_count; ++count) path += reference;
    return path;
  }

  // A field of the same length leaves every length and offset of the protocol valid.
  Result<std::optional<EffectChallenge>> reach_canary() {
    const Bytes root_path = make_root_path(0);
    const std::size_t other_bytes = root_path.size() + get_extension().size();
    const std::size_t field_bytes = escape_.field.range.size();
    const std::size_t token_bytes = field_bytes - std::min(field_bytes, other_bytes);
    std::vector<std::pair<Bytes, std::size_t>> forms = {
        {make_root_path(kSpareReferenceCount), kTokenBytes}};
    if (token_bytes >= kMinTokenBytes && token_bytes <= kMaxTokenBytes) {
      const bool is_one_run = kBitsPerLetter * static_cast<double>(token_bytes) >= kCanaryBitCount;
      forms.emplace(is_one_run ? forms.begin() : forms.end(), root_path, token_bytes);
    }
    for (const auto& [path, length] : forms) {
      auto challenge = run_challenges(path, length);
      if (!challenge || *challenge) return challenge;
    }
    return std::nullopt;
  }

  Result<std::optional<EffectChallenge>> run_challenges(const Bytes& root_path,
                                                        std::size_t token_bytes) {
    EffectChallenge challenge;
    for (std::size_t count = 0; kBitsPerLetter * static_cast<double>(count) < kCanaryBitCount;
         count += token_bytes) {
      challenge.canary = {
          ViolationType::FileWrite, generate_token(token_bytes), {write_.effect->site}};
      challenge.script = replace_field(context_.script, escape_.field,
                                       root_path + challenge.canary.token + get_extension());
      TOCSIN_ASSIGN_OR_RETURN(outcome, context_.replay(challenge.script, challenge.canary));
      if (!outcome.canary_effect) return std::nullopt;
      canary_absent_directory_ =
          decode_write_detail(outcome.canary_effect->detail).absent_directory;
    }
    return challenge;
  }

  // Returns the offsets in the text at which the client's path may start.
  [[nodiscard]] std::vector<std::size_t> list_path_starts() const {
    const ByteView text = escape_.field.text.get_text();
    const std::size_t field_begin = escape_.field.range.begin;
    std::size_t begin = field_begin;
    while (begin > 0 && field_begin - begin < kMaxTokenBytes &&
           (is_name_byte(text[begin - 1]) || is_separator(text[begin - 1])))
      --begin;
    std::vector<std::size_t> starts;
    if (escape_.name_offset == 0 || !is_separator(text[begin])) starts.push_back(begin);
    for (std::size_t index = begin; index < field_begin + (escape_.name_offset > 0 ? 1 : 0);
         ++index) {
      if (is_separator(text[index])) starts.push_back(index + 1);
    }
    // A binary length can look like a letter.
    if (starts.empty() || starts.back() < field_begin) starts.push_back(field_begin);
    if (starts.size() > kMaxControlCount) starts.erase(starts.begin() + 2, starts.end() - 1);
    return starts;
  }

  // Replaces as much of the client's path as the service accepts by a plain name.
  OptionalDirectory find_upload_directory() {
    if (std::optional<std::string> directory = find_left_directory(write_)) return directory;
    InputField field = escape_.field;
    for (const std::size_t start : list_path_starts()) {
      field.range.begin = start;
      const Bytes token = generate_token(std::clamp(field.range.size() - get_extension().size(),
                                                    2 * kMinTokenBytes, kMaxTokenBytes));
      TOCSIN_ASSIGN_OR_RETURN(
          outcome, context_.replay(replace_field(context_.script, field, token + get_extension()),
                                   Canary{ViolationType::FileWrite, generate_token(kTokenBytes)}));
      const auto effect =
          std::find_if(outcome.effects.rbegin(), outcome.effects.rend(), [&](const Effect& other) {
            return other.type == ViolationType::FileWrite && other.site == write_.effect->site &&
                   other.subject.find(token) != Bytes::npos;
          });
      if (effect == outcome.effects.rend()) continue;
      // A service without a directory of its own gets absolute paths by design.
      const WriteDetail control = decode_write_detail(effect->detail);
      if (escape_.name_offset == 0 && control.argument.starts_with(token) && detail_.is_marked)
        return std::string(get_parent_directory(write_.effect->subject));
      const ByteView path = effect->subject;
      return std::string(get_parent_directory(path.substr(0, path.find(token))));
    }
    return std::nullopt;
  }

  const NamedWrite& write_;
  const PathEscape& escape_;
  const ProofContext& context_;
  const WriteDetail detail_ = decode_write_detail(write_.effect->detail);
  std::string canary_absent_directory_;
};

std::vector<PathEscape> find_live_escapes(const ByteView& input, const Effect& effect) {
  if (effect.type != ViolationType::FileWrite) return {};
  return find_path_escapes({&input, 1}, list_paths(effect));
}

class FileWriteClass final : public EffectClass {
 public:
  [[nodiscard]] ViolationType get_type() const override { return ViolationType::FileWrite; }

  [[nodiscard]] InputRole find_input_role(ByteView input, const Effect& effect) const override {
    return find_live_escapes(input, effect).empty() ? InputRole::None : InputRole::Cause;
  }

  [[nodiscard]] std::vector<EffectCandidate> find_candidates(
      const ReplayScript& script, const ReplayOutcome& outcome,
      const EffectPolicy& policy) const override {
    std::vector<EffectCandidate> candidates;
    for (const NamedWrite& write : list_named_writes(script, outcome, policy))
      candidates.push_back({*write.effect, write.escape.field.get_location()});
    return candidates;
  }

  [[nodiscard]] Result<std::optional<EffectProof>> prove_candidate(
      const EffectCandidate& candidate, const ProofContext& context) const override {
    for (const NamedWrite& write :
         list_named_writes(context.script, context.outcome, context.policy)) {
      if (write.escape.field.get_location() != candidate.location) continue;
      auto proof = TraversalProof(write, context).find_proof();
      if (!proof || *proof) return proof;
    }
    return std::nullopt;
  }

  // Variants go to the same directory, or are the same request up to their path.
  [[nodiscard]] std::vector<Bytes> list_exploit_keys(ByteView input,
                                                     const Effect& effect) const override {
    std::vector<Bytes> keys;
    const bool is_traversal = has_parent_reference(effect);
    const Bytes form = is_traversal ? "traversal " : "";
    for (const PathEscape& escape : find_live_escapes(input, effect)) {
      if (escape.field.range.size() == escape.name_offset || (escape.splits_word && !is_traversal))
        continue;
      keys.push_back(fmt::format("{}directory {}", form, get_parent_directory(effect.subject)));
      if (escape.field.get_location().offset > kMaxKeyBytes) continue;
      Bytes request(input.substr(0, escape.field.get_location().offset));
      std::erase_if(request, binding::is_digit);
      keys.push_back(fmt::format("{}request {}", form, request));
    }
    return keys;
  }

  [[nodiscard]] bool needs_explanation(const Effect& effect, CallRisk risk) const override {
    return risk == CallRisk::High && decode_write_detail(effect.detail).is_marked;
  }

  [[nodiscard]] std::string describe_check(const EffectProfile& profile) const override {
    std::string text =
        "  fails each write outside the data directories whose path a client chose\n";
    for (const Bytes& directory : profile.values)
      text += fmt::format("  data directory: {}\n", escape_bytes(directory));
    return text +
           "  not checked: a path that is compressed or encrypted in the input, if the service "
           "normalises it\n";
  }
};

}  // namespace

Bytes encode_write_detail(const WriteDetail& detail) {
  return fmt::format("{1}{0}{2}{0}{3}{0}{4:d}", '\0', detail.argument, detail.branch_directory,
                     detail.absent_directory, detail.is_marked);
}

WriteDetail decode_write_detail(ByteView encoding) {
  const auto take_field = [&encoding] {
    const ByteView field = encoding.substr(0, encoding.find('\0'));
    encoding.remove_prefix(std::min(field.size() + 1, encoding.size()));
    return std::string(field);
  };
  return {take_field(), take_field(), take_field(), take_field() == "1"};
}

bool may_be_same_write(const Effect& replayed, const Effect& live) {
  const ByteView name = get_file_name(replayed.subject);
  const ByteView live_name = get_file_name(live.subject);
  const ByteView directory = get_parent_directory(replayed.subject);
  if (is_below_directory(directory, live.subject)) return true;  // A replica has needed no mkdir.
  if (!has_parent_reference(live)) {
    const ByteView stem = name.substr(0, name.find('.', 1));
    if (has_parent_reference(replayed) ||
        (live_name.starts_with(stem) && is_inside_word(live_name, stem.size())))
      return false;
  }
  return name == live_name || directory == get_parent_directory(live.subject);
}

bool is_in_upload_directory(std::string_view path, std::string_view directory) {
  return directory == "/" ? get_parent_directory(path) == "/" : is_below_directory(path, directory);
}

const EffectClass& get_file_write_class() {
  static const FileWriteClass instance;
  return instance;
}

}  // namespace tocsin
