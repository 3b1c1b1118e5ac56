#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "platform/linux/process/child_process.h"
#include "tests/derivation/filtered_service.h"

namespace tocsin {
namespace {

// Builds requests for overflow_service.c. Its buffers hold 64 bytes, and 80 reach the canary.
class RequestGenerator {
 public:
  std::size_t choose_number(std::size_t min, std::size_t max) {
    return min + random_() % (max - min + 1);
  }

  std::string make_text(std::size_t min_length, std::size_t max_length) {
    std::string text(choose_number(min_length, max_length), ' ');
    for (char& character : text) character = static_cast<char>(choose_number('a', 'z'));
    return text;
  }

  template <typename Container>
  Container shuffle_items(Container items) {
    std::shuffle(items.begin(), items.end(), random_);
    return items;
  }

  Session make_items(std::size_t item_count, std::size_t min_length, std::size_t max_length) {
    Session session;
    while (session.size() < item_count)
      session.push_back("ITEM " + make_text(min_length, max_length) + "\n");
    session.emplace_back("COMMIT all\n");
    return session;
  }

  Session make_markup(std::size_t letter_count, std::size_t bracket_count) {
    return {"MARKUP " +
            shuffle_items(make_text(letter_count, letter_count) + std::string(bracket_count, '<')) +
            "\n"};
  }

  Session make_fields(const std::string& depot) {
    const auto fields = shuffle_items(
        std::array{"depot=" + depot, "note=" + make_text(2, 120), "to=" + make_text(4, 4)});
    return {"FIELDS " + fields[0] + ";" + fields[1] + ";" + fields[2] + "\n"};
  }

 private:
  std::mt19937 random_{1};  // NOLINT(cert-msc51-cpp): tests are seeded.
};

Session make_checksummed(const std::string& text, std::uint32_t error) {
  std::uint32_t checksum = 2166136261;
  for (const char byte : " " + text)
    checksum = (checksum ^ static_cast<std::uint8_t>(byte)) * 16777619;
  return {fmt::format("SUM {} {}\n", checksum + error, text)};
}

// In each scenario, every part of a variant also occurs in some benign session.
struct Scenario {
  std::string name;
  std::function<Session(RequestGenerator&)> make_benign;
  std::function<Session(RequestGenerator&)> make_variant;
};

void PrintTo(const Scenario& scenario, std::ostream* stream) { *stream << scenario.name; }

std::vector<Scenario> list_scenarios() {
  return {
      {"deferred_copy",
       [](RequestGenerator& generator) -> Session {
         if (generator.choose_number(0, 3) == 0)
           return {"STORE " + generator.make_text(80, 120) + "\n"};
         if (generator.choose_number(0, 3) == 0) return {"PRINT all\n"};
         return {"STORE " + generator.make_text(1, 63) + "\n", "PRINT all\n"};
       },
       [](RequestGenerator& generator) -> Session {
         return {"STORE short\n", "STORE " + generator.make_text(80, 120) + "\n", "PRINT all\n"};
       }},
      {"sum_of_two_fields",
       [](RequestGenerator& generator) -> Session {
         const std::string first = generator.make_text(3, 60);
         return {"JOIN " + first + " " + generator.make_text(1, 63 - first.size()) + "\n"};
       },
       [](RequestGenerator& generator) -> Session {
         return {"JOIN " + generator.make_text(40, 50) + " " + generator.make_text(40, 50) + "\n"};
       }},
      {"offset_plus_length",
       [](RequestGenerator& generator) -> Session {
         const std::size_t offset = generator.choose_number(3, 60);
         return {fmt::format("PUT {} {}\n", offset, generator.make_text(1, 62 - offset))};
       },
       [](RequestGenerator& generator) -> Session {
         return {fmt::format("PUT {} {}\n", generator.choose_number(40, 50),
                             generator.make_text(40, 45))};
       }},
      {"sum_of_earlier_requests",
       [](RequestGenerator& generator) {
         const std::size_t item_count = generator.choose_number(1, 3);
         return generator.make_items(item_count, 2, 63 / item_count);
       },
       [](RequestGenerator& generator) {
         const std::size_t item_count = generator.choose_number(2, 6);
         return generator.make_items(item_count, 80 / item_count + 1, 100 / item_count);
       }},
      {"base64",
       [](RequestGenerator& generator) -> Session {
         const std::size_t length = 4 * generator.choose_number(1, 21);
         return {"BASE64 " + generator.make_text(length, length) + "\n"};
       },
       [](RequestGenerator& generator) -> Session {
         return {"BASE64 " + generator.make_text(108, 111) + "\n"};
       }},
      {"expanding_escape",
       [](RequestGenerator& generator) {
         const std::size_t bracket_count = generator.choose_number(0, 12);
         return generator.make_markup(generator.choose_number(8, 60 - 4 * bracket_count),
                                      bracket_count);
       },
       [](RequestGenerator& generator) {
         return generator.make_markup(generator.choose_number(40, 44), 10);
       }},
      {"checksum",
       [](RequestGenerator& generator) {
         return generator.choose_number(0, 29) == 0
                    ? make_checksummed(generator.make_text(80, 120), 1)
                    : make_checksummed(generator.make_text(4, 62), 0);
       },
       [](RequestGenerator& generator) {
         return make_checksummed(generator.make_text(80, 120), 0);
       }},
      {"session_mode",
       [](RequestGenerator& generator) -> Session {
         const Bytes long_data = "DATA " + generator.make_text(80, 120) + "\n";
         if (generator.choose_number(0, 2) == 0)
           return {long_data, "MODE raw\n", "MODE safe\n", long_data};
         return {"MODE safe\n", "MODE raw\n", "DATA " + generator.make_text(1, 63) + "\n"};
       },
       [](RequestGenerator& generator) -> Session {
         return {"MODE safe\n", "MODE raw\n", "DATA " + generator.make_text(80, 120) + "\n"};
       }},
      {"field_order",
       [](RequestGenerator& generator) {
         return generator.make_fields(generator.make_text(2, 63));
       },
       [](RequestGenerator& generator) {
         return generator.make_fields(generator.make_text(80, 120));
       }},
  };
}

class GeneralFilter : public testing::TestWithParam<std::tuple<Scenario, std::string>> {};

TEST_P(GeneralFilter, passes_most_benign_sessions_and_no_variant_after_training) {
  const auto& [scenario, optimisation] = GetParam();
  RequestGenerator generator;
  FilteredService service = start_fixture(optimisation);
  service.install_filter(scenario.make_variant(generator));

  constexpr std::size_t kSessionCount = 2000;
  std::size_t late_screened_count = 0;
  for (std::size_t index = 0; index < kSessionCount; ++index) {
    const Session session = scenario.make_benign(generator);
    const FilteredService::Outcome outcome = service.send_session(session);
    ASSERT_FALSE(outcome.is_blocked) << testing::PrintToString(session);
    if (index >= kSessionCount / 2) late_screened_count += outcome.screened_count;
  }
  RecordProperty("late_screened_count", static_cast<int>(late_screened_count));
  EXPECT_LT(late_screened_count, kSessionCount / 2 / 10);
  for (int index = 0; index < 40; ++index) {
    const Session variant = scenario.make_variant(generator);
    ASSERT_TRUE(service.send_session(variant).is_blocked) << testing::PrintToString(variant);
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, GeneralFilter,
                         testing::Combine(testing::ValuesIn(list_scenarios()),
                                          testing::Values("O0", "O2")),
                         [](const auto& info) {
                           return std::get<0>(info.param).name + "_" + std::get<1>(info.param);
                         });

TEST(SafePath, of_a_long_string_does_not_pin_its_bytes) {
  RequestGenerator generator;
  FilteredService service = start_fixture();
  service.install_filter(generator.make_fields(generator.make_text(90, 90)));
  const auto make_request = [&] { return "NARROW " + generator.make_text(200, 200) + "\n"; };
  ASSERT_FALSE(service.send_session({make_request()}).is_blocked);
  EXPECT_EQ(service.send_session({make_request()}).screened_count, 0);
}

TEST(Pipelining, redis_batches_pass_after_a_few_screenings) {
  const auto encode_command = [](std::initializer_list<std::string> words) {
    Bytes command = fmt::format("*{}\r\n", words.size());
    for (const std::string& word : words)
      command += fmt::format("${}\r\n{}\r\n", word.size(), word);
    return command;
  };
  FilteredService service({"/usr/bin/redis-server", "--port", "{port}", "--save", "",
                           "--loadmodule", get_sibling_path("toys/redis-parcel.so")});
  service.install_filter({encode_command({"PARCEL.LABEL", Bytes(80, 'B')})});
  RequestGenerator generator;
  const auto make_session = [&](std::size_t batch_count, std::size_t batch_size) {
    Session session(batch_count);
    for (std::size_t index = 0; index < batch_count * batch_size; ++index) {
      session[index / batch_size] += encode_command({"SET", generator.make_text(16, 16), "value"});
    }
    return session;
  };
  for (const std::size_t batch_size : {1, 16, 16})
    service.send_session(make_session(4, batch_size));
  Session session = make_session(1000, 16);
  EXPECT_EQ(service.filters.judge_session(session).action, FilterAction::Pass);
  session.back() += encode_command({"PARCEL.LABEL", Bytes(81, 'B')});
  EXPECT_EQ(service.filters.judge_session(session).action, FilterAction::Screen);
}

}  // namespace
}  // namespace tocsin
