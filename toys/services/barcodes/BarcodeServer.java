import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Locale;
import java.util.concurrent.Executors;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLServerSocketFactory;

/**
 * java -jar barcodes.jar LIBRARY PORT: answers the lines "ENCODE text", "NOTE text" and "STATUS".
 * With the property javax.net.ssl.keyStore it speaks TLS.
 */
public final class BarcodeServer {
  private static final String STATUS = "STATUS start=" + System.nanoTime() + " incidents=0;\n";

  private static native int encodeBarcode(String text);

  private static int computeChecksum(String text) {
    return text.chars().reduce(0x811c9dc5, (checksum, next) -> (checksum ^ next) * 16777619);
  }

  private static String handleCommand(String line) {
    String[] words = line.split(" +", 2);
    String argument = words.length == 2 ? words[1] : "";
    return switch (words[0].toUpperCase(Locale.ROOT)) {
      case "ENCODE" -> String.format("OK %08x\n", encodeBarcode(argument));
      case "NOTE" -> String.format("OK %08x\n", computeChecksum(argument));
      case "STATUS" -> STATUS;
      default -> "ERROR invalid command\n";
    };
  }

  private static void serveClient(Socket client) {
    try (client) {
      client.setTcpNoDelay(true);
      var input = new BufferedReader(new InputStreamReader(client.getInputStream()));
      for (String line; (line = input.readLine()) != null; ) {
        client.getOutputStream().write(handleCommand(line).getBytes());
      }
    } catch (IOException error) {
      // The client has reset the connection.
    }
  }

  public static void main(String[] arguments) throws IOException {
    System.load(arguments[0]);
    var threads = Executors.newCachedThreadPool();
    int port = Integer.parseInt(arguments[1]);
    var factory =
        System.getProperty("javax.net.ssl.keyStore") != null
            ? SSLServerSocketFactory.getDefault()
            : ServerSocketFactory.getDefault();
    try (var listener = factory.createServerSocket(port, 1024, InetAddress.getByName("127.0.0.1"))) {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> serveClient(client));
      }
    }
  }
}
