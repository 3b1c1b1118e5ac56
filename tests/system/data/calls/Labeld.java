// The toy of labeld.c in Java, which starts each program through jspawnhelper.
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

public class Labeld {
  private static final AtomicInteger jobCount = new AtomicInteger();

  private static String handleRequest(String line) {
    String script = "echo job" + jobCount.incrementAndGet() + " | cut -c -3";
    if (line.startsWith("LABEL ")) script = "echo " + line.substring(6);
    String[] shell = {"/bin/sh", "-c", script};
    try {
      Process process = new ProcessBuilder(line.equals("SYSTEM") ? new String[] {"uname"} : shell).start();
      return "OK " + new String(process.getInputStream().readAllBytes()).replace('\n', ' ') + "\n";
    } catch (IOException error) {
      return "FAILED\n";
    }
  }

  private static void serveClient(Socket client) {
    try (client) {
      BufferedReader input = new BufferedReader(new InputStreamReader(client.getInputStream()));
      for (String line; (line = input.readLine()) != null; ) {
        client.getOutputStream().write(handleRequest(line).getBytes());
      }
    } catch (IOException error) {
      // The client has reset its connection.
    }
  }

  public static void main(String[] arguments) throws IOException {
    int port = Integer.parseInt(arguments[0]);
    ServerSocket listener = new ServerSocket(port, 128, InetAddress.getLoopbackAddress());
    while (true) {
      Socket client = listener.accept();
      new Thread(() -> serveClient(client)).start();
    }
  }
}
