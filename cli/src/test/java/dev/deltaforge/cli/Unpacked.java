package dev.deltaforge.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Searches a store's files, also inside their compressed blocks, Base64 and hexadecimal. */
final class Unpacked {
  private static final Pattern FRAME = Pattern.compile("\\x28\\xB5\\x2F\\xFD");
  private static final Pattern BASE_64 = Pattern.compile("(?:[A-Za-z0-9+/]{4}){10,}+");

  private Unpacked() {}

  static List<Path> filesWith(String secret, Path store) throws IOException {
    String hex = HexFormat.of().formatHex(secret.getBytes(ISO_8859_1));
    List<Path> holders = new ArrayList<>();
    for (Path file : Folders.files(store)) {
      if (formsOf(Files.readAllBytes(file))
          .anyMatch(it -> it.contains(secret) || it.contains(hex))) {
        holders.add(store.relativize(file));
      }
    }
    return holders;
  }

  private static Stream<String> formsOf(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    Stream<byte[]> packed =
        Stream.concat(
            FRAME.matcher(text).results().map(it -> frameAt(bytes, it.start())),
            BASE_64.matcher(text).results().map(it -> Base64.getDecoder().decode(it.group())));
    return Stream.concat(Stream.of(text), packed.map(it -> new String(it, ISO_8859_1)));
  }

  private static byte[] frameAt(byte[] bytes, int start) {
    var out = new ByteArrayOutputStream();
    try (var in =
        new ZstdInputStream(new ByteArrayInputStream(bytes, start, bytes.length - start))) {
      for (int next = in.read(); next >= 0; next = in.read()) {
        out.write(next);
      }
    } catch (IOException afterTheFrame) {
      // Other bytes follow it.
    }
    return out.toByteArray();
  }
}
