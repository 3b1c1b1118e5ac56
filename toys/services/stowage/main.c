// stowaged PORT: formats the rows of a stowage plan. A libuv loop reads the sockets, and its thread
// pool runs the commands. "STOW column label" returns the checksum of a row of dots that has the
// label at that column.

#include <uv.h>

#include "services/line_server.h"

enum { ROW_BYTES = 160, MAX_LABEL_BYTES = 24, MAX_INPUT_BYTES = 4 << 20 };

// A client is in one state at a time: reading, running commands or writing.
struct Client {
  uv_tcp_t socket;
  uv_work_t work;
  uv_write_t write;
  char* input;
  size_t input_bytes;
  size_t complete_bytes;  // The prefix of `input` that holds whole lines.
  uv_buf_t output;
};

// Planted bug: the label's length is checked, but `column` is not. The write skips the canary.
TOY_OWN_FRAME static uint32_t format_row(size_t column, const char* label, size_t label_bytes) {
  char row[ROW_BYTES];
  if (label_bytes > MAX_LABEL_BYTES || (TOY_PATCHED && column > sizeof row - label_bytes)) return 0;
  memset(row, '.', sizeof row);
  memcpy(row + column, label, label_bytes);
  return toy_compute_checksum(row, sizeof row);
}

static bool handle_command(void*, const char* verb, char* argument, FILE* output) {
  const size_t column = strtoul(argument, &argument, 10);
  if (strcmp(verb, "STOW") != 0 || *argument++ != ' ') return false;
  print_checksum_reply(output, format_row(column, argument, strlen(argument)));
  return true;
}

static void free_client(uv_handle_t* socket) {
  struct Client* client = socket->data;
  free(client->input);
  free(client);
}

static void start_reading(struct Client* client);

static void finish_write(uv_write_t* write, int) {
  struct Client* client = write->data;
  free(client->output.base);
  start_reading(client);
}

static void run_commands(uv_work_t* work) {
  struct Client* client = work->data;
  serve_commands(fmemopen(client->input, client->complete_bytes, "r"),
                 open_memstream(&client->output.base, &client->output.len), handle_command, NULL);
  client->input_bytes -= client->complete_bytes;
  memmove(client->input, client->input + client->complete_bytes, client->input_bytes);
}

static void send_replies(uv_work_t* work, int) {
  struct Client* client = work->data;
  const int error =
      uv_write(&client->write, (uv_stream_t*)&client->socket, &client->output, 1, finish_write);
  if (error != 0) finish_write(&client->write, error);
}

static void extend_input(uv_handle_t* socket, size_t extra_bytes, uv_buf_t* buffer) {
  struct Client* client = socket->data;
  client->input = realloc(client->input, client->input_bytes + extra_bytes);
  if (client->input == NULL) toy_exit_with_errno("realloc");
  *buffer = uv_buf_init(client->input + client->input_bytes, extra_bytes);
}

static void handle_input(uv_stream_t* socket, ssize_t read_bytes, const uv_buf_t* buffer) {
  struct Client* client = socket->data;
  if (read_bytes < 0 || (client->input_bytes += read_bytes) > MAX_INPUT_BYTES) {
    uv_close((uv_handle_t*)socket, free_client);
    return;
  }
  const char* line_end = memrchr(buffer->base, '\n', read_bytes);
  if (line_end == NULL) return;
  client->complete_bytes = line_end + 1 - client->input;
  uv_read_stop(socket);
  uv_queue_work(socket->loop, &client->work, run_commands, send_replies);
}

static void start_reading(struct Client* client) {
  if (uv_read_start((uv_stream_t*)&client->socket, extend_input, handle_input) != 0) {
    uv_close((uv_handle_t*)&client->socket, free_client);
  }
}

static void accept_client(uv_stream_t* listener, int error) {
  if (error != 0) return;
  struct Client* client = calloc(1, sizeof *client);
  if (client == NULL) toy_exit_with_errno("calloc");
  uv_tcp_init(listener->loop, &client->socket);
  client->socket.data = client->work.data = client->write.data = client;
  uv_accept(listener, (uv_stream_t*)&client->socket);
  start_reading(client);
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "stowaged PORT");
  uv_tcp_t listener;
  uv_tcp_init(uv_default_loop(), &listener);
  if (uv_tcp_open(&listener, toy_open_socket(arguments[1], SOCK_STREAM)) != 0 ||
      uv_listen((uv_stream_t*)&listener, SOMAXCONN, accept_client) != 0) {
    toy_exit_with_errno("uv_listen");
  }
  return uv_run(uv_default_loop(), UV_RUN_DEFAULT);
}
