// Places every template in every function of programs that have no planted bug, as a compromised
// worker could, and sends them ordinary requests. No check may fire and no reply may change.
#include "execution_filter/linux/code/function_code.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

// Returns one filter for each function.
std::vector<ExecutionFilterSet> make_filter_sets(const ModuleImage& image,
                                                 const std::string& module) {
  constexpr std::size_t kFiltersPerSet = 1000;
  const FrameTable& frames = image.get_frame_table();
  const GElf_Shdr text = frames.get_file().find_section(".text").value();
  const std::uint64_t text_offset = text.sh_addr - frames.get_link_address();
  std::vector<ExecutionFilterSet> sets(1);
  for (std::uint64_t offset = text_offset; offset < text_offset + text.sh_size;) {
    const auto [begin, end] = frames.find_function(offset);
    offset = std::max(offset + 1, end);
    if (end == 0 || !is_frameless(image.find_frame_rule(begin))) continue;
    const std::uint64_t hash = hash_function_code(image, begin);
    std::vector<ExecutionCheck> checks;
    for (const CheckKind kind : {CheckKind::Frame, CheckKind::StackStores, CheckKind::HeapStores}) {
      checks.push_back({kind, {module, begin}, hash});
    }
    for (const Instruction& instruction : decode_fragment(image, begin).value_or(CodeFragment())) {
      if (instruction.indirect_target && checks.size() < kMaxExecutionCheckCount) {
        checks.push_back({CheckKind::Transfer, {module, instruction.offset}, hash});
      }
    }
    if (sets.back().filters.size() == kFiltersPerSet) sets.emplace_back();
    sets.back().filters[{compute_sha256(std::to_string(begin)).bytes}] = {checks};
  }
  return sets;
}

void check_program(const std::vector<std::string>& command, std::string_view module_prefix,
                   const std::vector<std::string>& requests) {
  SupervisedService service({"program", Protocol::Tcp, command});
  const ReplicaSpec build = service.wait_for_start().replica_spec;
  const auto run_requests = [&] {
    std::vector<Bytes> replies;
    replies.reserve(requests.size());
    // With checks in every function, one request takes about a second of CPU time.
    for (const std::string& request : requests)
      replies.push_back(service.run_command(request, 5 * kTestTimeout));
    return replies;
  };
  const std::vector<Bytes> expected_replies = run_requests();
  ASSERT_THAT(expected_replies, testing::Each(testing::Not("")));
  std::string module;
  for (const auto& [path, file] : build.files) {
    if (Path(path).filename().native().starts_with(module_prefix)) module = Path(path).filename();
  }
  BuildImages images(build);
  for (const ExecutionFilterSet& set : make_filter_sets(*images.find_module(module), module)) {
    service.client->set_execution_filters(set);
    ASSERT_TRUE(wait_until(
        service.io_context, [&] { return service.client->get_filter_failures(); },
        5 * kTestTimeout));
    const auto& failures = *service.client->get_filter_failures();
    EXPECT_EQ(failures.size(), 0) << failures.begin()->second;
    EXPECT_EQ(run_requests(), expected_replies);
    service.io_context.restart();
    service.io_context.poll();
    ASSERT_THAT(service.filter_hits, testing::IsEmpty())
        << describe_execution_filter(set.filters.at(service.filter_hits[0].bug_id));
    ASSERT_THAT(service.stop_reasons, testing::IsEmpty());
  }
}

TEST(RealProgramsTest, checks_in_every_function_change_no_reply_of_redis) {
  check_program(
      {"redis-server", "--port", "{port}", "--save", ""}, "redis-",
      {"FLUSHALL\r\n", "ZADD depots 2.5 hull 1 leeds 3 york\r\n",
       "ZRANGE depots 0 -1 WITHSCORES\r\n", "RPUSH stops 3 10 2\r\n", "SORT stops\r\n",
       "PFADD plates a b c\r\n", "HSET parcel weight 7\r\n", "DUMP parcel\r\n",
       "EVAL \"return {cjson.encode({1, 'a'}), select(2, pcall(error, 'caught'))}\" 0\r\n",
       "COMMAND COUNT\r\n", "UNKNOWN\r\n"});
}

const std::vector<std::string> kPythonServer = {"/usr/bin/python3", "-Bc", R"(
import decimal, json, re, socketserver, sqlite3, sys, zlib
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        words = re.findall(r"\w+", self.rfile.readline().decode()) * 20
        text = zlib.decompress(zlib.compress(json.dumps(words).encode())).decode()
        query = "SELECT value, count(*), avg(key) FROM json_each(?) GROUP BY 1 ORDER BY 3"
        rows = sqlite3.connect(":memory:").execute(query, [text]).fetchall()
        self.wfile.write(repr([rows, decimal.Decimal(len(text)).sqrt(), 7 ** 300]).encode())
socketserver.ThreadingTCPServer.allow_reuse_address = True
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
)",
                                                "{port}"};

TEST(RealProgramsTest, checks_in_every_function_change_no_reply_of_python) {
  check_program(kPythonServer, "python3", {"hull leeds york hull\n", "dover 12\n"});
}

TEST(RealProgramsTest, checks_in_every_function_change_no_result_of_loaded_library) {
  check_program(kPythonServer, "libsqlite3", {"hull leeds york hull\n", "dover 12\n"});
}

}  // namespace
}  // namespace tocsin
