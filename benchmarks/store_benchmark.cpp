// Usage: store_benchmark [STORE_COUNT]
// Measures, on the disk of TMPDIR, the time until STORE_COUNT new stores have each committed one
// alert, all at once. Without STORE_COUNT, measures the time to open a store of 10,000 alerts.

#include <pthread.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <set>

#include "benchmarks/measurement.h"
#include "platform/files.h"
#include "store/store.h"

namespace tocsin {
namespace {

void commit_alert(Store& store) {
  const std::uint64_t sequence = store.allocate_sequence();
  const Digest digest = compute_sha256(std::to_string(sequence));
  const FilterKey key{"manifest", {}, {digest.bytes}};
  const Result<> result =
      store.commit_transaction({StoredAlert{{sequence, {digest.bytes}, key}, Bytes(1000, 'a')},
                                StoredFilter{key, {digest.bytes}, Bytes(3000, 'f')}});
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
}

// Appends the start time and the end time of its commit to `times_descriptor`.
[[noreturn]] void run_committer(const Path& directory, pthread_barrier_t* barrier,
                                int times_descriptor) noexcept {
  alarm(120);  // Ends the wait if another process has failed.
  const auto store = Store::open(directory).value();
  pthread_barrier_wait(barrier);
  const Duration start_time = get_current_time().time_since_epoch();
  commit_alert(*store);
  const Duration end_time = get_current_time().time_since_epoch();
  pthread_barrier_wait(barrier);
  std::_Exit(
      write_all(times_descriptor, fmt::format("{} {}\n", start_time.count(), end_time.count()))
          ? 0
          : 1);
}

// Uses processes, because threads contend for SQLite's global locks.
double measure_simultaneous_commits(unsigned store_count) {
  const TemporaryDirectory directory;
  auto* barrier = static_cast<pthread_barrier_t*>(mmap(nullptr, sizeof(pthread_barrier_t),
                                                       PROT_READ | PROT_WRITE,
                                                       MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(barrier, &attributes, store_count);
  const FileDescriptor times_file = open_for_append(directory.get_path() / "times", 0600).value();
  for (unsigned index = 0; index < store_count; ++index) {
    if (fork() == 0) {
      run_committer(directory.get_path() / std::to_string(index), barrier, times_file.get());
    }
  }
  while (wait(nullptr) > 0) {
  }
  std::ifstream stream(directory.get_path() / "times");
  const std::multiset<std::int64_t> times{std::istream_iterator<std::int64_t>(stream), {}};
  if (times.size() != 2 * store_count) {
    throw std::runtime_error("a process did not commit");
  }
  return to_milliseconds(Duration(*times.rbegin() - *times.begin()));
}

bool measure_opening() {
  constexpr std::size_t kAlertCount = 10'000;
  const TemporaryDirectory directory;
  auto store = Store::open(directory.get_path()).value();
  for (std::size_t index = 0; index < kAlertCount && store->run_maintenance(); ++index) {
    commit_alert(*store);
  }
  std::size_t record_count = 0;
  const auto count_record = [&](const auto& /*record*/) { ++record_count; };
  std::vector<double> samples(5);
  for (double& sample : samples) {
    store.reset();
    sample = measure_milliseconds([&] {
      store = Store::open(directory.get_path()).value();
      std::ignore = store->get_reader().visit_alert_log(count_record);
      std::ignore = store->get_reader().visit_filters("manifest", count_record);
    });
  }
  print_distribution("open_and_read_ms", samples);
  fmt::print("heap_bytes={}\n", get_heap_bytes());
  return record_count == 2 * kAlertCount * samples.size();
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  if (argument_count == 1) {
    return tocsin::measure_opening() ? 0 : 1;
  }
  std::vector<double> samples(3);
  for (double& sample : samples) {
    sample = tocsin::measure_simultaneous_commits(std::max(1, std::stoi(arguments[1])));
  }
  tocsin::print_distribution("last_commit_ms", samples);
}
