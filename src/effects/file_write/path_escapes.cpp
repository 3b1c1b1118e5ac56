#include "effects/file_write/path_escapes.h"

#include <algorithm>

namespace tocsin {
namespace {

constexpr std::size_t kMaxStepCount = 4'000'000;
constexpr std::size_t kMinAbsolutePathBytes = 3;

struct Match {
  std::size_t length = 0;  // Of the text.
  std::size_t path_index = 0;
  std::size_t depth = 0;
  bool splits_word = false;
};

class EscapeSearch {
 public:
  explicit EscapeSearch(std::span<const ByteView> paths) : paths_(paths) {}

  void search_text(std::size_t message_index, const InputText& input) {
    const ByteView text = input.get_text();
    for (std::size_t begin = 0; begin < text.size() && escapes_.size() < kMaxEscapeCount; ++begin) {
      if (text[begin] != '.' && !is_separator(text[begin])) continue;
      std::size_t end = std::min(text.find_first_not_of("./\\", begin), text.size());
      const ByteView run = text.substr(begin, end - begin);
      const bool ends_field = end == text.size() || !is_name_byte(text[end]);
      // A last dot starts a name.
      const ByteView references = ends_field ? run : run.substr(0, run.find_last_of("/\\") + 1);
      const bool has_references = references.find("..") != ByteView::npos &&
                                  references.find_first_of("/\\") != ByteView::npos;
      const std::size_t name_begin = begin + references.size();
      std::optional<Match> match;
      if (has_references) {
        match = ends_field ? match_any_path() : match_longest_path(text.substr(name_begin), false);
      } else if (!references.empty() && is_separator(references.back())) {
        match = match_longest_path(text.substr(name_begin), true);
      }
      if (match) {
        const std::size_t field_begin = has_references ? begin : name_begin - 1;
        add_escape({{message_index, input, {field_begin, name_begin + match->length}},
                    has_references ? references.size() : 0,
                    match->path_index,
                    match->depth,
                    match->splits_word});
        end = std::max(end, name_begin + match->length);
      }
      begin = end - 1;
    }
  }

  std::vector<PathEscape> take_escapes() {
    std::ranges::stable_sort(escapes_, std::greater(), get_name_length);
    return std::move(escapes_);
  }

 private:
  static std::size_t get_name_length(const PathEscape& escape) {
    return escape.field.range.size() - escape.name_offset;
  }

  // The result has the length of the text that spells the start of `path`, or 0.
  Match match_path(ByteView text, ByteView path) {
    std::size_t length = 0;
    for (std::size_t index = 0; index < path.size(); ++index) {
      const char byte = path[index];
      ++step_count_;
      const bool is_equal =
          length < text.size() && (byte == '/' ? is_separator(text[length]) : text[length] == byte);
      if (!is_equal) {
        const bool has_ended =
            length == text.size() || !(is_name_byte(text[length]) || is_separator(text[length]));
        return has_ended ? Match{.length = length, .splits_word = is_inside_word(path, index)}
                         : Match();
      }
      ++length;
      while (byte == '/' && length < text.size() &&
             (is_separator(text[length]) || text.substr(length).starts_with("./")))
        ++length, ++step_count_;
    }
    return {length};
  }

  std::optional<Match> match_longest_path(ByteView text, bool is_absolute) {
    if (step_count_ > kMaxStepCount) return Match();
    Match best;
    for (std::size_t index = 0; index < paths_.size(); ++index) {
      const ByteView path = paths_[index];
      std::size_t depth = 0;
      for (std::size_t slash = path.find('/');
           slash != ByteView::npos && step_count_ <= kMaxStepCount;
           slash = is_absolute ? ByteView::npos : path.find('/', slash + 1), ++depth) {
        const Match match = match_path(text, path.substr(slash + 1));
        // A later write is more often the final one.
        if (match.length > best.length || (match.length == best.length && index > best.path_index))
          best = {match.length, index, depth, match.splits_word};
      }
    }
    const std::size_t min_length = is_absolute ? kMinAbsolutePathBytes - 1 : 1;
    return best.length >= min_length ? std::optional(best) : std::nullopt;
  }

  // The references are a field of their own, and the name is another.
  [[nodiscard]] std::optional<Match> match_any_path() const {
    if (paths_.empty()) return std::nullopt;
    return Match{0, paths_.size() - 1,
                 static_cast<std::size_t>(std::ranges::count(paths_.back(), '/'))};
  }

  // Several decodings can show the same bytes.
  void add_escape(PathEscape escape) {
    const auto get_source = [](const InputField& field) {
      return field.text.find_source(field.range);
    };
    const auto other = std::ranges::find_if(escapes_, [&](const PathEscape& entry) {
      return entry.field.message_index == escape.field.message_index &&
             entry.field.text.get_encoding() != escape.field.text.get_encoding() &&
             get_source(entry.field).overlaps(get_source(escape.field));
    });
    if (other == escapes_.end()) return escapes_.push_back(std::move(escape));
    // A service that gets escapes decodes them.
    if (get_name_length(escape) >= get_name_length(*other)) *other = std::move(escape);
  }

  std::span<const ByteView> paths_;
  std::vector<PathEscape> escapes_;
  std::size_t step_count_ = 0;
};

}  // namespace

bool is_name_byte(char byte) {
  return binding::is_word_byte(byte) || ByteView("._-+~@%").find(byte) != ByteView::npos;
}

bool is_inside_word(ByteView text, std::size_t index) {
  const auto is_letter = [](char byte) { return (byte | 0x20) >= 'a' && (byte | 0x20) <= 'z'; };
  return index > 0 && index < text.size() && is_letter(text[index - 1]) && is_letter(text[index]);
}

std::vector<PathEscape> find_path_escapes(std::span<const ByteView> messages,
                                          std::span<const ByteView> paths) {
  EscapeSearch search(paths);
  for (std::size_t index = 0; index < messages.size() && !paths.empty(); ++index) {
    for (const InputText& text : InputText::list_decodings(messages[index]))
      search.search_text(index, text);
  }
  return search.take_escapes();
}

}  // namespace tocsin
