#include "effects/script_injection/linux/library/node_hooks.h"

#include <unistd.h>

#include <map>
#include <utility>

#include "effects/runtime_hooks/linux/library/local_file.h"
#include "effects/runtime_hooks/linux/library/symbols.h"
#include "effects/runtime_hooks/linux/library/tracer_link.h"
#include "effects/script_injection/linux/library/js_lexer.h"
#include "effects/script_injection/linux/library/js_policy.h"
#include "effects/script_injection/linux/library/v8_api.h"

namespace tocsin::hooks {
namespace {

constexpr int kMaxFrameCount = 16;
constexpr std::size_t kTemplateFileCount = 3;

// The text of these two starts a request to the callback. It is a comment if it is evaluated.
constexpr std::string_view kCanaryRequest = "//tocsin canary ";
constexpr std::string_view kScriptRequest = "//tocsin script\n";
constexpr std::string_view kResolver = "__tocsinName=>eval(__tocsinName)";

// Given a resolver and a dotted name, returns "" if the name does not exist. Otherwise it returns
// "+", and then a NUL and the source of each function in the value. No getter runs.
constexpr std::string_view kInspector = R"(((resolve, name) => {
  const [root, ...members] = name.split('.');
  let value;
  try { value = resolve(root); } catch { return ''; }
  const isBuiltin = (object) => object === null || object === Function.prototype ||
    [Object, Array, Map, Set, Date, RegExp, String, Number].some((type) => object === type.prototype);
  for (const member of members) {
    let owner = Object(value) === value ? value : null;
    while (!isBuiltin(owner) && !Object.hasOwn(owner, member)) owner = Object.getPrototypeOf(owner);
    if (isBuiltin(owner)) { if (root === 'this') return '+'; break; }
    const property = Object.getOwnPropertyDescriptor(owner, member);
    value = property.get ?? property.value;
  }
  const pending = new Set([value]);
  let result = '+';
  for (const item of pending) {
    if (Object(item) !== item || isBuiltin(item) || ArrayBuffer.isView(item)) continue;
    if (typeof item === 'function') {
      if (![Math[item.name], Number[item.name], JSON[item.name], Number, String].includes(item))
        result += '\0' + Function.prototype.toString.call(item);
    } else if (pending.size < 512) {
      const keys = Array.isArray(item) ? [0, item.length - 1] : Object.getOwnPropertyNames(item);
      for (const key of keys.slice(0, 256)) {
        const property = Object.getOwnPropertyDescriptor(item, key);
        if (property && key !== 'constructor') pending.add(property.get ?? property.value);
      }
      pending.add(Object.getPrototypeOf(item));
    }
  }
  return result;
}))";

// Each member of the canary is the canary again, so it can replace any name in a call.
constexpr std::string_view kCanaryPlanter = R"(((token, request) => {
  const report = () => ((0, eval)(request + token), canary);
  const canary = new Proxy(function () {}, { get: () => canary, apply: report, construct: report });
  globalThis[token] = canary;
}))";

// vm.Script finds its native base class anew at each call, so this also affects a function of `vm`
// that the service has already imported. A null context stands for the main one.
constexpr std::string_view kScriptWrapper = R"(((request) => {
  const vm = process.getBuiltinModule?.('vm') ?? process.mainModule?.require('vm');
  const checkSource = (source) => typeof source === 'string' && (0, eval)(request + source);
  const sources = new WeakMap();
  const base = Object.getPrototypeOf(vm.Script);
  Object.setPrototypeOf(vm.Script, new Proxy(base, { construct(target, values, newTarget) {
    const script = Reflect.construct(target, values, newTarget);
    sources.set(script, values[0]);
    return script;
  } }));
  base.prototype.runInContext = new Proxy(base.prototype.runInContext, { apply(run, script, values) {
    if (values[0] === null) checkSource(sources.get(script));
    return Reflect.apply(run, script, values);
  } });
  vm.compileFunction = new Proxy(vm.compileFunction, { apply(compile, receiver, values) {
    const [body, parameters = [], options] = values;
    if (!options?.parsingContext) checkSource(`(function anonymous(${parameters}\n) {\n${body}\n})`);
    return Reflect.apply(compile, receiver, values);
  } });
}))";

struct Evaluation {
  std::string source;
  std::string site;
  std::vector<std::string> script_paths;
};

// Only the main thread uses it.
struct State {
  std::optional<Evaluation> prefixed;  // Its prefix is about to run.
  std::map<std::string, TemplateNames> names_by_path;
  std::string canary_site;
};
State& get_state() {
  static auto& state = *new State;
  return state;
}

TracerLink& get_link() { return TracerLink::get_instance(HookType::ScriptInjection); }

// Returns std::nullopt unless the policy checks this call.
std::optional<Evaluation> find_evaluation(const V8Access& access, const Policy& policy,
                                          std::string source) {
  Evaluation evaluation{std::move(source)};
  const std::vector<JsFrame> frames = access.read_stack(kMaxFrameCount);
  for (const auto& [name, line_number, is_evaluated] : frames) {
    if (is_evaluated || !has_any_prefix(name, {"/", "file://"})) continue;
    if (evaluation.site.empty()) evaluation.site = format_site(name, std::to_string(line_number));
    if (evaluation.script_paths.size() < kTemplateFileCount &&
        std::ranges::count(evaluation.script_paths, name) == 0)
      evaluation.script_paths.push_back(name);
  }
  if (policy.checks_site(evaluation.site) && !evaluation.site.empty()) return evaluation;
  // Evaluated code can reach the Function constructor by a computed name, and run at another time.
  if (frames.empty() || !frames.front().is_evaluated || policy.fields.front() == kEverySite)
    return std::nullopt;
  evaluation.site = policy.fields.front();
  return evaluation;
}

// Returns true if the evaluation must fail.
bool check_evaluation(const V8Access& access, const Evaluation& evaluation, Handle resolver) {
  Handle inspector = nullptr;
  const auto find_value = [&](const NameChain& chain) {
    if (inspector == nullptr) inspector = access.run_script(kInspector);
    Handle result =
        access.call_function(inspector, {resolver, access.make_text(join_chain(chain))});
    // A value that cannot be inspected counts as a native function.
    if (result == nullptr) return JsValue{true, {"[native code] }"}};
    const std::string text = access.read_text(result);
    JsValue value{!text.empty()};
    for (std::size_t begin = text.find('\0'), end = 0; begin != std::string::npos; begin = end) {
      end = text.find('\0', begin + 1);
      value.function_sources.push_back(text.substr(begin + 1, end - begin - 1));
    }
    return value;
  };
  const auto is_template_name = [&](const std::string& name) {
    return std::ranges::any_of(evaluation.script_paths, [&](const std::string& path) {
      const auto [entry, is_new] = get_state().names_by_path.try_emplace(path);
      if (is_new) entry->second = list_js_template_names(read_local_file(path));
      return entry->second.contains(name);
    });
  };
  const std::vector<std::string> names =
      list_js_violations(evaluation.source, {find_value, is_template_name});
  return !names.empty() && get_link().report_violation(evaluation.site, "", names);
}

// Returns std::nullopt if the text could replace the prefix's eval, which so cannot run.
std::optional<std::string> add_prefix(const std::string& source) {
  const Readings result = split_tokens(source, 16);
  for (const Tokens& tokens : result.readings) {
    for (const Token& token : tokens) {
      if (token.kind == TokenKind::Name && token.text == "eval") return std::nullopt;
    }
  }
  const Tokens& tokens = result.readings.front();
  const bool is_strict = !tokens.empty() && tokens.front().kind == TokenKind::Text &&
                         tokens.front().text == "use strict";
  return std::string(is_strict ? "'use strict';" : "") + "eval(" + std::string(kResolver) + ");" +
         source;
}

CodeGenerationResult check_source(const V8Access& access, const Policy& policy,
                                  std::string source) {
  State& state = get_state();
  const bool is_script = source.starts_with(kScriptRequest);
  const CodeGenerationResult allowed{true, is_script ? access.make_text("") : nullptr};
  if (is_script) source.erase(0, kScriptRequest.size());
  std::optional<Evaluation> evaluation =
      policy.is_empty() ? std::nullopt : find_evaluation(access, policy, std::move(source));
  if (!evaluation) return allowed;
  if (const Fields canary = policy.get_canary(); !canary.empty()) {
    state.canary_site = evaluation->site;
    std::ignore =
        access.call_function(access.run_script(kCanaryPlanter),
                             {access.make_text(canary.front()), access.make_text(kCanaryRequest)});
  }
  if (!is_script && !is_function_source(evaluation->source)) {
    if (const auto prefixed_source = add_prefix(evaluation->source)) {
      state.prefixed = std::move(evaluation);
      return {true, access.make_text(*prefixed_source)};
    }
  }
  return check_evaluation(access, *evaluation, access.run_script(kResolver))
             ? CodeGenerationResult()
             : allowed;
}

CodeGenerationResult handle_code_generation(Handle context, Handle source, bool is_code_like) {
  const HookScope scope;
  if (scope.is_nested()) return {true};
  const CodeGenerationResult own_result = get_node_callback()(context, source, is_code_like);
  const V8Access access(find_isolate());
  State& state = get_state();
  if (V8Access::is_function(source)) {
    const std::optional<Evaluation> evaluation = std::exchange(state.prefixed, std::nullopt);
    if (!evaluation) return own_result;
    return {!check_evaluation(access, *evaluation, source), access.make_text("")};
  }
  std::string text = access.read_text(source);
  if (get_link().is_replica() && text.starts_with(kCanaryRequest))
    get_link().send_request(RequestKind::ReportCanary, {state.canary_site, text});
  if (text.empty() || (!own_result.is_allowed && !text.starts_with(kScriptRequest)))
    return own_result;
  return check_source(access, get_link().get_policy(), std::move(text));
}

}  // namespace

InstallResult install_node_hooks() {
  if (!resolve_v8_symbols()) return InstallResult::Unsupported;
  Isolate* const isolate = gettid() == getpid() ? find_isolate() : nullptr;
  if (isolate == nullptr) return InstallResult::NotReady;
  const HandleScope handles(isolate);
  const V8Access access(isolate);
  if (!access.has_context()) return InstallResult::NotReady;
  access.set_callback(handle_code_generation);
  std::ignore =
      access.call_function(access.run_script(kScriptWrapper), {access.make_text(kScriptRequest)});
  return InstallResult::Installed;
}

}  // namespace tocsin::hooks
