#include "effects/script_injection/linux/library/python_policy.h"

#include <map>

#include "effects/runtime_hooks/linux/library/local_file.h"
#include "effects/runtime_hooks/linux/library/symbols.h"

namespace tocsin::hooks {
namespace {

constexpr int kTemplateFrameCount = 4;

bool is_module_namespace(const Object& names) {
  return names.find_entry("__spec__") || names.find_entry("__loader__");
}

void add_literals(const Object& value, TemplateNames& names) {
  names.add_literal(value.get_text());
  const Object items = value.get_type_name() == "code" ? value.get_attribute("co_consts") : value;
  if (items.get_type_name() != "tuple") return;
  for (const Object& item : items.list_items()) add_literals(item, names);
}

// A variable may hold a client's text, so the literals come from the source file. Compiling that
// with optimize=2 omits its documentation.
TemplateNames list_template_names(const Object& code) {
  const std::string path = code.get_attribute("co_filename").get_text();
  const std::string source = read_local_file(path);
  const Object compile = Object(python.import_module("builtins")).get_attribute("compile");
  TemplateNames names;
  add_literals(source.empty() ? code
                              : Object(python.call_function(compile.get(), "yssiii", source.c_str(),
                                                            path.c_str(), "exec", 0, 1, 2)),
               names);
  return names;
}

bool is_template_name(Object frame, const std::string& name) {
  static auto& names_by_path =
      *new std::map<std::string, TemplateNames>;  // Threads outlive exit().
  for (int count = 0; frame && count < kTemplateFrameCount; ++count) {
    const Object code = frame.get_attribute("f_code");
    const std::string path = code.get_attribute("co_filename").get_text();
    // The frames of evaluated text and of a framework supply no template.
    if (!path.starts_with('<') && (count == 0 || path.find("/lib/python") == std::string::npos)) {
      if (!names_by_path.contains(path)) names_by_path.emplace(path, list_template_names(code));
      if (names_by_path.at(path).contains(name)) return true;
    }
    frame = frame.get_attribute("f_back");
  }
  return false;
}

class EvaluationCheck {
 public:
  explicit EvaluationCheck(const PythonEvaluation& evaluation) : evaluation_(evaluation) {}

  std::vector<std::string> list_violations() {
    check_code(evaluation_.code, true);
    if (violations_.get_names().empty()) return {};
    for (const Object& constant : evaluation_.code.get_attribute("co_consts").list_items()) {
      const std::string text = constant.get_text();
      if (!text.empty() && std::ranges::all_of(text, is_identifier_byte)) last_literal_ = text;
    }
    for (const std::string& name : {last_attribute_, last_literal_}) {
      if (!name.empty()) violations_.add_name(name);
    }
    return violations_.get_names();
  }

 private:
  void add_violation(const NameChain& chain) {
    if (!is_template_name(evaluation_.caller, join_chain(chain)))
      violations_.add_name(chain.front());
  }

  // Returns the value of a name, and whether the caller has supplied it for this evaluation.
  [[nodiscard]] std::pair<Object, bool> find_name(const std::string& name,
                                                  bool may_be_local) const {
    const auto& [code, globals, locals, caller] = evaluation_;
    if (may_be_local && locals != globals) {
      // Without a mapping of its own, eval exposes the caller's variables.
      Object value = locals.find_entry(name);
      if (!locals.is_dictionary() && locals.get_type_name() == "FrameLocalsProxy")
        value = Object(python.call_function(locals.get_attribute("get").get(), "s", name.c_str()));
      if (value && (locals.is_dictionary() || value.get() != python.none)) {
        const auto variables =
            caller.get_attribute("f_code").get_attribute("co_varnames").list_texts();
        return {value, !is_module_namespace(locals) && (!is_module_namespace(globals) ||
                                                        std::ranges::count(variables, name) == 0)};
      }
    }
    const Object builtins = globals.find_entry("__builtins__");
    const bool is_supplied = globals.find_entry(name)
                                 ? !is_module_namespace(globals) && name != "__builtins__"
                                 : builtins.is_dictionary() && !is_module_namespace(builtins);
    return {find_global(globals, name), is_supplied};
  }

  void check_name(const NameChain& chain, bool may_be_local) {
    if (const auto alias = module_aliases_.find(chain.front()); alias != module_aliases_.end()) {
      if (!is_pure_import(alias->second, chain)) add_violation(chain);
    }
    const auto [value, is_supplied] = find_name(chain.front(), may_be_local);
    // A module that the caller supplies still has others among its attributes.
    const bool is_granted =
        is_supplied &&
        (value.get_type_name() != "module" ||
         (chain.size() == 2 &&
          value.get_attribute("__dict__").find_entry(chain[1]).get_type_name() != "module"));
    const bool is_print = chain.front() == "print" && value.get_type_name().starts_with("builtin");
    if (!is_granted && !is_print &&
        (chain.front() == "__builtins__" || !purity_.is_pure_chain(value, chain)))
      add_violation(chain);
  }

  bool is_pure_import(const std::string& module, const NameChain& chain) {
    return is_pure_module(module) &&
           purity_.is_pure_chain(Object(python.import_module(module.c_str())), chain);
  }

  void check_attributes(const PythonReference& reference) {
    const bool has_root =
        reference.use != PythonUse::Attribute && reference.use != PythonUse::WriteAttribute;
    for (std::size_t index = has_root ? 1 : 0; index < reference.chain.size(); ++index) {
      last_attribute_ = reference.chain[index];
      if (is_introspection(last_attribute_)) add_violation({last_attribute_});
    }
  }

  void check_code(const Object& code, bool is_outermost) {
    for (const PythonReference& reference : list_references(code)) {
      const auto& [use, chain, creator] = reference;
      if (use == PythonUse::Definition && is_outermost) {
        defined_names_.insert(chain.front());
      } else if (use == PythonUse::Name) {
        // A class body has a namespace of its own, from which it reads its module's name.
        if (!is_outermost || !defined_names_.contains(chain.front()))
          check_name(chain, is_outermost);
      } else if (use == PythonUse::Global) {
        check_name(chain, false);
      } else if (use == PythonUse::ImportAlias) {
        if (!is_pure_module(chain[0])) add_violation({chain[0]});
        module_aliases_[chain[1]] = chain[0].substr(0, chain[0].find('.'));
        defined_names_.erase(chain[1]);
        continue;
      } else if (use == PythonUse::Import && !is_pure_import(chain.front(), chain)) {
        add_violation({chain.back()});
      }
      check_attributes(reference);
    }
    for (const Object& nested : list_nested_code(code)) check_code(nested, false);
  }

  const PythonEvaluation& evaluation_;
  PurityTest purity_;
  std::set<std::string> defined_names_;
  std::map<std::string, std::string> module_aliases_;
  std::string last_attribute_;
  std::string last_literal_;
  Violations violations_;
};

}  // namespace

std::vector<std::string> list_python_violations(const PythonEvaluation& evaluation) {
  return EvaluationCheck(evaluation).list_violations();
}

}  // namespace tocsin::hooks
