#pragma once

// Windows has only level-triggered polls. An edge-triggered watch stops polling a direction once it
// has reported it, and a transfer that may have exhausted that direction resumes the poll.
namespace tocsin {

// Both do nothing unless an event loop of this thread watches the socket.
void resume_input_poll(int socket);
void resume_output_poll(int socket);

}  // namespace tocsin
