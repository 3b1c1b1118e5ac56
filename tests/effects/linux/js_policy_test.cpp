#include "effects/script_injection/linux/library/js_policy.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <map>

namespace tocsin::hooks {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> list_violations(std::string_view source) {
  static const std::map<std::string, std::string> kFunctions = {
      {"mark", "function mark() { count++; }"},
      {"save", "(text) => notes.push(text)"},
      {"twice", "function twice(value) { const sum = value + value; return sum; }"}};
  static const TemplateNames kNames = list_js_template_names("eval(`save('${text}')`) // mark()");
  const auto find_value = [](const NameChain& chain) {
    const auto entry = kFunctions.find(chain.front());
    return entry == kFunctions.end() ? JsValue() : JsValue{true, {entry->second}};
  };
  return list_js_violations(source,
                            {find_value, [](const auto& name) { return kNames.contains(name); }});
}

TEST(JsPolicy, admits_computation_and_the_callers_template) {
  for (const char* source : {"twice(price) / 2 / Math.PI", "save('mark()')", "row.mark + 1",
                             "(a) / 2 + 'mark' / 3", "/mark/.test(text)", "({mark: 1})"})
    EXPECT_THAT(list_violations(source), IsEmpty()) << source;
}

TEST(JsPolicy, finds_a_name_in_every_reading) {
  for (const char* source :
       {"save('') + mark('')", "a++ / 1; mark() / 1", "if (a) /'/; mark() //'", "a\n/'/;mark()//'",
        "<!-- `\nmark()//`", "`${`${mark()}`}`", "1.0.toFixed(mark())", "[...mark()]",
        "a?.5:mark()", "row.in / 1; mark() / 1", "'\\\\', mark()"})
    EXPECT_THAT(list_violations(source), Contains("mark")) << source;
}

TEST(JsPolicy, admits_the_parameters_of_a_constructed_function) {
  EXPECT_THAT(list_violations("(function anonymous(mark\n) {\nreturn mark(1)\n})"), IsEmpty());
  EXPECT_THAT(list_violations("(function anonymous(mark\n) {\n}, mark(), function () {\n})"),
              ElementsAre("mark"));
}

TEST(JsPolicy, refuses_text_with_too_many_readings) {
  std::string source;
  for (int count = 0; count < 1000; ++count) source += "{} /'/;\n";
  EXPECT_THAT(list_violations(source), ElementsAre("/"));
}

RC_GTEST_PROP(JsPolicy, accepts_any_text_after_a_violation, ()) {
  const std::vector<std::string> parts = {
      "'", "`",   "${", "}",  "{", "(",    ")",        "/",
      "*", "\\",  "u",  "\n", "[", "]",    "this",     "=>",
      ".", "let", " ",  "1",  "?", "<!--", "\xe2\x80", "(function anonymous("};
  std::string source;
  for (const auto& part : *rc::gen::container<std::vector<std::string>>(rc::gen::elementOf(parts)))
    source += part;
  std::ignore = list_violations(source);
  RC_ASSERT(list_violations("mark();" + source).at(0) == "mark");
}

}  // namespace
}  // namespace tocsin::hooks
