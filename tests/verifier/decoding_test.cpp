// Proofs through each decoder of decoding_service.c, with and without the tracer.
#include <gtest/gtest.h>

#include "tests/verifier/pool_fixture.h"

namespace tocsin {
namespace {

const Bytes kName(16, 'n');
const Bytes kCanonicalOverflow = kName + freight::encode_address(freight::kUnmappedAddress);
const Bytes kTrapCode(16, '\xcc');

Bytes append_checksum(const Bytes& payload) {
  std::uint32_t checksum = 0;
  for (const unsigned char byte : payload) checksum = checksum * 31 + byte;
  return payload + freight::encode_address(checksum).substr(0, 4);
}

struct Exploit {
  std::string name;
  Bytes request;
  ViolationType type = ViolationType::ExecutionControl;
  bool needs_tracing = false;
};

void PrintTo(const Exploit& exploit, std::ostream* stream) { *stream << exploit.name; }

std::vector<Exploit> list_exploits() {
  const auto control = ViolationType::ExecutionControl;
  const auto code = ViolationType::CodeExecution;
  const auto argument = ViolationType::FunctionArgument;
  return {{"canonical", "rF" + kCanonicalOverflow},
          {"repeated_filler", "rF" + Bytes(200, 'A')},
          {"delimited", "sF" + kName + "BBBBBB rest"},
          {"big_endian", "eFBCDEFGHI" + kName},
          {"uppercased", "uF" + kName + "bcdefghi"},
          {"hex", "hF" + encode_hex(kCanonicalOverflow)},
          {"hex_without_data_flow", "wF" + encode_hex(kCanonicalOverflow)},
          {"percent", "pF" + kName + "B%43D%45F%4a%00%00"},
          {"base64", "bFbm5ubm5ubm5ubm5ubm5ubkJDREVGR0hJ"},
          {"decimal", "dF72852346847810"},
          {"hex_number", "xF424344454647"},
          {"checksummed", "cF" + append_checksum(kCanonicalOverflow), control, true},
          {"four_bytes", "rF" + kName + "BCDE"},
          {"two_bytes", "rF" + kName + "BC", control, true},
          {"one_byte", "rF" + kName + "B", control, true},
          {"code", "rC" + kTrapCode, code},
          {"code_after_fall_through", "rN" + kTrapCode, code},
          {"hex_code", "hC" + encode_hex(kTrapCode), code},
          {"base64_invalid_opcode", "bCDwsPCw8LDwsPCw8LDwsPCw8L", code},
          {"one_byte_of_code", "rC\xcc", code, true},
          {"program", "rPtoy_marker", argument},
          {"masked_program", "oPunx^l`sjds", argument, true},
          {"program_path", "rP/toy/marker", argument},
          {"program_traversal", "rG../../toy_marker", argument},
          {"command_word", "rSa; toy_marker b", argument},
          {"short_command_word", "rS$(zq)", argument},
          {"uppercased_command_word", "uSa;toy_marker", argument},
          {"base64_command_word", "bSYTt0b3lfbWFya2Vy", argument},
          {"command_word_without_data_flow", "wS" + encode_hex("a;toy_marker"), argument}};
}

WorkerPoolOptions make_options(bool use_tracing) {
  WorkerPoolOptions options = make_pool_options("fixtures/decoding-service");
  options.use_tracing = use_tracing;
  return options;
}

class Decoding : public testing::TestWithParam<Exploit> {};

TEST_P(Decoding, analysis_makes_alert_that_verifies_every_time) {
  for (const bool use_tracing : {false, true}) {
    if (!use_tracing && GetParam().needs_tracing) continue;
    SCOPED_TRACE(testing::Message() << "use_tracing=" << use_tracing);
    PoolFixture fixture(make_options(use_tracing));
    const AnalysisResult analysis = fixture.analyse_session({GetParam().request});
    ASSERT_TRUE(analysis.finding) << analysis.error;
    EXPECT_EQ(analysis.finding->alert.type, GetParam().type);
    for (int count = 0; count < 5; ++count) {
      ASSERT_TRUE(
          has_verdict(fixture.check_peer_alert(analysis.finding->alert), Verdict::Verified));
    }
    EXPECT_TRUE(GetParam().needs_tracing ||
                fixture.get_counters(JobKind::Check).traced_run_count == 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Exploits, Decoding, testing::ValuesIn(list_exploits()));

TEST(DesignedBehaviour, is_no_violation) {
  for (const bool use_tracing : {false, true}) {
    PoolFixture fixture(make_options(use_tracing));
    for (const Bytes request :
         {"rFshort", "rSordinary argument", "rSecho /bin/sh", "rQa; toy_marker", "rAuptime",
          "rAtoy_marker", "rGreport", "rJa", "rKa"}) {
      EXPECT_TRUE(has_verdict(fixture.classify_session({request}).check, Verdict::Refuted))
          << request << " use_tracing=" << use_tracing;
    }
  }
}

TEST(DesignedBehaviour, does_not_hide_later_violation) {
  PoolFixture fixture(make_options(true));
  for (const Bytes first : {"rAuptime", "rSordinary", "rJa", "rKa"}) {
    for (const Bytes& second : {Bytes("rS;toy_marker"), "rF" + kCanonicalOverflow}) {
      EXPECT_TRUE(has_verdict(fixture.classify_session({first, second}).check, Verdict::Verified))
          << first << ", then " << second;
    }
  }
}

TEST(DesignedBehaviour, includes_programs_that_operator_allows) {
  WorkerPoolOptions options = make_options(true);
  options.call_policy.allowed_programs = {"/toy/report"};
  PoolFixture fixture(options);
  EXPECT_TRUE(has_verdict(fixture.classify_session({"rP/toy/report"}).check, Verdict::Refuted));
  EXPECT_TRUE(has_verdict(fixture.classify_session({"rP/toy/marker"}).check, Verdict::Verified));
}

TEST(Substitution, cannot_turn_benign_request_into_exploit) {
  // The space ends the name. A challenge in its position would make the name overflow.
  const Alert alert{
      "toy", ViolationType::ExecutionControl, {"sF" + kName + " BBBBBBB"}, {0, 18, 8}};
  for (const bool use_tracing : {false, true}) {
    PoolFixture fixture(make_options(use_tracing));
    EXPECT_TRUE(has_verdict(fixture.check_alert(alert), Verdict::Refuted));
  }
}

}  // namespace
}  // namespace tocsin
