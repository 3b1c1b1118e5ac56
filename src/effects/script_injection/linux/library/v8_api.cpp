#include "effects/script_injection/linux/library/v8_api.h"

#include "effects/runtime_hooks/linux/library/symbols.h"

namespace tocsin::hooks {
namespace {

constexpr int kDetailedStackTrace = 0x7f;  // v8::StackTrace::kDetailed

struct Location {
  int line_index;
  int column_index;
};

// A member function takes its object first, and a handle is the address of that object.
struct V8Api {
  Isolate* (*find_isolate)();
  Handle (*get_context)(Isolate*);
  void (*set_callback)(Isolate*, CodeGenerationCallback);
  void (*allow_code_generation)(Handle context, bool);
  void (*open_scope)(void*, Isolate*);
  void (*close_scope)(void*);
  void (*open_try_catch)(void*, Isolate*);
  void (*close_try_catch)(void*);
  bool (*is_function)(Handle);
  bool (*is_name)(Handle);
  bool (*is_symbol)(Handle);
  Handle (*make_text)(Isolate*, const char*, int type, int length);
  int (*get_text_size)(Handle, Isolate*);
  int (*write_text)(Handle, Isolate*, char*, int capacity, int* character_count, int options);
  Handle (*compile_script)(Handle context, Handle source, void* origin);
  Handle (*run_script)(Handle script, Handle context);
  Handle (*call_function)(Handle, Handle context, Handle receiver, int count, Handle* arguments);
  Handle (*get_stack)(Isolate*, int max_frame_count, int options);
  int (*count_frames)(Handle);
  Handle (*get_frame)(Handle, Isolate*, std::uint32_t index);
  Handle (*get_script_name)(Handle);
  Location (*get_location)(Handle);
  bool (*is_evaluated)(Handle);
  CodeGenerationCallback node_callback;
} v8;

}  // namespace

bool resolve_v8_symbols() {
  SymbolResolver resolver;
  resolver.resolve_symbol(v8.find_isolate, "_ZN2v87Isolate13TryGetCurrentEv");
  if (!resolver.is_complete()) return false;
  resolver.resolve_symbol(v8.get_context, "_ZN2v87Isolate17GetCurrentContextEv");
  resolver.resolve_symbol(v8.set_callback,
                          "_ZN2v87Isolate42SetModifyCodeGenerationFromStringsCallbackEPFNS_"
                          "37ModifyCodeGenerationFromStringsResultENS_5LocalINS_7ContextEEENS2_INS_"
                          "5ValueEEEbE");
  resolver.resolve_symbol(v8.allow_code_generation,
                          "_ZN2v87Context30AllowCodeGenerationFromStringsEb");
  resolver.resolve_symbol(v8.open_scope, "_ZN2v811HandleScopeC1EPNS_7IsolateE");
  resolver.resolve_symbol(v8.close_scope, "_ZN2v811HandleScopeD1Ev");
  resolver.resolve_symbol(v8.open_try_catch, "_ZN2v88TryCatchC1EPNS_7IsolateE");
  resolver.resolve_symbol(v8.close_try_catch, "_ZN2v88TryCatchD1Ev");
  resolver.resolve_symbol(v8.is_function, "_ZNK2v85Value10IsFunctionEv");
  resolver.resolve_symbol(v8.is_name, "_ZNK2v85Value6IsNameEv");
  resolver.resolve_symbol(v8.is_symbol, "_ZNK2v85Value8IsSymbolEv");
  resolver.resolve_symbol(v8.make_text,
                          "_ZN2v86String11NewFromUtf8EPNS_7IsolateEPKcNS_13NewStringTypeEi");
  resolver.resolve_symbol(v8.get_text_size, "_ZNK2v86String10Utf8LengthEPNS_7IsolateE");
  resolver.resolve_symbol(v8.write_text, "_ZNK2v86String9WriteUtf8EPNS_7IsolateEPciPii");
  resolver.resolve_symbol(
      v8.compile_script,
      "_ZN2v86Script7CompileENS_5LocalINS_7ContextEEENS1_INS_6StringEEEPNS_12ScriptOriginE");
  resolver.resolve_symbol(v8.run_script, "_ZN2v86Script3RunENS_5LocalINS_7ContextEEE");
  resolver.resolve_symbol(v8.call_function,
                          "_ZN2v88Function4CallENS_5LocalINS_7ContextEEENS1_INS_5ValueEEEiPS5_");
  resolver.resolve_symbol(
      v8.get_stack, "_ZN2v810StackTrace17CurrentStackTraceEPNS_7IsolateEiNS0_17StackTraceOptionsE");
  resolver.resolve_symbol(v8.count_frames, "_ZNK2v810StackTrace13GetFrameCountEv");
  resolver.resolve_symbol(v8.get_frame, "_ZNK2v810StackTrace8GetFrameEPNS_7IsolateEj");
  resolver.resolve_symbol(v8.get_script_name, "_ZNK2v810StackFrame13GetScriptNameEv");
  resolver.resolve_symbol(v8.get_location, "_ZNK2v810StackFrame11GetLocationEv");
  resolver.resolve_symbol(v8.is_evaluated, "_ZNK2v810StackFrame6IsEvalEv");
  resolver.resolve_symbol(v8.node_callback,
                          "_ZN4node31ModifyCodeGenerationFromStringsEN2v85LocalINS0_7ContextEEENS1_"
                          "INS0_5ValueEEEb");
  return resolver.is_complete();
}

Isolate* find_isolate() { return v8.find_isolate(); }
CodeGenerationCallback get_node_callback() { return v8.node_callback; }

V8Access::V8Access(Isolate* isolate) : isolate_(isolate), context_(v8.get_context(isolate)) {
  v8.open_try_catch(try_catch_, isolate);
}

V8Access::~V8Access() { v8.close_try_catch(try_catch_); }

void V8Access::set_callback(CodeGenerationCallback callback) const {
  v8.set_callback(isolate_, callback);
  v8.allow_code_generation(context_, false);
}

bool V8Access::is_function(Handle value) { return value != nullptr && v8.is_function(value); }

Handle V8Access::make_text(std::string_view text) const {
  return v8.make_text(isolate_, text.data(), 0, static_cast<int>(text.size()));
}

std::string V8Access::read_text(Handle value) const {
  if (value == nullptr || !v8.is_name(value) || v8.is_symbol(value)) return "";
  std::string text(v8.get_text_size(value, isolate_), '\0');
  v8.write_text(value, isolate_, text.data(), static_cast<int>(text.size()), nullptr, 0);
  return text;
}

Handle V8Access::run_script(std::string_view source) const {
  Handle script = v8.compile_script(context_, make_text(source), nullptr);
  return script == nullptr ? nullptr : v8.run_script(script, context_);
}

Handle V8Access::call_function(Handle function, std::vector<Handle> arguments) const {
  if (!is_function(function) || std::ranges::count(arguments, nullptr) > 0) return nullptr;
  return v8.call_function(function, context_, function, static_cast<int>(arguments.size()),
                          arguments.data());
}

std::vector<JsFrame> V8Access::read_stack(int max_frame_count) const {
  Handle stack = v8.get_stack(isolate_, max_frame_count, kDetailedStackTrace);
  std::vector<JsFrame> frames(v8.count_frames(stack));
  for (std::uint32_t index = 0; index < frames.size(); ++index) {
    Handle frame = v8.get_frame(stack, isolate_, index);
    frames[index] = {read_text(v8.get_script_name(frame)), v8.get_location(frame).line_index + 1,
                     v8.is_evaluated(frame)};
  }
  return frames;
}

HandleScope::HandleScope(Isolate* isolate) { v8.open_scope(scope_, isolate); }
HandleScope::~HandleScope() { v8.close_scope(scope_); }

}  // namespace tocsin::hooks
