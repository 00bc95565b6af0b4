package dev.deltaforge.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a line its <em>handle</em>: 8 bytes of a hash of its key, and 16 of a hash of all its
 * declared fields as they are written. Both are salted, so a page's author cannot search for an
 * edit that keeps them. For one thread.
 *
 * <p>It also makes the line's <em>stub</em>, which is sent if the record is omitted. The stub keeps
 * the key, and any undeclared member that might be malformed, so that the server refuses the same
 * batches as it would if they were sent whole.
 */
final class RecordHasher {
  static final int HANDLE = 24;

  /** An input, as {@code GET /v1/inputs} describes it. */
  record Input(
      String name, List<String> fields, List<String> key, String deleteMarker, String format) {}

  private final List<byte[]> quotedNames;
  private final int keyFields;
  private final byte[] salt;
  private final MessageDigest keyHash = sha256();
  private final MessageDigest recordHash = sha256();
  private final JsonMembers members = new JsonMembers();
  private final ByteArrayOutputStream stub = new ByteArrayOutputStream();

  RecordHasher(Input input, byte[] secret) {
    quotedNames =
        Stream.concat(input.fields().stream(), Stream.of(input.deleteMarker()))
            .map(name -> ('"' + name + '"').getBytes(UTF_8))
            .toList();
    keyFields = input.key().size();
    recordHash.update(secret);
    salt = recordHash.digest((input.format() + input.deleteMarker()).getBytes(UTF_8));
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java has SHA-256.", e);
    }
  }

  /** Returns the line's handle, or null if only the server can tell what the line holds. */
  byte[] handleOf(byte[] line, int from, int to) {
    stub.reset();
    keyHash.update(salt);
    recordHash.update(salt);
    boolean understood = members.reset(line, from, to) && readMembers(line);
    byte[] handle = Arrays.copyOf(keyHash.digest(), HANDLE);
    System.arraycopy(recordHash.digest(), 0, handle, Long.BYTES, HANDLE - Long.BYTES);
    return understood ? handle : null;
  }

  /** Writes the stub of the line that has just been given a handle. */
  void writeStub(OutputStream out) throws IOException {
    out.write('{');
    stub.writeTo(out);
    out.write('}');
  }

  private boolean readMembers(byte[] line) {
    while (members.next()) {
      int length = members.end - members.start;
      int field = fieldOf(line);
      if (field < 0 && !isPlainString(line, members.start, members.nameEnd)) {
        // With an escape in it, this may be the name of a declared field.
        return false;
      }
      if (field >= 0) {
        recordHash.update(line, members.start, length);
        // No line holds a line feed, so it keeps the members apart.
        recordHash.update((byte) '\n');
      }
      boolean inKey = field >= 0 && field < keyFields;
      if (inKey) {
        keyHash.update(line, members.start, length);
      }
      if (inKey || (field < 0 && !isPlainString(line, members.valueStart, members.end))) {
        if (stub.size() > 0) {
          stub.write(',');
        }
        stub.write(line, members.start, length);
      }
    }
    return members.isAtEnd();
  }

  private int fieldOf(byte[] line) {
    for (int field = 0; field < quotedNames.size(); field++) {
      byte[] name = quotedNames.get(field);
      if (Arrays.equals(line, members.start, members.nameEnd, name, 0, name.length)) {
        return field;
      }
    }
    return -1;
  }

  /** Returns whether this is a quoted string of printable ASCII without escapes. */
  private static boolean isPlainString(byte[] line, int from, int to) {
    for (int i = from + 1; i < to - 1; i++) {
      if (line[i] < ' ' || line[i] == '"' || line[i] == '\\') {
        return false;
      }
    }
    return to - from >= 2 && line[from] == '"' && line[to - 1] == '"';
  }
}
