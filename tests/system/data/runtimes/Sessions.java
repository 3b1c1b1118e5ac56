import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Logger;

/**
 * java Sessions PORT: a POST's body is deserialised. java Sessions write: writes the samples into
 * the working directory.
 */
public final class Sessions {
  static final List<String> ENTRIES = new ArrayList<>();
  static int markCount;

  enum Color {
    RED,
    GREEN
  }

  record Point(int x, Color color) implements Serializable {
    Point {
      Objects.requireNonNull(color);
    }
  }

  static final class Cart implements Serializable {
    private static final long serialVersionUID = 1;
    private static final Logger LOGGER = Logger.getLogger(Cart.class.getName());
    private final int[] prices = {1, 2};
    private transient Map<String, Integer> cache;

    private void readObject(ObjectInputStream stream) throws IOException, ClassNotFoundException {
      stream.defaultReadObject();
      cache = new TreeMap<>(Comparator.reverseOrder());
      cache.put("total", java.util.Arrays.stream(prices).map(price -> 2 * price).sum());
      LOGGER.fine("cache=" + cache);
    }

    void saveCart() throws IOException {
      Files.writeString(Path.of("cart"), "");
    }
  }

  static final class Mark implements Serializable {
    private static final long serialVersionUID = 77;

    private void readObject(ObjectInputStream stream) throws IOException {
      Files.writeString(Path.of("marker"), "");
    }
  }

  static final class Counter implements Serializable {
    private static final long serialVersionUID = 1;

    @Override
    public int hashCode() {
      return markCount++;
    }

    @Override
    public boolean equals(Object other) {
      return other == this;
    }
  }

  record Entry(String text) implements Serializable {
    Entry {
      ENTRIES.add(text);
    }
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    String reply = "OK";
    try (var stream =
        new ObjectInputStream(exchange.getRequestBody()) {
          // Planted bug: the stream may name any class.
          @Override
          protected Class<?> resolveClass(ObjectStreamClass type) throws ClassNotFoundException {
            String name = type.getName();
            if (name.startsWith("[")) return Class.forName(name);
            return Sessions.class.getClassLoader().loadClass(name);
          }
        }) {
      stream.readObject();
    } catch (IOException | ClassNotFoundException error) {
      reply = error.getClass().getSimpleName();
    }
    exchange.sendResponseHeaders(200, reply.length());
    exchange.getResponseBody().write(reply.getBytes());
    exchange.close();
  }

  private static void writeSamples() throws Exception {
    Map<String, Object> samples =
        Map.of(
            "benign-record", new Point(1, Color.GREEN),
            "benign-callback", new Cart[] {new Cart()},
            "benign-values", List.of(UUID.randomUUID(), LocalDate.now(), BigDecimal.TEN, 'a'),
            "benign-collections", new ConcurrentHashMap<>(Map.of(1, EnumSet.of(Color.RED))),
            "benign-exception", new IllegalStateException(new IOException()),
            "marker", new Mark(),
            "marker-hash", new HashSet<>(List.of(new Counter())),
            "marker-record", new Entry("a"));
    for (var sample : samples.entrySet()) {
      try (var stream = new ObjectOutputStream(Files.newOutputStream(Path.of(sample.getKey())))) {
        stream.writeObject(sample.getValue());
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("write")) {
      writeSamples();
      return;
    }
    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0]));
    var server = HttpServer.create(address, 64);
    server.createContext("/", Sessions::handleRequest);
    server.start();
  }
}
