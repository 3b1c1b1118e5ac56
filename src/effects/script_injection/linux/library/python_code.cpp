#include "effects/script_injection/linux/library/python_code.h"

#include <cstdlib>
#include <map>

#include "effects/runtime_hooks/linux/library/symbols.h"

namespace tocsin::hooks {
namespace {

struct Instruction {
  std::string_view operation;
  std::uint32_t argument = 0;
};

struct InstructionSet {
  std::vector<std::string> names;
  // From 3.11 and 3.12 on, the lowest bit of these arguments is a flag.
  bool has_global_flag = false;
  bool has_attribute_flag = false;
};
InstructionSet* instruction_set = nullptr;  // Never freed, because threads outlive exit().

std::vector<Instruction> decode_instructions(std::string_view code) {
  std::vector<Instruction> instructions;
  std::uint32_t argument = 0;
  for (; code.size() >= 2; code.remove_prefix(2)) {
    const std::string& operation = instruction_set->names[static_cast<std::uint8_t>(code[0])];
    argument = argument << 8 | static_cast<std::uint8_t>(code[1]);
    if (operation == "EXTENDED_ARG") continue;
    if (operation != "CACHE") instructions.push_back({operation, argument});
    argument = 0;
  }
  return instructions;
}

std::size_t read_count(const Object& code, const char* attribute) {
  const Object convert = code.get_attribute(attribute).get_attribute("__str__");
  return std::strtoul(Object(python.call_function(convert.get(), "")).get_text().c_str(), nullptr,
                      10);
}

bool is_jump(std::string_view operation) {
  return operation.find("JUMP") != std::string_view::npos || operation == "FOR_ITER";
}

class ReferenceDecoder {
 public:
  explicit ReferenceDecoder(const Object& code)
      : names_(code.get_attribute("co_names").list_texts()),
        variables_(code.get_attribute("co_varnames").list_texts()),
        instructions_(decode_instructions(code.get_attribute("co_code").get_text())),
        parameter_count_(read_count(code, "co_argcount") + read_count(code, "co_kwonlyargcount")) {}

  std::vector<PythonReference> list_references() {
    find_creators();
    for (std::size_t index = 0; index < instructions_.size(); ++index) {
      const auto [operation, argument] = instructions_[index];
      const bool extends_chain = std::exchange(is_in_chain_, false);
      if (operation == "LOAD_ATTR" || operation == "LOAD_METHOD") {
        if (!extends_chain) references_.push_back({PythonUse::Attribute});
        references_.back().chain.push_back(get_name(argument, instruction_set->has_attribute_flag));
        is_in_chain_ = true;
      } else if (operation.starts_with("LOAD_") || operation.starts_with("DELETE_")) {
        add_load(operation, argument);
      }
      add_import(index);
      add_store(index);
      has_jumped_ |= is_jump(operation) || operation == "NOP" || operation.starts_with("SETUP_");
    }
    return std::move(references_);
  }

 private:
  [[nodiscard]] std::string get_name(std::uint32_t argument, bool has_flag = false) const {
    const std::size_t index = has_flag ? argument >> 1 : argument;
    return index < names_.size() ? names_[index] : "";
  }

  // Returns the first instruction of the simple statement that ends at `index`.
  [[nodiscard]] std::size_t find_statement_start(std::size_t index) const {
    for (; index > 0; --index) {
      const std::string_view previous = instructions_[index - 1].operation;
      if (previous.starts_with("STORE_") || is_jump(previous) ||
          contains_word(" NOP POP_TOP RESUME RETURN_CONST RETURN_VALUE ", previous))
        break;
    }
    return index;
  }

  // For a store of `NAME(...)`, returns NAME.
  [[nodiscard]] std::string find_creator(std::size_t store_index) const {
    const std::size_t start = find_statement_start(store_index);
    if (start == store_index || instructions_[start].operation != "LOAD_GLOBAL" ||
        !instructions_[store_index - 1].operation.starts_with("CALL"))
      return {};
    // Only the attributes of an argument may be read, so that the last call is that of NAME.
    for (std::size_t index = start + 1; index < store_index; ++index) {
      if (contains_word(" BINARY_SUBSCR LOAD_ATTR LOAD_METHOD ", instructions_[index].operation) &&
          (index == start + 1 || instructions_[index - 1].operation.starts_with("CALL")))
        return {};
    }
    return get_name(instructions_[start].argument, instruction_set->has_global_flag);
  }

  void find_creators() {
    for (std::size_t index = 0; index < instructions_.size(); ++index) {
      const auto [operation, argument] = instructions_[index];
      if (!operation.starts_with("STORE_FAST")) continue;
      // A fused instruction has two variables.
      if (operation != "STORE_FAST") creators_[argument & 15] = "";
      const std::uint32_t variable = operation == "STORE_FAST" ? argument : argument >> 4;
      const std::string creator = variable < parameter_count_ ? "" : find_creator(index);
      if (creators_.try_emplace(variable, creator).first->second != creator)
        creators_[variable] = "";
    }
  }

  // An augmented assignment loads its target first, and a plain one last.
  [[nodiscard]] std::string get_target_creator(std::size_t store_index) const {
    const std::size_t start = find_statement_start(store_index);
    if (start == store_index) return {};
    const bool is_augmented =
        contains_word(" ROT_TWO SWAP ", instructions_[store_index - 1].operation) &&
        contains_word(" COPY DUP_TOP ", instructions_[start + 1].operation);
    const Instruction& load = instructions_[is_augmented ? start : store_index - 1];
    const auto entry = creators_.find(load.argument);
    return load.operation == "LOAD_FAST" && entry != creators_.end() ? entry->second : "";
  }

  void add_load(std::string_view operation, std::uint32_t argument) {
    if (operation == "LOAD_NAME") {
      references_.push_back({PythonUse::Name, {get_name(argument)}});
    } else if (operation == "LOAD_GLOBAL") {
      references_.push_back(
          {PythonUse::Global, {get_name(argument, instruction_set->has_global_flag)}});
    } else if (contains_word(" DELETE_GLOBAL DELETE_NAME LOAD_FROM_DICT_OR_GLOBALS ", operation)) {
      // A deletion uncovers the outer value of a name.
      references_.push_back({PythonUse::Global, {get_name(argument)}});
    } else if (operation.starts_with("LOAD_FAST")) {
      // A fused instruction loads a second variable last.
      if (operation.rfind("LOAD_FAST") > 0) argument &= 15;
      references_.push_back(
          {PythonUse::Variable, {argument < variables_.size() ? variables_[argument] : ""}});
    } else if (operation == "LOAD_DEREF") {
      references_.push_back({PythonUse::Variable, {"self"}});
    } else {
      return;
    }
    is_in_chain_ = true;
  }

  void add_import(std::size_t index) {
    const auto [operation, argument] = instructions_[index];
    if (operation == "IMPORT_FROM")
      references_.push_back({PythonUse::Import, {module_, get_name(argument)}});
    if (operation != "IMPORT_NAME") return;
    module_ = get_name(argument);
    const Instruction next =
        index + 1 < instructions_.size() ? instructions_[index + 1] : Instruction();
    if (next.operation == "STORE_NAME") {
      references_.push_back({PythonUse::ImportAlias, {module_, get_name(next.argument)}});
    } else if (next.operation != "IMPORT_FROM") {
      references_.push_back({PythonUse::Import, {module_}});
    }
  }

  void add_store(std::size_t index) {
    const auto [operation, argument] = instructions_[index];
    const auto follows = [&](std::size_t distance, std::string_view prefix) {
      return index >= distance && instructions_[index - distance].operation.starts_with(prefix);
    };
    if (operation == "STORE_NAME" && !has_jumped_ && !follows(1, "IMPORT_NAME")) {
      references_.push_back({PythonUse::Definition, {get_name(argument)}});
    } else if (operation == "STORE_GLOBAL") {
      references_.push_back({PythonUse::WriteGlobal, {get_name(argument)}});
    } else if (operation == "STORE_DEREF") {
      references_.push_back({PythonUse::WriteClosure});
    } else if (operation == "STORE_ATTR" || operation == "DELETE_ATTR") {
      references_.push_back(
          {PythonUse::WriteAttribute, {get_name(argument)}, get_target_creator(index)});
    } else if ((operation == "STORE_SUBSCR" || operation == "DELETE_SUBSCR") &&
               !follows(2, "LOAD_FAST") && !follows(1, "LOAD_FAST_LOAD_FAST")) {
      references_.push_back({PythonUse::WriteItem});
    }
  }

  std::vector<std::string> names_;
  std::vector<std::string> variables_;
  std::vector<Instruction> instructions_;
  std::size_t parameter_count_;
  std::map<std::uint32_t, std::string> creators_;  // By variable; see PythonReference::creator.
  std::vector<PythonReference> references_;
  std::string module_;  // Of the latest import.
  bool is_in_chain_ = false;
  bool has_jumped_ = false;  // Or a `try` statement has begun.
};

}  // namespace

bool load_instruction_set() {
  constexpr std::size_t kOpcodeCount = 256;
  if (instruction_set != nullptr) return true;
  InstructionSet loaded{
      Object(python.import_module("opcode")).get_attribute("opname").list_texts()};
  loaded.has_global_flag = std::ranges::count(loaded.names, "CACHE") > 0;
  loaded.has_attribute_flag = std::ranges::count(loaded.names, "END_FOR") > 0;
  if (loaded.names.size() < kOpcodeCount) return false;
  instruction_set = new InstructionSet(std::move(loaded));
  return true;
}

std::vector<PythonReference> list_references(const Object& code) {
  return ReferenceDecoder(code).list_references();
}

std::vector<Object> list_nested_code(const Object& code) {
  std::vector<Object> constants = code.get_attribute("co_consts").list_items();
  const Object code_type = code.get_type();
  std::erase_if(constants, [&](const Object& value) { return value.get_type() != code_type; });
  return constants;
}

}  // namespace tocsin::hooks
