// Polls sockets through the driver under Winsock, as WSAPoll does, but with one asynchronous
// request for each socket. An iteration therefore costs nothing for an idle connection.
#include "platform/event_loop.h"

#include <array>
#include <unordered_map>
#include <unordered_set>

#include "platform/windows/io/poll_interest.h"
#include "platform/windows/io/socket_driver.h"

namespace tocsin {
namespace {

constexpr DWORD kBaseHandleControlCode = 0x48000022;  // SIO_BASE_HANDLE

constexpr ULONG kErrorEvents = kAbortEvent | kConnectFailureEvent;
constexpr ULONG kInputEvents = kReceiveEvent | kAcceptEvent | kDisconnectEvent | kErrorEvents;
constexpr ULONG kStreamEvents =
    kReceiveEvent | kUrgentEvent | kSendEvent | kDisconnectEvent | kErrorEvents;

// Outlives its watch while the kernel can write to it.
struct Registration : OVERLAPPED {
  PollRequest request;
  SOCKET base_socket = INVALID_SOCKET;
  EventLoop::Watch* watch = nullptr;
  bool is_edge_triggered = false;
  ULONG interest = 0;
  ULONG polled_events = 0;  // Not 0 while a request is pending.
  std::unordered_set<Registration*>* changed_registrations = nullptr;

  // Either input event makes the reader continue until it would block, so the two are polled only
  // together. With just one of them, Wine's server loops while the other is pending.
  [[nodiscard]] ULONG get_needed_events() const {
    constexpr ULONG kReadEvents = kReceiveEvent | kDisconnectEvent;
    return (interest & kReadEvents) == kReadEvents ? interest
                                                   : interest & ~(kReadEvents | kUrgentEvent);
  }

  void set_interest(ULONG events) {
    interest = events;
    changed_registrations->insert(this);
  }
};

using RegistrationsBySocket = std::unordered_map<int, Registration*>;

// A thread_local object with a destructor is unreliable under MinGW.
RegistrationsBySocket& get_thread_registrations() {
  thread_local auto* registrations = new RegistrationsBySocket();
  return *registrations;
}

void add_interest(int socket, ULONG events) {
  const auto entry = get_thread_registrations().find(socket);
  if (entry == get_thread_registrations().end()) return;
  Registration& registration = *entry->second;
  if (registration.is_edge_triggered && (registration.interest & events) != events)
    registration.set_interest(registration.interest | events);
}

EventLoop::Readiness convert_events(ULONG events) {
  const bool is_peer_shut_down = (events & kDisconnectEvent) != 0;
  return {.is_readable = (events & kInputEvents) != 0,
          .is_writable = (events & (kSendEvent | kErrorEvents)) != 0,
          // Winsock does not promise that a short read empties the queue, so only a read of 0 bytes
          // may end the input.
          .has_urgent_data = is_peer_shut_down || (events & kUrgentEvent) != 0,
          .is_peer_shut_down = is_peer_shut_down,
          .has_error = (events & kErrorEvents) != 0};
}

}  // namespace

struct EventLoop::Poller {
  void submit_requests() {
    for (Registration* registration : changed_registrations) {
      if ((registration->get_needed_events() & ~registration->polled_events) == 0) continue;
      if (registration->polled_events == 0) {
        submit_request(*registration);
      } else {
        CancelIoEx(to_handle(driver), registration);  // Its completion leads to a new request.
      }
    }
    changed_registrations.clear();
  }

  void submit_request(Registration& registration) const {
    static_cast<OVERLAPPED&>(registration) = {};
    registration.polled_events = registration.get_needed_events() | kLocalCloseEvent;
    PollRequest& request = registration.request = {.socket = registration.base_socket,
                                                   .events = registration.polled_events};
    if (!DeviceIoControl(to_handle(driver), kAfdPollControlCode, &request, sizeof(request),
                         &request, sizeof(request), nullptr, &registration) &&
        GetLastError() != ERROR_IO_PENDING) {
      registration.Internal = 0;
      request.events = kAbortEvent;
      PostQueuedCompletionStatus(to_handle(port), 0, 0, &registration);
    }
  }

  std::span<OVERLAPPED_ENTRY> wait_for_completions(DWORD timeout_ms) {
    ULONG count = 0;
    if (!GetQueuedCompletionStatusEx(to_handle(port), completions.data(), completions.size(),
                                     &count, timeout_ms, FALSE)) {
      return {};
    }
    return std::span(completions).first(count);
  }

  // Returns the events to report. With none, the registration may have been destroyed.
  ULONG complete_request(Registration& registration) {
    if (registration.watch == nullptr) {
      registrations.erase(&registration);
      return 0;
    }
    registration.polled_events = 0;
    const bool has_events = registration.Internal == 0 && registration.request.socket_count == 1;
    const ULONG events = has_events ? registration.request.events & registration.interest : 0;
    registration.set_interest(registration.interest &
                              ~(registration.is_edge_triggered ? events : 0));
    return events;
  }

  FileDescriptor driver = open_socket_driver(FILE_FLAG_OVERLAPPED);
  FileDescriptor port = adopt_handle(CreateIoCompletionPort(to_handle(driver), nullptr, 0, 1));
  std::unordered_map<Registration*, std::unique_ptr<Registration>> registrations;
  std::unordered_set<Registration*> changed_registrations;
  std::array<OVERLAPPED_ENTRY, 256> completions{};
};

void resume_input_poll(int socket) { add_interest(socket, kReceiveEvent | kUrgentEvent); }
void resume_output_poll(int socket) { add_interest(socket, kSendEvent); }

Result<> EventLoop::Watch::open(FileDescriptor descriptor, Trigger trigger) {
  close();
  auto registration = std::make_unique<Registration>();
  DWORD length = 0;
  if (WSAIoctl(descriptor.get(), kBaseHandleControlCode, nullptr, 0, &registration->base_socket,
               sizeof(SOCKET), &length, nullptr, nullptr) != 0) {
    return make_win32_error("cannot watch descriptor={}", descriptor.get());
  }
  registration->watch = this;
  registration->is_edge_triggered = trigger == Trigger::OnChange;
  registration->changed_registrations = &loop_.poller_->changed_registrations;
  registration->set_interest(trigger == Trigger::OnChange ? kStreamEvents : kInputEvents);
  Registration* key = get_thread_registrations()[descriptor.get()] = registration.get();
  loop_.poller_->registrations[key] = std::move(registration);
  descriptor_ = std::move(descriptor);
  return {};
}

void EventLoop::Watch::close() {
  if (!is_open()) return;
  Poller& poller = *loop_.poller_;
  Registration* registration = get_thread_registrations().extract(descriptor_.get()).mapped();
  registration->watch = nullptr;
  poller.changed_registrations.erase(registration);
  if (registration->polled_events == 0) {
    poller.registrations.erase(registration);
  } else {
    CancelIoEx(to_handle(poller.driver), registration);
  }
  descriptor_.reset();
}

void EventLoop::Watch::set_enabled(bool is_enabled) {
  if (is_open())
    get_thread_registrations().at(descriptor_.get())->set_interest(is_enabled ? kInputEvents : 0);
}

EventLoop::EventLoop() : poller_(std::make_unique<Poller>()) {
  if (!poller_->driver.is_valid() || !poller_->port.is_valid()) {
    throw std::system_error(static_cast<int>(GetLastError()), std::system_category(),
                            "cannot open the socket driver");
  }
}

EventLoop::~EventLoop() {
  while (!poller_->registrations.empty()) dispatch_events();  // Awaits the cancelled requests.
}

void EventLoop::dispatch_events() {
  poller_->submit_requests();
  const std::span completions = poller_->wait_for_completions(compute_timeout_ms());
  ready_count_ = completions.size();
  for (const OVERLAPPED_ENTRY& completion : completions) {
    auto& registration = *static_cast<Registration*>(completion.lpOverlapped);
    if (const ULONG events = poller_->complete_request(registration))
      registration.watch->handler_(convert_events(events));
  }
}

}  // namespace tocsin
