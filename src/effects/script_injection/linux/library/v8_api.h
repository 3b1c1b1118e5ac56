#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <vector>

// The functions of V8's embedder API that the hooks use, in Node 18 and later. None is inline, so
// none depends on the layout of a V8 version.
namespace tocsin::hooks {

struct Isolate;
struct HandleSlot;
using Handle = HandleSlot*;  // A v8::Local or v8::MaybeLocal of any type. Null is empty.

// v8::ModifyCodeGenerationFromStringsResult
struct CodeGenerationResult {
  bool is_allowed = false;
  Handle modified_source = nullptr;
};
using CodeGenerationCallback = CodeGenerationResult (*)(Handle context, Handle source,
                                                        bool is_code_like);

struct JsFrame {
  std::string script_name;
  int line_number = 0;
  bool is_evaluated = false;
};

[[nodiscard]] bool resolve_v8_symbols();
// Returns null unless the calling thread has entered an isolate.
[[nodiscard]] Isolate* find_isolate();
// Node's own callback, which refuses what the context's options forbid.
[[nodiscard]] CodeGenerationCallback get_node_callback();

// Uses the current context of an isolate. Results are valid in the caller's handle scope. A
// JavaScript exception gives an empty result.
class V8Access {
 public:
  explicit V8Access(Isolate* isolate);
  V8Access(const V8Access&) = delete;
  V8Access& operator=(const V8Access&) = delete;
  ~V8Access();

  [[nodiscard]] bool has_context() const { return context_ != nullptr; }
  // Has V8 consult the callback for each eval and Function of the current context.
  void set_callback(CodeGenerationCallback callback) const;

  [[nodiscard]] static bool is_function(Handle value);
  [[nodiscard]] Handle make_text(std::string_view text) const;
  // Empty unless the value is a string.
  [[nodiscard]] std::string read_text(Handle value) const;
  [[nodiscard]] Handle run_script(std::string_view source) const;
  [[nodiscard]] Handle call_function(Handle function, std::vector<Handle> arguments) const;
  [[nodiscard]] std::vector<JsFrame> read_stack(int max_frame_count) const;

 private:
  Isolate* isolate_;
  Handle context_;
  alignas(16) char try_catch_[128] = {};
};

// A v8::HandleScope, for code that V8 has not called.
class HandleScope {
 public:
  explicit HandleScope(Isolate* isolate);
  HandleScope(const HandleScope&) = delete;
  HandleScope& operator=(const HandleScope&) = delete;
  ~HandleScope();

 private:
  alignas(16) char scope_[64] = {};
};

}  // namespace tocsin::hooks
