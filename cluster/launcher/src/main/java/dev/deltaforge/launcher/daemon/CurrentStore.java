package dev.deltaforge.launcher.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.process.Probe;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The record in HDFS of which store a cluster serves. A machine's own description cannot say that,
 * since it may have come back on an old disk.
 *
 * <p>Before a server starts, it leaves a <em>claim</em>: an empty folder that is named after its
 * store, and after the number that HDFS gave to that store's logs. Those numbers only grow, so a
 * restored store has a higher one than the store that it replaces. The highest claim is current.
 *
 * <p>Invariant: once a server has started on a store, no store of a lower claim commits anything.
 * The NameNode sees to that, through a quota on their logs, so it holds for a process that sleeps.
 * Nor does a server confirm a read there: its barriers write to {@code logs/served}, which is then
 * deleted, and which the quota keeps from coming back.
 */
public final class CurrentStore {
  private static final String CLAIMS = "/.served-stores";

  /** Is in a claim until its store is known to lack no batch that came during its restore. */
  private static final String UNCHECKED = "/unchecked";

  /** Throws unless a server may start on a store that has replaced the one at {@code old}. */
  interface Check {
    void against(String old) throws IOException, InterruptedException;
  }

  private record Claim(long number, String path) {
    static Claim parse(String name) {
      String[] parts = name.split("-", 2);
      return new Claim(Long.parseLong(parts[0]), "/" + parts[1]);
    }

    String folder() {
      return CLAIMS + "/" + number + "-" + path.substring(1);
    }
  }

  private final Daemon nameNode;

  public CurrentStore(Daemon activeNameNode) {
    nameNode = activeNameNode;
  }

  /** Returns the current store's path in HDFS, if the cluster has ever served one. */
  Optional<String> path() throws IOException {
    return claims().stream().findFirst().map(Claim::path);
  }

  /** Returns the current store's path in HDFS, if there is one and it is not {@code path}. */
  public Optional<String> otherThan(String path) throws IOException {
    return path().filter(it -> !it.equals(path));
  }

  /** Makes the store at {@code path} the current one, or throws if a later one has replaced it. */
  void claim(String path, Check check) throws IOException, InterruptedException {
    long number =
        numberOf(path)
            .orElseThrow(() -> new IOException("the store " + path + " to be copied whole"));
    Claim mine = new Claim(number, path);
    List<Claim> ofThisStore = claims().stream().filter(it -> it.number() == number).toList();
    boolean isNew = ofThisStore.isEmpty();
    for (Claim beforeRename : ofThisStore) {
      isNew |= !beforeRename.equals(mine) && isUnchecked(beforeRename);
    }
    // The claim comes before the listing, so of two at once, at least one sees the other.
    ask("PUT", mine.folder() + (isNew ? UNCHECKED : "") + "?op=MKDIRS");
    for (Claim other : claims()) {
      // The same store, before it was renamed.
      if (other.number() == number && !other.equals(mine)) {
        ask("DELETE", other.folder() + "?op=DELETE&recursive=true");
      }
    }
    List<Claim> claims = claims();
    if (claims.isEmpty() || !claims.get(0).path().equals(path)) {
      throw new IOException(replaced(path, claims.isEmpty() ? "another" : claims.get(0).path()));
    }
    for (Claim earlier : claims) {
      // A new copy may have taken the name of a store that was deleted.
      if (!earlier.path().equals(path)
          && numberOf(earlier.path()).equals(Optional.of(earlier.number()))) {
        ask("PUT", earlier.path() + "/logs?op=SETQUOTA&namespacequota=1");
        ask("DELETE", earlier.path() + "/logs/served?op=DELETE");
      }
    }
    if (isUnchecked(mine)) {
      Optional<String> old = latestBefore(mine, claims);
      if (old.isPresent()) {
        check.against(old.get());
      }
      ask("DELETE", mine.folder() + UNCHECKED + "?op=DELETE");
    }
    // The check opens only a store that follows the fenced one. Any other would refuse all batches.
    if (ask("GET", path + "/follows?op=GETFILESTATUS").isPresent()) {
      throw new IOException(
          """
          %s to take over from a store that this cluster cannot shut. Repeat its `restore` with \
          --take-over, or if that store is gone, with --no-catch-up alone"""
              .formatted(path));
    }
  }

  private boolean isUnchecked(Claim claim) throws IOException {
    return ask("GET", claim.folder() + UNCHECKED + "?op=GETFILESTATUS").isPresent();
  }

  /**
   * Returns where the last store that was served before this one is now. It may have been renamed.
   */
  private Optional<String> latestBefore(Claim mine, List<Claim> claims) throws IOException {
    Map<Long, String> stores = new HashMap<>();
    for (JsonNode entry : ask("GET", "/?op=LISTSTATUS").orElseThrow().findParents("pathSuffix")) {
      String name = entry.path("pathSuffix").asText();
      // Another name might not stand in a URL.
      if (entry.path("type").asText().equals("DIRECTORY") && name.matches("[\\w.-]+")) {
        numberOf("/" + name).ifPresent(number -> stores.put(number, "/" + name));
      }
    }
    for (Claim claim : claims) {
      if (claim.number() < mine.number()
          && stores.containsKey(claim.number())
          && !isUnchecked(claim)) {
        return Optional.of(stores.get(claim.number()));
      }
    }
    return Optional.empty();
  }

  private Optional<Long> numberOf(String store) throws IOException {
    return ask("GET", store + "/logs?op=GETFILESTATUS")
        .map(it -> it.at("/FileStatus/fileId").asLong());
  }

  private static String replaced(String path, String current) {
    return """
        a description that names the cluster's store, which is %s and not %s. Correct \
        cluster.toml on this machine, and start again. To return to the older store, `backup` \
        hdfs://%s%s to a new name, and serve that"""
        .formatted(current, path, Topology.NAME_SERVICE, path);
  }

  /** Returns the claims, the current one first. */
  private List<Claim> claims() throws IOException {
    return ask("GET", CLAIMS + "?op=LISTSTATUS").stream()
        .flatMap(listing -> listing.findValuesAsText("pathSuffix").stream())
        .filter(name -> name.matches("[0-9]{1,18}-.+"))
        .map(Claim::parse)
        .sorted(Comparator.comparingLong(Claim::number).reversed())
        .toList();
  }

  /** Returns nothing if the path is missing. */
  private Optional<JsonNode> ask(String method, String request) throws IOException {
    try {
      return Optional.of(Probe.answer(DeltaForgeServer.hdfs(nameNode, method, request)));
    } catch (IOException e) {
      if (e.getCause() instanceof FileNotFoundException) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
