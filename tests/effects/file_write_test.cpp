#include "effects/file_write/file_write.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <filesystem>

#include "effects/file_write/cleared_paths.h"
#include "effects/file_write/path_escapes.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Not;

// Turns the name of a request "PUT NAME\n" into the path that it writes, or refuses it.
using Service = std::function<std::optional<std::string>(std::string name)>;

std::string normalize_path(const std::string& path) {
  return std::filesystem::path(path).lexically_normal().generic_string();
}

std::optional<std::string> join_unchecked(const std::string& name) {
  return normalize_path(name.starts_with('/') ? name : "/srv/app/uploads/" + name);
}

std::optional<std::string> join_checked(const std::string& name) {
  const std::optional<std::string> path = join_unchecked(name);
  return path->starts_with("/srv/app/") ? path : std::nullopt;
}

// Returns the values of the proof's profile.
std::optional<std::vector<Bytes>> prove_request(const Service& service, const std::string& name,
                                                const EffectPolicy& policy = {}) {
  const auto replay = [&](const ReplayScript& script, const std::optional<Canary>& canary) {
    const Bytes& request = script.messages.at(0);
    ReplayOutcome outcome;
    const auto path = service(request.substr(4, request.size() - 5));
    if (!path) return outcome;
    outcome.effects = {{ViolationType::FileWrite, *path, encode_write_detail({*path}), "site"}};
    if (canary && path->substr(0, path->find('/', 1)).find(canary->token) != Bytes::npos)
      outcome.canary_effect = outcome.effects[0];
    return outcome;
  };
  const ReplayScript script{{"PUT " + name + "\n"}};
  const ReplayOutcome outcome = replay(script, std::nullopt);
  const EffectClass& effect_class = get_file_write_class();
  for (const EffectCandidate& candidate : effect_class.find_candidates(script, outcome, policy)) {
    if (const auto proof = require_value(
            effect_class.prove_candidate(candidate, {script, outcome, policy, replay})))
      return proof->profile.values;
  }
  return std::nullopt;
}

TEST(FileWrite, proves_an_escape_and_finds_the_directory_that_it_leaves) {
  for (const char* name : {"../a", "../../../etc/marker.txt", "a/b/../../../x//y/./z",
                           "/etc/marker", "../../../../../../../tmp/a-long-marker-name"})
    EXPECT_THAT(prove_request(join_unchecked, name),
                testing::Optional(ElementsAre("/srv/app/uploads")))
        << name;
}

TEST(FileWrite, proves_an_escape_that_survives_a_clean_up_and_needs_an_extension) {
  const auto service = [](const std::string& name) -> std::optional<std::string> {
    std::string cleaned;
    for (std::size_t index = 0; index < name.size(); ++index) {
      if (name.compare(index, 3, "../") == 0) {
        index += 2;
      } else {
        cleaned += name[index];
      }
    }
    return name.ends_with(".txt") ? join_unchecked(cleaned) : std::nullopt;
  };
  EXPECT_TRUE(prove_request(service, "....//marker.txt"));
}

TEST(FileWrite, proves_an_escape_behind_a_route_and_before_a_suffix) {
  const auto service = [](const std::string& name) -> std::optional<std::string> {
    if (!name.starts_with("/files/")) return std::nullopt;
    return normalize_path("/srv/app/uploads/" + name.substr(7) + "/data.bin");
  };
  EXPECT_THAT(prove_request(service, "/files/../marker"),
              testing::Optional(ElementsAre("/srv/app/uploads")));
}

TEST(FileWrite, proves_nothing_that_stays_inside_or_that_the_service_confines) {
  for (const char* name : {"plain", "a/../b", "../uploads/b", "/srv/app/uploads/b", "..b..c"})
    EXPECT_FALSE(prove_request(join_unchecked, name)) << name;
  EXPECT_FALSE(prove_request(join_checked, "../shared/b"));
  EXPECT_FALSE(prove_request(join_checked, "/srv/app/shared/b"));
  EXPECT_FALSE(prove_request(join_unchecked, "../shared/b", {.data_directories = {"/srv/app"}}));
}

TEST(FileWrite, a_service_of_absolute_paths_needs_a_data_directory) {
  const auto service = [](const std::string& name) {
    return name.starts_with('/') ? std::optional(normalize_path(name)) : std::nullopt;
  };
  EXPECT_FALSE(prove_request(service, "/etc/marker"));
  EXPECT_TRUE(prove_request(service, "/etc/marker", {.data_directories = {"/srv"}}));
}

Effect make_write(const std::string& argument) {
  return {ViolationType::FileWrite, normalize_path(argument), encode_write_detail({argument})};
}

TEST(FileWrite, a_replay_explains_only_a_write_of_the_same_form) {
  const auto is_explained = [](const std::string& replayed, const std::string& live) {
    return may_be_same_write(make_write(replayed), make_write(live));
  };
  EXPECT_TRUE(is_explained("/a/up/../out/i", "/a/up/../out/index"));
  EXPECT_TRUE(is_explained("/a/out/job.txt", "/a/out/job (1).txt"));
  EXPECT_TRUE(is_explained("/a/out/jobXqzk", "/a/out/jobRwne"));
  EXPECT_TRUE(is_explained("/a/up/../other/o", "/a/other"));
  EXPECT_FALSE(is_explained("/a/up/../out/index", "/a/out/index"));
  EXPECT_FALSE(is_explained("/a/out/i.txt", "/a/out/index.txt"));
  EXPECT_FALSE(is_explained("/a/other/job", "/a/out/index"));
}

TEST(FileWrite, a_request_has_the_keys_of_an_exploit_only_for_a_write_of_the_same_form) {
  const auto list_keys = [](ByteView request, const std::string& argument) {
    return get_file_write_class().list_exploit_keys(request, make_write(argument));
  };
  const std::vector<Bytes> keys = list_keys("PUT ../out/job\n", "/a/up/../out/job");
  ASSERT_THAT(keys, testing::SizeIs(2));
  EXPECT_EQ(list_keys("PUT ../out/index\n", "/a/up/../out/index"), keys);
  EXPECT_THAT(list_keys("PUT ../out/index\n", "/a/out/index.txt"),
              AllOf(testing::SizeIs(2), Each(Not(testing::AnyOfArray(keys)))));
  EXPECT_THAT(list_keys("PUT ../out/i\n", "/a/out/index.txt"), ElementsAre());
}

TEST(PathEscapes, input_that_is_too_costly_to_compare_counts_as_suspect) {
  Bytes input;
  Bytes path;
  for (int count = 0; count < 2000; ++count) path += "/a";
  for (int count = 0; count < 1000; ++count) input += "../" + path.substr(1, 401) + "x ";
  const std::array<ByteView, 1> messages = {input};
  const std::array<ByteView, 1> paths = {path};
  EXPECT_EQ(find_path_escapes(messages, paths).size(), kMaxEscapeCount);
}

RC_GTEST_PROP(FileWrite, a_confining_service_has_no_proof_for_any_name, ()) {
  const std::vector<std::string> parts = {"..",  "/",  "../",       ".", "a",
                                          "%2e", "\\", "/srv/app/", " "};
  std::string name;
  for (const auto& part : *rc::gen::container<std::vector<std::string>>(rc::gen::elementOf(parts)))
    name += part;
  RC_ASSERT(!prove_request(join_checked, name));
  std::ignore = prove_request(join_unchecked, name);
}

TEST(ClearedPaths, several_files_clear_only_the_names_like_theirs) {
  ClearedPaths paths;
  paths.add_path("/etc/app/state.json");
  EXPECT_TRUE(paths.has_path("/etc/app/state.json"));
  EXPECT_FALSE(paths.has_path("/etc/app/state2.json"));
  for (const char* name : {"a1", "b2", "c3", "d4"})
    paths.add_path(fmt::format("/tmp/job-{}", name));
  EXPECT_TRUE(paths.has_path("/tmp/job-e5"));
  EXPECT_FALSE(paths.has_path("/tmp/marker"));
  for (int number = 0; number < 16; ++number) paths.add_path(fmt::format("/srv/{}/report", number));
  EXPECT_TRUE(paths.has_path("/srv/99/report"));
  EXPECT_FALSE(paths.has_path("/srv/99/marker"));
}

}  // namespace
}  // namespace tocsin
