// Pure functions of their input, on which the tracer is compared with the processor.

#include <ctype.h>
#include <emmintrin.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "fixture_protocol.h"

static union {
  uint8_t bytes[kFixtureInputSize + 1];
  char text[kFixtureInputSize + 1];
  uint64_t words[kFixtureInputSize / 8];
  __m128i vectors[kFixtureInputSize / 16];
} input;
static uint8_t* output;

static void emit_bytes(const void* bytes, size_t size) { output = mempcpy(output, bytes, size); }
static void emit_word(uint64_t word) { emit_bytes(&word, sizeof(word)); }
static void emit_vector(__m128i vector) { emit_bytes(&vector, sizeof(vector)); }
static void emit_position(const char* match) { emit_word(match ? match - input.text : -1); }

// Runs `instruction` with input-derived operands and flags, then emits its result and the
// conditions that `conditions` stores.
#define RUN(instruction, conditions)                                        \
  do {                                                                      \
    uint64_t result = input.words[0];                                       \
    uint8_t flags[8] = {0};                                                 \
    __asm__ volatile("cmp %3, %2;" instruction ";" conditions               \
                     : "+&r"(result)                                        \
                     : "r"(flags), "c"(input.words[1]), "r"(input.words[2]) \
                     : "cc", "memory");                                     \
    emit_word(result);                                                      \
    emit_bytes(flags, sizeof(flags));                                       \
  } while (0)
#define CARRY "setc (%1);"
#define OVERFLOW "seto 1(%1);"
#define RESULT_FLAGS "setz 2(%1); sets 3(%1); setp 4(%1);"
#define ALL_FLAGS CARRY OVERFLOW RESULT_FLAGS "seta 5(%1); setl 6(%1); setg 7(%1)"
#define RUN_UNARY(prefix, conditions) \
  RUN(prefix " %b0", conditions);     \
  RUN(prefix " %w0", conditions);     \
  RUN(prefix " %k0", conditions);     \
  RUN(prefix " %q0", conditions)
#define RUN_BINARY(name)            \
  RUN(name " %b2, %b0", ALL_FLAGS); \
  RUN(name " %w2, %w0", ALL_FLAGS); \
  RUN(name " %k2, %k0", ALL_FLAGS); \
  RUN(name " %q2, %q0", ALL_FLAGS)

static void run_arithmetic(void) {
  RUN_BINARY("add");
  RUN_BINARY("adc");
  RUN_BINARY("sub");
  RUN_BINARY("sbb");
  RUN_BINARY("and");
  RUN_BINARY("or");
  RUN_BINARY("xor");
  RUN_UNARY("inc", ALL_FLAGS);
  RUN_UNARY("dec", ALL_FLAGS);
  RUN_UNARY("neg", ALL_FLAGS);
  RUN_UNARY("not", ALL_FLAGS);
  RUN("movsbl %b0, %k0; imul %w2, %w0", CARRY OVERFLOW);
  RUN("sar $62, %q0; imul %q2, %q0", CARRY OVERFLOW);
  RUN("cmovl %k2, %k0", "");
  RUN("bswap %q0", "");
}

static void run_shifts(void) {
  RUN_UNARY("shl $1,", ALL_FLAGS);
  RUN_UNARY("shr $1,", ALL_FLAGS);
  RUN_UNARY("sar $5,", CARRY RESULT_FLAGS);
  RUN_UNARY("rol $1,", ALL_FLAGS);
  RUN_UNARY("ror $1,", ALL_FLAGS);
  RUN_UNARY("shl %%cl,", RESULT_FLAGS);
  RUN_UNARY("shr %%cl,", RESULT_FLAGS);
  RUN_UNARY("sar %%cl,", RESULT_FLAGS);
  RUN_UNARY("rol %%cl,", "");
  RUN("shld $9, %q2, %q0", CARRY);
  RUN("bt %q2, %q0", CARRY);
  RUN("or $0x10000, %k0; bsf %k0, %k0", "");
  RUN("or $1, %q0; bsr %q0, %q0", "");
}

static void run_multiplications(void) {
  const uint64_t left = input.words[0];
  const uint64_t right = input.words[1] | 2;
  emit_word((__uint128_t)left * right >> 64);
  emit_word((__int128_t)(int64_t)left * (int64_t)right >> 64);
  emit_word(left / (uint32_t)right + left % 1000);
  emit_word((int64_t)(left | 1) / (int16_t)right);
  emit_word((int32_t)(left | 1) % (int8_t)right);
  uint32_t product = 0;
  emit_word(__builtin_mul_overflow((uint32_t)left >> 15, (uint32_t)right >> 15, &product));
}

static void run_vector_operations(void) {
  const __m128i left = input.vectors[0];
  const __m128i right = input.vectors[1];
  emit_vector(_mm_add_epi16(left, _mm_sub_epi64(left, right)));
  emit_vector(_mm_andnot_si128(left, _mm_mullo_epi16(left, right)));
  emit_vector(_mm_adds_epu8(left, right));
  emit_vector(_mm_subs_epu16(left, right));
  emit_vector(_mm_min_epu8(left, _mm_max_epi16(left, right)));
  emit_vector(_mm_cmpgt_epi32(left, right));
  emit_vector(_mm_packus_epi16(_mm_srai_epi16(left, 6), _mm_srli_epi16(right, 7)));
  emit_vector(_mm_packs_epi32(_mm_srai_epi32(left, 15), _mm_slli_epi32(right, 3)));
  emit_vector(_mm_unpacklo_epi8(left, _mm_unpackhi_epi32(left, right)));
  emit_vector(_mm_shuffle_epi32(_mm_srli_si128(left, 3), 0x4e));
  emit_vector(_mm_madd_epi16(input.vectors[2], input.vectors[3]));  // Runs natively.
  emit_word(_mm_movemask_epi8(_mm_cmpgt_epi8(left, right)));
}

static void run_vectorisable_loops(void) {
  uint8_t converted[kFixtureInputSize];
  uint32_t sum = 0;
  for (int index = 0; index < kFixtureInputSize; ++index) {
    const uint8_t byte = input.bytes[kFixtureInputSize - 1 - index];
    converted[index] = byte >= 'a' && byte <= 'z' ? byte - 32 : byte ^ byte >> 4;
    sum += byte * 3U;
  }
  emit_bytes(converted, sizeof(converted));
  emit_word(sum);
}

static void run_string_searches(void) {
  emit_word(strlen(input.text + 3));
  emit_word(strnlen(input.text + 9, 40));
  emit_word(strspn(input.text, "abc") + 256 * strcspn(input.text + 20, "%,"));
  emit_position(strchr(input.text + 1, '%'));
  emit_position(strrchr(input.text + 5, ','));
  emit_position(memchr(input.text, ' ', kFixtureInputSize));
  emit_position(memrchr(input.text, 'A', kFixtureInputSize));
}

static void run_substring_searches(void) {
  emit_position(strstr(input.text, "aab"));
  emit_word(memchr("a0b1%,", input.text[95], 1 + input.bytes[94] % 6) != NULL);
  emit_position(strcasestr(input.text, "B%"));
  emit_position(memmem(input.text, input.bytes[0] % 64, "ab", input.bytes[1] % 3));
  emit_position(memmem(input.text + 64, 16, input.text + 90, 2));  // The needle is input.
}

static void run_string_comparisons(void) {
  char copy[sizeof(input.text)];
  memcpy(copy, input.text, sizeof(copy));
  copy[37] = 'b';
  emit_word(strcmp(copy + 1, input.text + 1));
  emit_word(strncmp(input.text + 50, "abc", 3));
  emit_word(memcmp(copy, input.text, 70));
  emit_word(strcasecmp(input.text + 60, "aB"));
}

static void run_length_driven_copies(void) {
  char buffer[256] = {0};
  memcpy(buffer, input.text + 8, input.bytes[0] % 80);
  memmove(buffer + input.bytes[1] % 16, buffer, 150);
  memset(buffer + 170, input.bytes[2], input.bytes[3] % 32);
  memccpy(buffer + 210, input.text + 40, ',', 40);
  emit_bytes(buffer, sizeof(buffer));
}

static void run_formatting(void) {
  char buffer[256] = {0};
  snprintf(buffer, sizeof(buffer), "%.20s|%d|%x", input.text, (int)input.words[4], input.bytes[40]);
  emit_bytes(buffer, sizeof(buffer));
  emit_word(strtol(input.text + 50, NULL, 16));
}

static void run_table_lookups(void) {
  uint32_t table[256];
  for (uint32_t index = 0; index < 256; ++index) table[index] = index * 0x9e3779b1U;
  uint32_t checksum = 0;
  for (int index = 0; index < 32; ++index) {
    const uint8_t byte = input.bytes[index];
    emit_word(tolower(byte) + 256 * (isxdigit(byte) != 0));
    checksum = table[(checksum ^ byte) & 0xff] ^ checksum >> 8;
    table[index] = index % 2 == 0 ? checksum : 7;  // Later lookups see a changed table.
  }
  emit_word(checksum);
}

static void run_floating_point(void) {
  const double real = (double)input.bytes[0] / (input.bytes[1] + 0.5);
  emit_word((uint64_t)(real * 1000));
  emit_word((uint64_t)((long double)input.bytes[2] * 1.5L));
  emit_word(real > input.bytes[3] ? input.words[1] : input.words[2]);
  char buffer[32] = {0};
  snprintf(buffer, sizeof(buffer), "%.3f", real);
  emit_bytes(buffer, sizeof(buffer));
}

static void run_reallocations(void) {
  char* block = malloc(kFixtureInputSize);
  memcpy(block, input.bytes, kFixtureInputSize);
  for (size_t size = 1024; size <= 4 << 20; size *= 4) {  // The last two use mremap.
    char* larger_block = realloc(block, size);
    if (larger_block == NULL) abort();
    block = larger_block;
  }
  emit_bytes(block, kFixtureInputSize);
  free(block);
}

void run_routine(unsigned index, const uint8_t* routine_input, uint8_t* routine_output) {
  static void (*const routines[kFixtureRoutineCount])(void) = {
      run_arithmetic,         run_shifts,          run_multiplications,    run_vector_operations,
      run_vectorisable_loops, run_string_searches, run_string_comparisons, run_length_driven_copies,
      run_formatting,         run_table_lookups,   run_floating_point,     run_reallocations,
      run_substring_searches};
  memcpy(input.bytes, routine_input, kFixtureInputSize);
  output = routine_output;
  if (index < kFixtureRoutineCount) routines[index]();
}
