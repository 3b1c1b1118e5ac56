#include "execution_filter/linux/patching/service_confinement.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <random>

#include "platform/linux/confinement/seccomp.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

Bytes encode_program(const std::vector<sock_filter>& program) {
  return {reinterpret_cast<const char*>(program.data()), program.size() * sizeof(sock_filter)};
}

// The program makes getppid fail with an error number that it computes from the first argument.
Bytes generate_program(std::mt19937_64& random) {
  constexpr auto kCodes = std::to_array<std::uint16_t>({BPF_ALU | BPF_ADD,
                                                        BPF_ALU | BPF_SUB | BPF_X,
                                                        BPF_ALU | BPF_MUL,
                                                        BPF_ALU | BPF_DIV,
                                                        BPF_ALU | BPF_AND | BPF_X,
                                                        BPF_ALU | BPF_OR,
                                                        BPF_ALU | BPF_XOR | BPF_X,
                                                        BPF_ALU | BPF_LSH | BPF_X,
                                                        BPF_ALU | BPF_RSH,
                                                        BPF_ALU | BPF_NEG,
                                                        BPF_JMP | BPF_JA,
                                                        BPF_JMP | BPF_JEQ | BPF_X,
                                                        BPF_JMP | BPF_JGT | BPF_X,
                                                        BPF_JMP | BPF_JGE,
                                                        BPF_JMP | BPF_JSET,
                                                        BPF_MISC | BPF_TAX,
                                                        BPF_MISC | BPF_TXA,
                                                        BPF_ST,
                                                        BPF_STX,
                                                        BPF_LD | BPF_MEM,
                                                        BPF_LDX | BPF_MEM,
                                                        BPF_LDX | BPF_IMM,
                                                        BPF_LDX | BPF_LEN});
  std::vector<sock_filter> program = {BPF_STMT(BPF_LD | BPF_ABS, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getppid, 1, 0),
                                      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
                                      BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, args)),
                                      BPF_STMT(BPF_ST, 1),
                                      BPF_STMT(BPF_ST, 2)};
  for (int count = 0; count < 12; ++count) {
    program.push_back(
        {kCodes[random() % kCodes.size()], 1, 0, static_cast<std::uint32_t>(1 + random() % 2)});
  }
  program.insert(program.end(), 3, BPF_STMT(BPF_ALU | BPF_AND, 0x7ff));  // A jump can skip two.
  program.push_back(BPF_STMT(BPF_ALU | BPF_OR, SECCOMP_RET_ERRNO | 0x800));
  program.push_back(BPF_STMT(BPF_RET | BPF_A, 0));
  return encode_program(program);
}

TEST(ServiceConfinementTest, evaluates_random_filters_like_the_kernel) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const Bytes program = generate_program(random);
    const seccomp_data call{.nr = SYS_getppid, .args = {random()}};
    // The filter ends with its thread.
    auto expected_error = std::async(std::launch::async, [&] {
      require_value(SeccompProgram(program).install());
      syscall(call.nr, call.args[0]);
      return errno;
    });
    ASSERT_EQ(evaluate_seccomp_filter(program, call), SECCOMP_RET_ERRNO | expected_error.get())
        << "seed=" << seed;
  }
}

TEST(ServiceConfinementTest, invalid_filter_allows_nothing) {
  EXPECT_EQ(evaluate_seccomp_filter("", {}), SECCOMP_RET_KILL);
  for (const sock_filter& instruction : std::vector<sock_filter>{
           BPF_STMT(BPF_LD | BPF_ABS, sizeof(seccomp_data)),
           BPF_STMT(BPF_LD | BPF_MEM, BPF_MEMWORDS), BPF_STMT(BPF_ST, BPF_MEMWORDS),
           BPF_STMT(BPF_ALU | BPF_DIV, 0), BPF_STMT(BPF_JMP | BPF_JA, UINT32_MAX)}) {
    const Bytes program = encode_program({instruction, BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)});
    EXPECT_EQ(evaluate_seccomp_filter(program, {}), SECCOMP_RET_KILL)
        << "code=" << instruction.code;
  }
}

}  // namespace
}  // namespace tocsin
