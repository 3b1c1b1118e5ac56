// The library that the self-test loads and uploads.
__declspec(dllexport) void run_marker(void) {}
