package dev.deltaforge.launcher.catchup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * A NameNode's disk. All that counts is its newest whole image: the journal has what came after,
 * but keeps too little to bring a very old image up to date.
 */
final class ImageFormat extends DiskFormat {
  private static final String FOLDER = "current/";
  private static final String IMAGE = "fsimage_";

  @Override
  Inventory inspect(Path data) throws IOException {
    String identity = identityIn(data.resolve(FOLDER + "VERSION"));
    Optional<String> image = Optional.empty();
    for (Path file : images(data)) {
      if (!isTorn(file)) {
        image = Optional.of(file.getFileName().toString());
      }
    }
    if (identity.isEmpty() || image.isEmpty()) {
      return Inventory.BLANK;
    }
    String newest = FOLDER + image.get();
    long[] progress = {Long.parseLong(image.get().substring(IMAGE.length()))};
    List<String> head = List.of(newest, newest + ".md5", FOLDER + "seen_txid", FOLDER + "VERSION");
    return new Inventory(identity, 0, progress, head, List.of());
  }

  @Override
  Optional<String> promiseFile() {
    return Optional.empty();
  }

  /** A NameNode does not sync the images that it saves, and tries none but its newest. */
  @Override
  void setAsideWhatIsTorn(Path data) throws IOException {
    requireKnownLayout(data.resolve(FOLDER + "VERSION"));
    for (Path image : images(data)) {
      if (isTorn(image)) {
        TornFiles.moveAway(image);
      }
    }
  }

  private static List<Path> images(Path data) throws IOException {
    return namesIn(data.resolve(FOLDER)).stream()
        .filter(name -> name.matches(IMAGE + "\\d+"))
        .map(data.resolve(FOLDER)::resolve)
        .toList();
  }

  private static boolean isTorn(Path image) throws IOException {
    Path checksum = image.resolveSibling(image.getFileName() + ".md5");
    if (!Files.exists(checksum)) {
      return true;
    }
    try (var in =
        new DigestInputStream(Files.newInputStream(image), MessageDigest.getInstance("MD5"))) {
      in.transferTo(OutputStream.nullOutputStream());
      String actual = HexFormat.of().formatHex(in.getMessageDigest().digest());
      return !Files.readString(checksum, ISO_8859_1).startsWith(actual);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java has MD5.", e);
    }
  }
}
