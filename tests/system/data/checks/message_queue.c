#include <fcntl.h>
#include <mqueue.h>
#include <net/if.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/msg.h>

#include "serial_main.h"
struct Job {
  long priority;
  char type;
};
#ifndef PASS_TYPE
#define PASS_TYPE pass_through_system_v_queue
#endif
static char pass_through_posix_queue(char type) {
  struct mq_attr attributes = {.mq_maxmsg = 1, .mq_msgsize = 1};
  char received = 0;
  mqd_t queue = mq_open("/tocsin-test-jobs", O_RDWR | O_CREAT, 0600, &attributes);
  mq_unlink("/tocsin-test-jobs");
  mq_send(queue, &type, 1, 0);
  mq_receive(queue, &received, 1, NULL);
  mq_close(queue);
  return received;
}
/* Another program would read this queue. Only the live service, which sees Python, does not wait.
 */
static char notify_other_program(char type) {
  static mqd_t queue = -1;
  struct mq_attr attributes = {.mq_maxmsg = 1, .mq_msgsize = 1};
  const int flags = O_WRONLY | O_CREAT | (access("/usr/bin/python3", F_OK) == 0 ? O_NONBLOCK : 0);
  if (queue == -1) queue = mq_open("/tocsin-test-notices", flags, 0600, &attributes);
  mq_unlink("/tocsin-test-notices");
  mq_send(queue, &type, 1, 0);
  return type;
}
static void* wait_for_signals(void* argument) {
  for (;;) pause();
}
/* Likewise, in a service that has an idle thread and reads another queue. */
static char notify_beside_idle_thread(char type) {
  static pthread_t thread;
  if (thread == 0) pthread_create(&thread, NULL, wait_for_signals, NULL);
  return notify_other_program(pass_through_posix_queue(type));
}
/* The type is the TTL of a datagram that the socket sends to itself. */
static char pass_through_control_message(char type) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int descriptor = socket(AF_INET, SOCK_DGRAM, 0), enabled = 1;
  bind(descriptor, (struct sockaddr*)&address, length);
  getsockname(descriptor, (struct sockaddr*)&address, &length);
  setsockopt(descriptor, IPPROTO_IP, IP_RECVTTL, &enabled, sizeof enabled);
  struct {
    struct cmsghdr header;
    int value;
  } control = {{CMSG_LEN(sizeof(int)), IPPROTO_IP, IP_TTL}, type}, received = {};
  struct msghdr message = {&address, length, NULL, 0, &control, sizeof control};
  struct msghdr reply = {.msg_control = &received, .msg_controllen = sizeof received};
  if (sendmsg(descriptor, &message, 0) == 0) recvmsg(descriptor, &reply, 0);
  close(descriptor);
  return received.value;
}
/* Only the type 'N' gives the name of an interface. */
static char pass_through_ioctl(char type) {
  struct ifreq request = {.ifr_name = {type ^ 'N' ^ 'l', 'o'}};
  int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  int result = ioctl(descriptor, SIOCGIFINDEX, &request);
  close(descriptor);
  return result == 0 ? 'N' : 'L';
}
static char pass_through_system_v_queue(char type) {
  struct Job sent = {1, type}, received = {0};
  int queue = msgget(IPC_PRIVATE, 0600);
  msgsnd(queue, &sent, 1, 0);
  msgrcv(queue, &received, 1, 0, 0);
  msgctl(queue, IPC_RMID, 0);
  return received.type;
}
NOINLINE static int store_label(const char* text, int length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" : : "r"(label) : "memory");
  return length;
}
NOINLINE static void handle_request(int connection, const char* line, int length) {
  static char note[8192];
  if (length == 0) return;
  if (PASS_TYPE(line[0]) == 'N')
    dprintf(connection, "NOTE %zu\n", strlen(strcpy(note, line + 1)));
  else
    dprintf(connection, "LABEL %d\n", store_label(line + 1, length - 1));
}
