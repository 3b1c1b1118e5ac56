// documentsd (toys/services/documents/main.c) on the JVM. Arguments: PORT [patched]
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;

public class Documents {
  static final Path root = Path.of("toy-files").toAbsolutePath();
  static final long startTime = System.currentTimeMillis();
  static final AtomicInteger incidentCount = new AtomicInteger();
  static boolean isPatched;

  static boolean isOutside(Path path, String directoryName) {
    return !path.normalize().startsWith(root.resolve(directoryName));
  }

  // Planted bug: without isChecked, nothing keeps `name` inside its directory.
  static Path resolveName(String directoryName, String name, boolean isChecked) throws IOException {
    Path path = root.resolve(directoryName).resolve(URLDecoder.decode(name, "UTF-8"));
    if (isChecked && isOutside(path, directoryName)) throw new IOException(name);
    return path;
  }

  static void runCommand(String verb, String name, byte[] content) throws IOException {
    switch (verb) {
      case "STORE", "DIRECT", "MOVE" -> {
        Path path = resolveName("uploads", name, isPatched);
        if (verb.equals("MOVE")) {
          Path part = Files.write(root.resolve("uploads/part-" + System.nanoTime()), content);
          Files.move(part, path, StandardCopyOption.ATOMIC_MOVE);
        } else {
          Files.write(path, content);
        }
        if (isOutside(path, "uploads")) incidentCount.incrementAndGet();
      }
      case "LOAD" -> {
        Path path = resolveName("plugins", name.concat(".so"), isPatched);
        System.load(path.toString());
        if (isOutside(path, "plugins")) incidentCount.incrementAndGet();
      }
      case "EXPORT" -> Files.write(resolveName("exports", name, true), content);
      case "REPORT" -> Files.write(
          Files.createDirectories(root.resolve("reports/" + Integer.parseInt(name)))
              .resolve("report.txt"),
          content);
      case "READ" -> Files.readAllBytes(resolveName("uploads", name, true));
      default -> System.loadLibrary("prefs");
    }
  }

  static void serveClient(Socket socket) {
    try (socket) {
      var lines = new BufferedReader(new InputStreamReader(socket.getInputStream()));
      for (String line; (line = lines.readLine()) != null; ) {
        String[] words = line.concat("  ").split(" ", -1);
        String reply = "OK\n";
        try {
          if (words[0].equals("STATUS")) {
            reply = "STATUS start=" + startTime + " incidents=" + incidentCount + ";\n";
          } else {
            runCommand(words[0].toUpperCase(), words[1], HexFormat.of().parseHex(words[2]));
          }
        } catch (IOException | RuntimeException | UnsatisfiedLinkError error) {
          reply = "ERROR\n";
        }
        socket.getOutputStream().write(reply.getBytes());
      }
    } catch (IOException error) {
      // The client has reset the connection.
    }
  }

  public static void main(String[] arguments) throws IOException {
    isPatched = arguments.length > 1;
    var listener =
        new ServerSocket(Integer.parseInt(arguments[0]), 128, InetAddress.getLoopbackAddress());
    while (true) {
      Socket socket = listener.accept();
      new Thread(() -> serveClient(socket)).start();
    }
  }
}
