#pragma once

#include "effects/script_injection/linux/library/python_api.h"
#include "effects/script_injection/linux/library/template_names.h"

// Lists what a code object names. The interpreter's `opcode` module supplies the instruction set.
namespace tocsin::hooks {

enum class PythonUse : std::uint8_t {
  Name,  // It may be in the local namespace.
  Global,
  Variable,     // A parameter, local or closure variable.
  Attribute,    // Of any other value.
  Import,       // The chain is the module, and the name that is taken from it, if any.
  ImportAlias,  // The module and the name to which it is bound.
  Definition,   // It binds a name before the code's first jump.
  WriteGlobal,
  WriteClosure,
  WriteAttribute,
  WriteItem  // Of anything but a local variable.
};

struct PythonReference {
  PythonUse use = PythonUse::Name;
  NameChain chain;
  // For WriteAttribute: the global whose call has given each value of the written local variable.
  std::string creator{};
};

// Returns false if the interpreter's bytecode is unknown.
[[nodiscard]] bool load_instruction_set();
[[nodiscard]] std::vector<PythonReference> list_references(const Object& code);
// The code of its functions, classes and comprehensions.
[[nodiscard]] std::vector<Object> list_nested_code(const Object& code);

}  // namespace tocsin::hooks
