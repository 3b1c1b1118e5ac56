// berthsd PORT: books berths over ONC RPC, on libtirpc's svc_run loop and without rpcbind.
//
//   1  STATUS()                       -> string
//   2  OPEN()                         -> 64-bit handle
//   3  BOOK(handle, opaque vessel<>)  -> checksum
//   4  REMARK(handle, opaque text<>)  -> checksum

#include <rpc/rpc.h>
#include <rpc/rpc_com.h>

#include "common/toy.h"
#include "services/handles.h"

enum { PROGRAM_NUMBER = 0x20004265, PROGRAM_VERSION = 1 };
enum { PROCEDURE_STATUS = 1, PROCEDURE_OPEN, PROCEDURE_BOOK, PROCEDURE_REMARK };
enum { VESSEL_BYTES = 72, MAX_TEXT_BYTES = 2048, MAX_RECORD_BYTES = 65536 };

struct Arguments {
  uint64_t handle;
  char* text;
  u_int text_bytes;
  u_int capacity;
};

static bool_t decode_arguments(XDR* stream, struct Arguments* arguments) {
  return xdr_uint64_t(stream, &arguments->handle) && is_valid_handle(arguments->handle) &&
         xdr_bytes(stream, &arguments->text, &arguments->text_bytes, arguments->capacity);
}

// Decodes the call's text into `buffer`.
TOY_OWN_FRAME static bool read_text(SVCXPRT* transport, char* buffer, u_int capacity,
                                    uint32_t* checksum) {
  struct Arguments arguments = {.text = buffer, .capacity = capacity};
  if (!svc_getargs(transport, (xdrproc_t)decode_arguments, &arguments)) return false;
  *checksum = toy_compute_checksum(buffer, arguments.text_bytes);
  return true;
}

// Planted bug: the capacity is that of a remark.
TOY_OWN_FRAME static bool book_berth(SVCXPRT* transport, uint32_t* checksum) {
  char vessel[VESSEL_BYTES];
  return read_text(transport, vessel, TOY_PATCHED ? sizeof vessel : MAX_TEXT_BYTES, checksum);
}

static void dispatch_call(struct svc_req* call, SVCXPRT* transport) {
  char text[MAX_TEXT_BYTES];
  uint32_t checksum = 0;
  if (call->rq_proc == PROCEDURE_STATUS) {
    toy_format_status(text, sizeof text);
    svc_sendreply(transport, (xdrproc_t)xdr_wrapstring, &(char*){text});
  } else if (call->rq_proc == PROCEDURE_OPEN) {
    svc_sendreply(transport, (xdrproc_t)xdr_uint64_t, &(uint64_t){issue_handle(64)});
  } else if (call->rq_proc != PROCEDURE_BOOK && call->rq_proc != PROCEDURE_REMARK) {
    svcerr_noproc(transport);
  } else if (call->rq_proc == PROCEDURE_BOOK ? book_berth(transport, &checksum)
                                             : read_text(transport, text, sizeof text, &checksum)) {
    svc_sendreply(transport, (xdrproc_t)xdr_uint32_t, &checksum);
  } else {
    svcerr_decode(transport);
  }
}

int main(int argument_count, char** arguments) {
  toy_check_usage(argument_count == 2, "berthsd PORT");
  // A record limit also makes the connections non-blocking.
  rpc_control(RPC_SVC_CONNMAXREC_SET, &(int){MAX_RECORD_BYTES});
  SVCXPRT* listener = svc_vc_create(toy_open_socket(arguments[1], SOCK_STREAM), 0, 0);
  if (listener == NULL ||
      !svc_reg(listener, PROGRAM_NUMBER, PROGRAM_VERSION, dispatch_call, NULL)) {
    toy_exit_with_errno("svc_reg");
  }
  svc_run();
  return 1;
}
