package dev.deltaforge.cluster.catchup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A NameNode's disk. All that counts is its newest image: the journal has what came after, but
 * keeps too little to bring a very old image up to date.
 */
final class ImageFormat extends DiskFormat {
  private static final String FOLDER = "current/";
  private static final String IMAGE = "fsimage_";

  @Override
  Inventory inspect(Path data) throws IOException {
    String identity = identityIn(data.resolve(FOLDER + "VERSION"));
    Optional<String> image =
        namesIn(data.resolve(FOLDER)).stream()
            .filter(name -> name.matches(IMAGE + "\\d+"))
            .reduce((older, newer) -> newer);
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
}
