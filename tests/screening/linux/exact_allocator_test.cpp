#include <dlfcn.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace tocsin {
namespace {

// A sanitizer replaces the functions that the test would link to.
template <typename Function>
Function* load_function(const char* library, const char* name) {
  return reinterpret_cast<Function*>(dlsym(dlopen(library, RTLD_NOW), name));
}

// Returns how many allocations of a random workload had more usable bytes than the minimum.
int count_surplus_allocations(const char* library) {
  using std::size_t;
  auto* const allocate = load_function<char*(size_t)>(library, "malloc");
  auto* const allocate_zeroed = load_function<char*(size_t, size_t)>(library, "calloc");
  auto* const allocate_aligned = load_function<char*(size_t, size_t)>(library, "memalign");
  auto* const reallocate = load_function<char*(char*, size_t)>(library, "realloc");
  auto* const release = load_function<void(char*)>("libc.so.6", "free");
  auto* const get_usable_size = load_function<size_t(char*)>("libc.so.6", "malloc_usable_size");
  // AddressSanitizer also replaces the function that the library's memalign calls.
  const bool has_libc_memalign =
      dlsym(RTLD_DEFAULT, "__libc_memalign") == load_function<void>("libc.so.6", "__libc_memalign");

  std::mt19937 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<std::span<char>> allocations(256);
  int surplus_count = 0;
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    std::span<char>& allocation = allocations[generator() % allocations.size()];
    const size_t size = 1 + generator() % 3000;
    const auto operation = generator() % (has_libc_memalign ? 4 : 3);
    if (operation != 0) release(allocation.data());
    if (operation == 0) {
      const size_t kept_size = std::min(size, allocation.size());
      allocation = {reallocate(allocation.data(), size), size};
      EXPECT_EQ(std::ranges::count(allocation.first(kept_size), 'x'), kept_size);
    } else if (operation == 1) {
      allocation = {allocate(size), size};
    } else if (operation == 2) {
      allocation = {allocate_zeroed(1, size), size};
      EXPECT_EQ(std::ranges::count(allocation, '\0'), size);
    } else {
      allocation = {allocate_aligned(64, size), size};
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(allocation.data()) % 64, 0);
    }
    std::ranges::fill(allocation, 'x');
    const size_t usable_size = get_usable_size(allocation.data());
    EXPECT_GE(usable_size, size);
    if (usable_size > 24 && usable_size - size >= 16) ++surplus_count;
  }
  for (const std::span<char> allocation : allocations) release(allocation.data());
  return surplus_count;
}

TEST(ExactAllocator, returns_no_surplus_bytes_on_a_fragmented_heap) {
  EXPECT_GT(count_surplus_allocations("libc.so.6"), 0);
  EXPECT_EQ(count_surplus_allocations(EXACT_ALLOCATOR_PATH), 0);
}

}  // namespace
}  // namespace tocsin
