// palletsd PORT: "LOAD contents" registers a pallet. A background thread archives the registered
// pallets in batches.

#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include "services/line_server.h"

enum { CONTENTS_BYTES = 1200, BATCH_DELAY_MICROSECONDS = 10000 };

struct Pallet {
  struct Pallet* next;
  char contents[];
};

static pthread_mutex_t queue_mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t queue_condition = PTHREAD_COND_INITIALIZER;
static struct Pallet* queue_head;

TOY_OWN_FRAME static struct Pallet* allocate_pallet(void) {
  struct Pallet* pallet = malloc(sizeof *pallet + CONTENTS_BYTES);
  if (pallet == NULL) toy_exit_with_errno("malloc");
  return pallet;
}

static void* archive_pallets(void*) {
  for (;;) {
    pthread_mutex_lock(&queue_mutex);
    while (queue_head == NULL) pthread_cond_wait(&queue_condition, &queue_mutex);
    struct Pallet* pallet = queue_head;
    queue_head = NULL;
    pthread_mutex_unlock(&queue_mutex);
    usleep(BATCH_DELAY_MICROSECONDS);  // Stands for a write to disk.
    while (pallet != NULL) {
      struct Pallet* next = pallet->next;
      free(pallet);
      pallet = next;
    }
  }
  return NULL;
}

// Planted bug: long contents overwrite the next heap chunk's header. The request succeeds, and the
// allocator aborts later, usually in archive_pallets.
static bool handle_command(void*, const char* verb, char* argument, FILE* output) {
  if (strcmp(verb, "LOAD") != 0 || (TOY_PATCHED && strlen(argument) >= CONTENTS_BYTES))
    return false;
  struct Pallet* pallet = allocate_pallet();
  strcpy(pallet->contents, argument);
  print_checksum_reply(output, toy_compute_checksum(pallet->contents, strlen(pallet->contents)));
  pthread_mutex_lock(&queue_mutex);
  pallet->next = queue_head;
  queue_head = pallet;
  pthread_cond_signal(&queue_condition);
  pthread_mutex_unlock(&queue_mutex);
  return true;
}

static bool serve_client(int connection) {
  return serve_socket_commands(connection, handle_command, NULL);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "palletsd PORT");
  pthread_t archiver = 0;
  if (pthread_create(&archiver, NULL, archive_pallets, NULL) != 0) return 1;
  toy_serve_with_threads(toy_open_socket(arguments[1], SOCK_STREAM), serve_client);
}
