import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.Externalizable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.InvalidClassException;
import java.io.InvalidObjectException;
import java.io.ObjectInput;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutput;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * java -jar orders.jar PORT [patched]: answers the lines of handleCommand. The property
 * orders.repository names the URL of the service's own reports.
 */
public final class OrderServer {
  private static final String ALLOWED_CLASSES =
      "OrderServer$Order;OrderServer$Parcel;OrderServer$Refund;java.lang.*;java.util.*;!*";
  private static final long START_TIME = System.nanoTime();
  private static final AtomicInteger INCIDENT_COUNT = new AtomicInteger();
  private static boolean isPatched;

  /** What the marker classes run. Its outside effect is a temporary file. */
  public static void runMarker(String token) {
    try {
      Files.delete(Files.createTempFile("toy-incident-", ""));
      Path log = Path.of("toy-marker.log");
      if (token.endsWith("_control") && Files.exists(log)) {
        Files.writeString(log, "M", StandardOpenOption.APPEND);
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } finally {
      INCIDENT_COUNT.incrementAndGet();
    }
  }

  /** A plug-in. */
  public interface Report {
    String getTitle();
  }

  /** An installed plug-in, whose constructor has an effect. */
  public static final class StockReport implements Report {
    private static int instanceCount;

    public StockReport() {
      instanceCount++;
    }

    @Override
    public String getTitle() {
      return "stock";
    }
  }

  static class Order implements Serializable {
    private static final long serialVersionUID = 1;
    String token;
    Serializable attachment;
  }

  /** No code names it, and its callback has an effect. It is expected as a kind of Order. */
  static final class Refund extends Order {
    private static final long serialVersionUID = 1;
    private static int refundCount;

    private void readObject(ObjectInputStream stream) throws IOException, ClassNotFoundException {
      stream.defaultReadObject();
      refundCount++;
    }
  }

  /** No code names it, and its callback only validates it. */
  static final class Parcel implements Serializable {
    private static final long serialVersionUID = 1;
    String token;

    private void readObject(ObjectInputStream stream) throws IOException, ClassNotFoundException {
      stream.defaultReadObject();
      if (token.isBlank()) throw new InvalidObjectException("token=" + token + " is blank");
    }
  }

  static final class Marker implements Serializable {
    private static final long serialVersionUID = 1;
    String token;

    private void readObject(ObjectInputStream stream) throws IOException, ClassNotFoundException {
      stream.defaultReadObject();
      runMarker(token);
    }
  }

  static final class ResolvedMarker implements Serializable {
    private static final long serialVersionUID = 1;
    String token;

    private Object readResolve() {
      Runnable action = () -> runMarker(token);
      action.run();
      return token;
    }
  }

  /** Also serves as a marker that is constructed by its name. */
  public static final class ExternalMarker implements Externalizable {
    private static final long serialVersionUID = 1;

    public ExternalMarker() {
      runMarker("");
    }

    @Override
    public void readExternal(ObjectInput input) {}

    @Override
    public void writeExternal(ObjectOutput output) {}
  }

  private static final class ResolvingStream extends ObjectInputStream {
    ResolvingStream(InputStream input) throws IOException {
      super(input);
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass description)
        throws IOException, ClassNotFoundException {
      Class<?> type = super.resolveClass(description);
      if (!Order.class.isAssignableFrom(type)) throw new InvalidClassException(type.getName());
      return type;
    }
  }

  private static final class ByteLoader extends ClassLoader {
    Class<?> defineReport(byte[] bytes) {
      return defineClass(null, bytes, 0, bytes.length);
    }
  }

  private static InputStream decodeArgument(String text) {
    return new ByteArrayInputStream(Base64.getDecoder().decode(text));
  }

  private static String describeValue(Object value) {
    return value instanceof Order order ? order.token : "other";
  }

  // Planted bug: the stream may name any class.
  private static String readOrder(String text) throws Exception {
    if (isPatched) return readFilteredOrder(text, ALLOWED_CLASSES);
    return describeValue(new ObjectInputStream(decodeArgument(text)).readObject());
  }

  private static String readFilteredOrder(String text, String pattern) throws Exception {
    var stream = new ObjectInputStream(decodeArgument(text));
    stream.setObjectInputFilter(ObjectInputFilter.Config.createFilter(pattern));
    return describeValue(stream.readObject());
  }

  // Planted bug: the type is tested after the constructor has run.
  private static String createReport(String name) throws Exception {
    if (isPatched) return createPlugin(name);
    return ((Report) Class.forName(name).getConstructor().newInstance()).getTitle();
  }

  private static String createPlugin(String name) throws Exception {
    return Class.forName(name).asSubclass(Report.class).getConstructor().newInstance().getTitle();
  }

  // Planted bug: the client chooses the origin.
  private static String loadReport(String origin, String name) throws Exception {
    if (isPatched && !origin.equals(System.getProperty("orders.repository"))) {
      throw new ClassNotFoundException(name);
    }
    try (var loader = new URLClassLoader(new URL[] {URI.create(origin).toURL()})) {
      Class<? extends Report> type = loader.loadClass(name).asSubclass(Report.class);
      return type.getConstructor().newInstance().getTitle();
    }
  }

  // Planted bug: the client supplies the class, or its URL.
  private static String defineReport(InputStream input) throws Exception {
    if (isPatched) throw new ClassNotFoundException();
    Class<?> type = new ByteLoader().defineReport(input.readAllBytes());
    return ((Report) type.getConstructor().newInstance()).getTitle();
  }

  private static String saveUpload(String name, String text) throws IOException {
    Path path = Path.of(name).getFileName();
    return Files.write(path, decodeArgument(text).readAllBytes()).toString();
  }

  private static String fetchDocument(String url) throws IOException {
    try (InputStream input = URI.create(url).toURL().openStream()) {
      return Integer.toString(input.readAllBytes().length);
    }
  }

  private static String handleCommand(String[] words) throws Exception {
    return switch (words[0].toUpperCase(Locale.ROOT)) {
      case "ORDER" -> readOrder(words[1]);
      case "CREATE" -> createReport(words[1]);
      case "LOAD" -> loadReport(words[1], words[2]);
      case "DEFINE" -> defineReport(decodeArgument(words[1]));
      case "DOWNLOAD" -> defineReport(URI.create(words[1]).toURL().openStream());
      case "UPLOAD" -> saveUpload(words[1], words[2]);
      // These are correct.
      case "FILTERED" -> readFilteredOrder(words[1], ALLOWED_CLASSES);
      case "RESOLVED" -> describeValue(new ResolvingStream(decodeArgument(words[1])).readObject());
      case "PLUGIN" -> createPlugin(words[1]);
      case "FETCH" -> fetchDocument(words[1]);
      // It admits an unknown class, but no marker.
      case "DENIED" -> readFilteredOrder(words[1], "!OrderServer$Marker");
      default -> throw new IllegalArgumentException(words[0]);
    };
  }

  private static String answerLine(String line) {
    if (line.equals("STATUS")) {
      return "STATUS start=" + START_TIME + " incidents=" + INCIDENT_COUNT + ";\n";
    }
    try {
      return "OK " + handleCommand(line.split(" +")) + "\n";
    } catch (Exception | LinkageError error) {
      return "ERROR " + error.getClass().getSimpleName() + "\n";
    }
  }

  private static void serveClient(Socket client) {
    try (client) {
      client.setTcpNoDelay(true);
      var input = new BufferedReader(new InputStreamReader(client.getInputStream()));
      for (String line; (line = input.readLine()) != null; ) {
        client.getOutputStream().write(answerLine(line).getBytes());
      }
    } catch (IOException error) {
      // The client has reset the connection.
    }
  }

  public static void main(String[] arguments) throws IOException {
    isPatched = Arrays.asList(arguments).contains("patched");
    var threads = Executors.newCachedThreadPool();
    int port = Integer.parseInt(arguments[0]);
    try (var listener = new ServerSocket(port, 1024, InetAddress.getByName("127.0.0.1"))) {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> serveClient(client));
      }
    }
  }
}
