// customsd: a stateless C++ service for blocks of text headers. The main thread reads the sockets
// and passes complete blocks to a pool of worker threads through queues.
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <iostream>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <queue>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include "common/toy.h"

namespace {

enum { WORKER_COUNT = 4, MAX_BLOCK_BYTES = 8192, MAX_VALUE_BYTES = 300, REFERENCE_BYTES = 48 };

using Headers = std::map<std::string, std::string>;

std::string convert_to_lower_case(std::string text) {
  std::transform(text.begin(), text.end(), text.begin(),
                 [](unsigned char letter) { return std::tolower(letter); });
  return text;
}

// Skips characters outside the base64 alphabet, such as padding.
std::string decode_base64(const std::string& text) {
  static const std::string alphabet =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  std::string decoded;
  size_t accumulator = 0;
  int bit_count = 0;
  for (const char digit : text) {
    const size_t value = alphabet.find(digit);
    if (value == std::string::npos) {
      continue;
    }
    accumulator = accumulator << 6 | value;
    bit_count += 6;
    if (bit_count >= 8) {
      bit_count -= 8;
      decoded.push_back(static_cast<char>(accumulator >> bit_count));
    }
  }
  return decoded;
}

// Parses "Name: text" and "Name:: base64" lines. The last header of a name counts.
Headers parse_headers(std::istream& input) {
  Headers headers;
  std::string name;
  while (std::getline(input, name, ':')) {
    std::string value;
    std::getline(input >> std::ws, value);
    if (value.starts_with(':')) {
      value = decode_base64(value);
    }
    headers[convert_to_lower_case(name)] = value.substr(0, MAX_VALUE_BYTES);
  }
  return headers;
}

long compute_standard_duty(long value) { return value / 5; }
long compute_reduced_duty(long value) { return value / 20; }

class Command {
 public:
  virtual ~Command() = default;
  virtual void load_headers(Headers& headers) = 0;
  virtual void write_reply(std::ostream& output) const = 0;
};

class DeclareCommand : public Command {
 public:
  void load_headers(Headers& headers) override {
    std::istringstream(headers["value"]) >> value_;
    if (convert_to_lower_case(headers["tariff"]) == "reduced") {
      compute_duty_ = compute_reduced_duty;
    }
    // Planted bug: the reference is copied with the bound of goods_.
    headers["reference"].copy(reference_, TOY_PATCHED ? sizeof reference_ : sizeof goods_);
    goods_length_ = headers["goods"].copy(goods_, sizeof goods_);
  }

  void write_reply(std::ostream& output) const override {
    output << "DUTY " << compute_duty_(value_) << std::hex << ' '
           << toy_compute_checksum(reference_, sizeof reference_) << ' '
           << toy_compute_checksum(goods_, goods_length_);
  }

 private:
  long value_ = 0;
  size_t goods_length_ = 0;
  char reference_[REFERENCE_BYTES] = {};
  long (*compute_duty_)(long) = compute_standard_duty;
  char goods_[MAX_VALUE_BYTES] = {};
};

class LookupCommand : public Command {
 public:
  void load_headers(Headers& headers) override { reference_ = headers["reference"]; }

  void write_reply(std::ostream& output) const override {
    output << "RECORD " << toy_compute_checksum(reference_.data(), reference_.size());
  }

 private:
  std::string reference_;
};

class StatusCommand : public Command {
 public:
  void load_headers(Headers& /*headers*/) override {}

  void write_reply(std::ostream& output) const override {
    char status[MAX_VALUE_BYTES];
    toy_format_status(status, sizeof status);
    output << status;
  }
};

std::unique_ptr<Command> create_command(const std::string& verb) {
  if (verb == "declare") {
    return std::make_unique<DeclareCommand>();
  }
  if (verb == "lookup") {
    return std::make_unique<LookupCommand>();
  }
  return verb == "status" ? std::make_unique<StatusCommand>() : nullptr;
}

std::string execute_block(const std::string& block) {
  std::istringstream input(block);
  std::string verb;
  input >> verb >> std::ws;
  const auto command = create_command(convert_to_lower_case(verb));
  if (!command) {
    return "ERROR unknown command\n";
  }
  Headers headers = parse_headers(input);
  command->load_headers(headers);
  std::ostringstream output;
  command->write_reply(output);
  return output.str() + '\n';
}

struct Job {
  int connection;
  std::optional<std::string> block;  // No value: close the connection.
};

class Worker {
 public:
  void push_job(Job job) {
    const std::lock_guard lock(mutex_);
    jobs_.push(std::move(job));
    job_available_.notify_one();
  }

  void run_jobs() {
    for (;;) {
      const Job job = pop_job();
      if (job.block) {
        const std::string reply = execute_block(*job.block);
        toy_send_all(job.connection, reply.data(), reply.size());
      } else {
        close(job.connection);
      }
    }
  }

 private:
  Job pop_job() {
    std::unique_lock lock(mutex_);
    job_available_.wait(lock, [this] { return !jobs_.empty(); });
    Job job = std::move(jobs_.front());
    jobs_.pop();
    return job;
  }

  std::mutex mutex_;
  std::condition_variable job_available_;
  std::queue<Job> jobs_;
};

// Queues each complete block in `pending`. Returns false when the connection has ended.
bool read_blocks(int connection, std::string& pending, Worker& worker) {
  char chunk[MAX_BLOCK_BYTES];
  const ssize_t length = read(connection, chunk, sizeof chunk);
  if (length <= 0 || pending.size() > MAX_BLOCK_BYTES) {
    worker.push_job({connection, std::nullopt});
    return false;
  }
  pending.append(chunk, length);
  for (size_t end = pending.find("\n\n"); end != std::string::npos; end = pending.find("\n\n")) {
    worker.push_job({connection, pending.substr(0, end + 1)});
    pending.erase(0, end + 2);
  }
  return true;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: customsd PORT\n";
    return 2;
  }
  const int listener = toy_open_socket(argv[1], SOCK_STREAM);
  // One worker serves all blocks of a connection, which keeps its replies in order.
  std::array<Worker, WORKER_COUNT> workers;
  for (Worker& worker : workers) {
    std::thread(&Worker::run_jobs, &worker).detach();
  }
  std::map<int, std::string> pending_input;
  for (;;) {
    std::vector<pollfd> watched = {{listener, POLLIN, 0}};
    for (const auto& entry : pending_input) {
      watched.push_back({entry.first, POLLIN, 0});
    }
    poll(watched.data(), watched.size(), -1);
    for (const pollfd& event : watched) {
      if (event.revents == 0) {
        continue;
      }
      if (event.fd == listener) {
        if (const int connection = accept(listener, nullptr, nullptr); connection >= 0) {
          pending_input.try_emplace(connection);
        }
      } else if (!read_blocks(event.fd, pending_input[event.fd],
                              workers[event.fd % WORKER_COUNT])) {
        pending_input.erase(event.fd);
      }
    }
  }
}
