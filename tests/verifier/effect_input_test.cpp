#include "verifier/effect_input.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "effects/input_text.h"

namespace tocsin {
namespace {

// Overwrites every listed value of a second message, in which `field` holds the effect's subject.
Bytes blank_embedded_values(const Bytes& message, ByteView field, const Bytes& subject) {
  const ReplayScript script{.messages = {"first", message}};
  const EffectCandidate candidate{{.subject = subject},
                                  {1, static_cast<std::uint32_t>(message.find(field)),
                                   static_cast<std::uint32_t>(field.size())}};
  const BlankableParts parts =
      list_embedded_values(script, candidate, [](ByteView word) { return word == "city"; });
  Bytes input = concatenate_messages(script.messages);
  for (const InputOffsets& offsets : parts.values) {
    for (const std::size_t offset : offsets) input.at(offset) = parts.filler.at(offset);
  }
  return input.substr(script.messages.front().size());
}

TEST(EffectInput, lists_the_literals_of_a_percent_encoded_formula) {
  EXPECT_EQ(blank_embedded_values("who=Kelly&if=city+%3D+%27J%C3%B6rg7%27+or+mark%28%2527Hull%2527",
                                  "mark", "mark"),
            "who=Kelly&if=city+%3D+%27A%61%61aa1%27+or+mark%28%2527Aaaa%2527");
}

TEST(EffectInput, lists_the_words_of_a_base64_run) {
  const Bytes run = "Y2l0eT09J0tlbGx5NycgYW5kIG1hcmsoKQ==";  // city=='Kelly7' and mark()
  const Bytes blanked = blank_embedded_values("RUN " + run, run, "mark");
  EXPECT_EQ(InputText::list_decodings(blanked).at(1).get_text(), "city=='Aaaaa1' and mark()");
}

RC_GTEST_PROP(EffectInput, lists_only_offsets_inside_any_message_and_keeps_the_subject, ()) {
  const auto text =
      *rc::gen::container<Bytes>(rc::gen::elementOf(Bytes("%\\u25061aZt+=\n\xc3\xb6")));
  RC_ASSERT(blank_embedded_values("mark(" + text, "mark", "mark").starts_with("mark("));
  const Bytes run = "aced" + encode_hex(text);
  // An offset outside the message throws.
  RC_ASSERT(blank_embedded_values(run, run, "mark").size() == run.size());
}

}  // namespace
}  // namespace tocsin
