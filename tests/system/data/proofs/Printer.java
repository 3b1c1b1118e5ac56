import java.io.*;
import java.net.*;

// A command injection in a service that also runs a program of its own.
public class Printer {
  static int runProgram(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor();
  }

  static int handleRequest(String line) throws Exception {
    if (line.equals("SYSTEM")) return runProgram("/usr/bin/uname");
    return runProgram("/bin/sh", "-c", "echo " + line); // Planted bug: the line is not quoted.
  }

  public static void main(String[] arguments) throws Exception {
    var address = InetAddress.getLoopbackAddress();
    var listener = new ServerSocket(Integer.parseInt(arguments[0]), 64, address);
    while (true) {
      try (var connection = listener.accept()) {
        var input = new BufferedReader(new InputStreamReader(connection.getInputStream()));
        for (String line; (line = input.readLine()) != null;)
          connection.getOutputStream().write(
              "EXIT ".concat(String.valueOf(handleRequest(line))).concat("\n").getBytes());
      } catch (IOException error) {
        // The next client is served.
      }
    }
  }
}
