package dev.deltaforge.server.http;

import dev.deltaforge.store.log.CoalescedCall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks Linux which user has the other end of a connection on loopback. */
final class SocketOwners {
  private static final List<Path> TABLES =
      Stream.of("/proc/net/tcp6", "/proc/net/tcp").map(Path::of).filter(Files::exists).toList();

  /** A table that changes while it is read may skip a row. */
  private static final int READS = 3;

  private static final int LOCAL = 1;
  private static final int REMOTE = 2;
  private static final int UID = 7;
  private static final int INODE = 9;
  private static final int PORT_DIGITS = 4;

  /** The table grows with the connections, so those that come together share one reading. */
  private static final CoalescedCall<Ends, Set<Ends>> LOOKS =
      new CoalescedCall<>(SocketOwners::ofOwnUserAmong);

  record Ends(InetSocketAddress client, InetSocketAddress server) {}

  private SocketOwners() {}

  /** Only Linux tells. */
  static boolean areKnown() {
    return !TABLES.isEmpty();
  }

  /** Returns whether the client is root or this process's user. */
  static boolean isOwnUser(InetSocketAddress client, InetSocketAddress server) {
    var ends = new Ends(client, server);
    return LOOKS.join(ends).contains(ends);
  }

  private static Set<Ends> ofOwnUserAmong(List<Ends> asked) {
    Set<Ends> unknown = new HashSet<>(asked);
    Map<Ends, Long> owners = new HashMap<>();
    try {
      for (int read = 0; read < READS * TABLES.size() && !unknown.isEmpty(); read++) {
        try (Stream<String> rows = Files.lines(TABLES.get(read % TABLES.size()))) {
          owners.putAll(ownersIn(rows, unknown));
        }
        unknown.removeAll(owners.keySet());
      }
      long own = ownUser();
      owners.values().removeIf(owner -> owner != 0 && owner != own);
      return owners.keySet();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A socket that its program has closed has no inode, and may be listed as root's. */
  static Map<Ends, Long> ownersIn(Stream<String> rows, Set<Ends> wanted) {
    Set<String> ports =
        wanted.stream()
            .map(it -> HexFormat.of().withUpperCase().toHexDigits((short) it.client.getPort()))
            .collect(Collectors.toSet());
    Map<Ends, Long> owners = new HashMap<>();
    for (var each = rows.iterator(); owners.size() < wanted.size() && each.hasNext(); ) {
      String line = each.next();
      int port = line.indexOf(':', line.indexOf(':') + 1) + 1;
      if (port > 0 && ports.contains(line.substring(port, port + PORT_DIGITS))) {
        String[] row = line.strip().split(" +", -1);
        var ends = new Ends(address(row[LOCAL]), address(row[REMOTE]));
        if (wanted.contains(ends) && (!row[INODE].equals("0") || !row[UID].equals("0"))) {
          owners.putIfAbsent(ends, Long.valueOf(row[UID]));
        }
      }
    }
    return owners;
  }

  private static long ownUser() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      String ids = lines.filter(line -> line.startsWith("Uid:")).findFirst().orElseThrow();
      return Long.parseLong(ids.substring(ids.lastIndexOf('\t') + 1));
    }
  }

  /** The host is written as words of 32 bits, in the processor's byte order. */
  private static InetSocketAddress address(String text) {
    int colon = text.indexOf(':');
    ByteBuffer host = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int at = 0; at < colon; at += 8) {
      host.putInt(HexFormat.fromHexDigits(text, at, at + 8));
    }
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(host.array()),
          HexFormat.fromHexDigits(text, colon + 1, text.length()));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
