// Every program is linked with --wrap=main, so that main() runs in the environment that it has on
// Linux: UTF-8 arguments and output, no translation of line ends, and usable sockets.
#include <fcntl.h>
#include <io.h>

#include "platform/child_process.h"
#include "platform/windows/process/process_launch.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" int __real_main(int argument_count, char** arguments);

extern "C" int __wrap_main() {
  // Neither the current directory nor PATH may supply a library, and no error may open a dialog.
  SetDefaultDllDirectories(LOAD_LIBRARY_SEARCH_SYSTEM32);
  SetErrorMode(SEM_FAILCRITICALERRORS | SEM_NOGPFAULTERRORBOX);
  WSADATA winsock{};
  WSAStartup(MAKEWORD(2, 2), &winsock);
  SetConsoleOutputCP(CP_UTF8);
  for (std::FILE* stream : {stdin, stdout, stderr}) _setmode(_fileno(stream), _O_BINARY);
  const std::vector<std::string> arguments = tocsin::split_command_line(GetCommandLineW());
  return __real_main(static_cast<int>(arguments.size()),
                     tocsin::make_c_string_array(arguments).data());
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
