package dev.deltaforge.server.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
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

  private SocketOwners() {}

  /** Only Linux tells. */
  static boolean areKnown() {
    return !TABLES.isEmpty();
  }

  /** Returns whether the client is root or this process's user. */
  static boolean isOwnUser(InetSocketAddress client, InetSocketAddress server) {
    try {
      for (int read = 0; read < READS; read++) {
        for (Path table : TABLES) {
          try (Stream<String> rows = Files.lines(table)) {
            Optional<Long> owner = ownerIn(rows, client, server);
            if (owner.isPresent()) {
              return owner.get() == 0 || owner.get() == ownUser();
            }
          }
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A socket that its program has closed has no inode, and may be listed as root's. */
  static Optional<Long> ownerIn(
      Stream<String> rows, InetSocketAddress client, InetSocketAddress server) {
    String port = ":" + HexFormat.of().withUpperCase().toHexDigits((short) client.getPort()) + " ";
    return rows.filter(row -> row.contains(port))
        .map(row -> row.strip().split(" +", -1))
        .filter(row -> address(row[LOCAL]).equals(client) && address(row[REMOTE]).equals(server))
        .filter(row -> !row[INODE].equals("0") || !row[UID].equals("0"))
        .map(row -> Long.valueOf(row[UID]))
        .findFirst();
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
