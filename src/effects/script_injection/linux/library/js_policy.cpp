#include "effects/script_injection/linux/library/js_policy.h"

#include <map>

#include "effects/runtime_hooks/linux/library/symbols.h"
#include "effects/script_injection/linux/library/js_lexer.h"

namespace tocsin::hooks {
namespace {

constexpr std::size_t kMaxReadingCount = 16;
constexpr std::size_t kMaxFunctionCount = 256;
constexpr std::size_t kMaxChainLength = 8;

const Token& get_token(const Tokens& tokens, std::size_t index) {
  static const Token none;
  return index < tokens.size() ? tokens[index] : none;
}

bool has_punctuator(const Tokens& tokens, std::size_t index, std::string_view punctuators) {
  const Token& token = get_token(tokens, index);
  return token.kind == TokenKind::Punctuator && contains_word(punctuators, token.text);
}

bool is_keyword(std::string_view name) {
  return contains_word(
      " async await break case catch class const continue debugger default delete do else extends"
      " false finally for function if in instanceof let new null of return static super switch"
      " throw true try typeof undefined var void while with yield ",
      name);
}

bool is_mutator(std::string_view name) {
  return contains_word(
      " add clear delete fill pop push reverse set shift sort splice unshift write ", name);
}

// These are the runtime's own, and cannot change anything but their arguments.
bool is_pure_global(const NameChain& chain) {
  if (chain.front() == "Object") {
    return chain.size() == 2 &&
           contains_word(" assign entries freeze fromEntries hasOwn is keys values ", chain[1]);
  }
  if (chain.front() == "Buffer")
    return chain.size() == 2 &&
           contains_word(" byteLength compare concat from isBuffer ", chain[1]);
  if (contains_word(" TextDecoder TextEncoder URL URLSearchParams atob btoa structuredClone ",
                    chain.front()))
    return chain.size() == 1;
  return contains_word(
      " Array BigInt Boolean Date Error Infinity Intl JSON Map Math NaN Number Promise RangeError"
      " RegExp Set String Symbol TypeError decodeURI decodeURIComponent encodeURI"
      " encodeURIComponent isFinite isNaN parseFloat parseInt ",
      chain.front());
}

bool is_ambient_name(std::string_view name) {
  return name == kResolverParameter ||
         contains_word(" Function eval global globalThis import module process require ", name);
}

bool is_introspection(std::string_view name) {
  return name.starts_with("__") || contains_word(" callee caller constructor prototype ", name);
}

// A name that the code reads or writes, and the members that follow it.
struct NameUse {
  NameChain chain;
  std::size_t begin = 0;  // Token indices.
  std::size_t end = 0;
};

std::vector<NameUse> list_name_uses(const Tokens& tokens) {
  std::vector<NameUse> uses;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const bool is_key =
        has_punctuator(tokens, index - 1, " { , ") && has_punctuator(tokens, index + 1, " : ");
    if (tokens[index].kind != TokenKind::Name || is_keyword(tokens[index].text) ||
        has_punctuator(tokens, index - 1, " . # ") || is_key)
      continue;
    NameUse use{{tokens[index].text}, index, index + 1};
    for (; has_punctuator(tokens, use.end, " . ") && use.chain.size() < kMaxChainLength &&
           get_token(tokens, use.end + 1).kind == TokenKind::Name;
         use.end += 2)
      use.chain.push_back(tokens[use.end + 1].text);
    uses.push_back(std::move(use));
  }
  return uses;
}

// Returns the index of the bracket that matches each opening one, and 0 for other tokens.
std::vector<std::size_t> match_brackets(const Tokens& tokens) {
  std::vector<std::size_t> ends(tokens.size());
  std::vector<std::size_t> open_indices;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    if (has_punctuator(tokens, index, " ( [ { ")) open_indices.push_back(index);
    if (!has_punctuator(tokens, index, " ) ] } ") || open_indices.empty()) continue;
    ends[open_indices.back()] = index;
    open_indices.pop_back();
  }
  return ends;
}

// Approximates the names that a function of the service declares, in any of its scopes.
std::set<std::string> list_declared_names(const Tokens& tokens) {
  const std::vector<std::size_t> ends = match_brackets(tokens);
  std::set<std::string> names = {"arguments"};
  const auto add_names = [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index <= end && index < tokens.size(); ++index) {
      if (!has_punctuator(tokens, index - 1, " = . ")) names.insert(tokens[index].text);
    }
  };
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const Token& previous = get_token(tokens, index - 1);
    const bool is_statement = contains_word(" for if switch while with ", previous.text);
    if (has_punctuator(tokens, index + 1, " => ") ||
        contains_word(" class function ", previous.text)) {
      add_names(index, index);
    }
    if (tokens[index].is_punctuator("(") && !is_statement && ends[index] != 0 &&
        has_punctuator(tokens, ends[index] + 1, " => { ")) {
      add_names(
          has_punctuator(tokens, ends[index] + 1, " { ") ? index - (index > 0 ? 1 : 0) : index,
          ends[index]);
    }
    if (!contains_word(" const let var ", tokens[index].text)) continue;
    for (std::size_t next = index + 1;
         next < tokens.size() && !has_punctuator(tokens, next, " ; ) } ");
         next = std::max(next, ends[next]) + 1) {
      if (next == index + 1 || tokens[next - 1].is_punctuator(","))
        add_names(next, std::max(next, ends[next]));
    }
  }
  return names;
}

// Returns the indices of the names that are parameters of an arrow function in a list of arguments.
// No line break can end the body of such a function.
std::set<std::size_t> list_arrow_parameter_uses(const Tokens& tokens,
                                                const std::vector<std::size_t>& ends) {
  std::set<std::size_t> indices;
  for (std::size_t begin = 1; begin < tokens.size(); ++begin) {
    const bool has_list = tokens[begin].is_punctuator("(") && ends[begin] != 0;
    const std::size_t arrow = (has_list ? ends[begin] : begin) + 1;
    if (!tokens[begin - 1].is_punctuator("(") || !has_punctuator(tokens, arrow, " => ")) continue;
    std::set<std::string> names;
    bool is_simple = true;
    for (std::size_t index = begin + (has_list ? 1 : 0); index < arrow - (has_list ? 1 : 0);
         ++index) {
      if (tokens[index].kind == TokenKind::Name) names.insert(tokens[index].text);
      is_simple &= tokens[index].kind == TokenKind::Name || tokens[index].is_punctuator(",");
    }
    std::size_t end = arrow + 1;
    while (end < ends[begin - 1] && !has_punctuator(tokens, end, " , ; "))
      end = std::max(end, ends[end]) + 1;
    for (std::size_t index = begin; is_simple && index < end && index < tokens.size(); ++index) {
      if (names.contains(tokens[index].text)) indices.insert(index);
    }
  }
  return indices;
}

bool is_written(const Tokens& tokens, const std::vector<std::size_t>& ends, const NameUse& use) {
  std::size_t end = use.end;
  while (has_punctuator(tokens, end, " [ ") && ends[end] != 0) end = ends[end] + 1;
  return has_punctuator(tokens, use.begin - 1, " ++ -- ") ||
         has_punctuator(tokens, end, " = ++ -- += -= *= /= |= ?= ") ||
         (use.chain.size() > 1 && is_mutator(use.chain.back()));
}

class SourceCheck {
 public:
  explicit SourceCheck(const JsScope& scope) : scope_(scope) {}

  std::vector<std::string> list_violations(std::string_view source) {
    const auto [readings, is_complete] = split_tokens(source, kMaxReadingCount);
    const bool is_function = is_function_source(source);
    for (const Tokens& tokens : readings) check_tokens(tokens, is_function);
    if (!is_complete) violations_.add_name("/");
    return violations_.get_names();
  }

 private:
  void add_violation(const NameChain& chain) {
    if (!scope_.is_template_name(join_chain(chain))) violations_.add_name(chain.front());
  }

  void check_tokens(const Tokens& tokens, bool is_function) {
    std::set<std::string> parameters;
    for (std::size_t index = 1; is_function && index < tokens.size(); ++index) {
      if (has_punctuator(tokens, index, " ) = ")) break;
      parameters.insert(tokens[index].text);
    }
    const std::vector<std::size_t> ends = match_brackets(tokens);
    const std::set<std::size_t> arrow_indices = list_arrow_parameter_uses(tokens, ends);
    for (const NameUse& use : list_name_uses(tokens)) {
      const std::string& name = use.chain.front();
      if (parameters.contains(name) && !is_ambient_name(name) && name != "this") continue;
      // The parameter can be an object of the service, which the text may not change.
      if (arrow_indices.contains(use.begin) && !is_ambient_name(name) && name != "this" &&
          !is_written(tokens, ends, use))
        continue;
      // A variable that the text declares hides an outer one only until it is deleted.
      if (get_token(tokens, use.begin - 1).text == "delete" && use.chain.size() == 1) {
        violations_.add_name(name);
      } else if (!is_allowed(use, is_function, is_written(tokens, ends, use))) {
        add_violation(use.chain);
      }
    }
    for (const Token& token : tokens) {
      if (token.kind == TokenKind::Name && is_introspection(token.text) &&
          (token.text != "constructor" || !has_class(tokens)))
        add_violation({token.text});
    }
  }

  static bool has_class(const Tokens& tokens) {
    return std::ranges::count(tokens, "class", &Token::text) > 0;
  }

  bool is_allowed(const NameUse& use, bool is_function, bool is_write) {
    NameChain chain = use.chain;
    if (chain.front() == "console") return chain.size() == 2 && !is_write && chain[1] != "Console";
    if (chain.front() == "arguments") return is_function;
    if (chain.front() == "this") {
      // A function that is called without an object gets the global one.
      if (chain.size() == 1 || !is_pure_chain(chain)) return false;
      chain.erase(chain.begin());
    }
    // The text may assign a variable, but not change an object of the service.
    if (is_write && chain.size() > 1 &&
        (is_pure_global(chain) || find_value({chain.front()}).exists))
      return false;
    return is_pure_chain(chain);
  }

  const JsValue& find_value(const NameChain& chain) {
    const auto [entry, is_new] = values_.try_emplace(chain);
    if (is_new) entry->second = scope_.find_value(chain);
    return entry->second;
  }

  bool is_pure_chain(const NameChain& chain) {
    if (is_ambient_name(chain.front())) return false;
    if (is_pure_global(chain)) return true;
    return std::ranges::all_of(
        find_value(chain).function_sources,
        [this](const std::string& source) { return is_pure_function(source); });
  }

  bool is_pure_function(const std::string& source) {
    const auto [entry, is_new] = functions_.try_emplace(source, true);
    if (is_new) {
      entry->second = functions_.size() <= kMaxFunctionCount &&
                      !source.ends_with("[native code] }") &&
                      has_pure_body(split_tokens(source, 1).readings.front());
    }
    return entry->second;
  }

  // The function's free names are looked up at the call, which usually is in the same module.
  bool has_pure_body(const Tokens& tokens) {
    const std::set<std::string> declared_names = list_declared_names(tokens);
    const std::vector<std::size_t> ends = match_brackets(tokens);
    return std::ranges::all_of(list_name_uses(tokens), [&](const NameUse& use) {
      const std::string& name = use.chain.front();
      if (declared_names.contains(name)) return true;
      if (is_written(tokens, ends, use)) return name == "this" && has_class(tokens);
      if (name == "this" || is_pure_global(use.chain)) return true;
      if (is_ambient_name(name) || find_value({name}).exists) return is_pure_chain(use.chain);
      // It belongs to another scope, so only reading it is known to be pure.
      return !has_punctuator(tokens, use.end, " ( ") ||
             (use.chain.size() > 1 &&
              contains_word(" at every filter find get has includes indexOf join map reduce slice"
                            " some test toFixed ",
                            use.chain.back()));
    });
  }

  const JsScope& scope_;
  std::map<NameChain, JsValue> values_;
  std::map<std::string, bool> functions_;  // A function that is being tested counts as pure.
  Violations violations_;
};

}  // namespace

bool is_function_source(std::string_view source) {
  if (!has_any_prefix(source, {"(function anonymous(", "(function* anonymous(",
                               "(async function anonymous(", "(async function* anonymous("}))
    return false;
  // The text is one function if its parameters are followed by a body that lasts to the end.
  const auto [readings, is_complete] = split_tokens(source, kMaxReadingCount);
  return std::ranges::all_of(readings, [](const Tokens& tokens) {
    const std::vector<std::size_t> ends = match_brackets(tokens);
    std::size_t index = 1;
    while (index < tokens.size() && !tokens[index].is_punctuator("(")) ++index;
    const std::size_t body_index = index < tokens.size() ? ends[index] + 1 : index;
    return has_punctuator(tokens, body_index, " { ") && ends[body_index] + 2 == tokens.size();
  });
}

std::vector<std::string> list_js_violations(std::string_view source, const JsScope& scope) {
  return SourceCheck(scope).list_violations(source);
}

TemplateNames list_js_template_names(std::string_view source) {
  TemplateNames names;
  const Readings result = split_tokens(source, 1);
  for (const Token& token : result.readings.front()) {
    if (token.kind == TokenKind::Text) names.add_literal(token.text);
  }
  return names;
}

}  // namespace tocsin::hooks
