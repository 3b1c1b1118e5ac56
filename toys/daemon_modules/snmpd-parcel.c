// A toy module for Debian's snmpd. An object below 1.3.6.1.2.1.1.99.1 has the sum of the further
// numbers of its name, each as one byte. The planted bug is in common/parcel_label.h.

#include "../common/parcel_label.h"

enum { kMaxNameLength = 128, kIntegerType = 2, kReadOnly = 1 };

typedef unsigned long Number;
// struct variable of Net-SNMP's agent.
typedef struct Variable {
  unsigned char magic;
  char type;
  unsigned short access;
  void* (*find_value)(struct Variable* variable, Number* name, size_t* name_length, int is_exact,
                      size_t* value_bytes, void** write_method);
  unsigned char name_length;
  Number name[kMaxNameLength];
} Variable;

int register_mib(const char* module, const Variable* variables, size_t variable_bytes,
                 size_t variable_count, const Number* name, size_t name_length);

static void* find_checksum(Variable* variable, Number* name, size_t* name_length, int is_exact,
                           size_t* value_bytes, void** write_method) {
  static char text[kMaxNameLength];
  static long checksum;
  size_t length = 0;
  for (size_t index = variable->name_length; index < *name_length; ++index)
    text[length++] = (char)name[index];
  checksum = compute_label_checksum(text, length);
  *value_bytes = sizeof checksum;
  *write_method = NULL;
  return is_exact ? &checksum : NULL;
}

void init_parcel(void) {
  static const Number kName[] = {1, 3, 6, 1, 2, 1, 1, 99};
  static const Variable kVariable = {1, kIntegerType, kReadOnly, find_checksum, 1, {1}};
  register_mib("parcel", &kVariable, sizeof kVariable, 1, kName, sizeof kName / sizeof *kName);
}
