package dev.deltaforge.store.io;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The folders of a store, and how things in them are named. Part of the store's format. */
public final class Folders {
  /** The store's description and its logs. */
  public static final String LOGS = "logs";

  /** An empty file beside the logs of a backup, whose time says when that began. */
  public static final String BACKUP_BEGAN = "backup-began";

  /** A folder for each batch that is on its way in, or not yet published. */
  public static final String UPLOADS = "uploads";

  /** Where producers may write files, for a batch to take over. Never cleaned. */
  public static final String INBOX = "inbox";

  /** The kept input: a folder for each draft of a version. */
  public static final String INPUT = "input";

  /** What can be computed again from the kept input: a folder for each draft of a version. */
  public static final String STATE = "state";

  /** The ids of the batches whose log entries are gone. */
  public static final String IDS = "ids";

  /** For repeats, the URLs that recent batches left to fetch again. No log names these files. */
  public static final String REFETCH = "refetch";

  /** A file with the old store's sizes, for the checks after a salvage. */
  public static final String SALVAGED_SIZES = "salvaged-sizes";

  /** Why the latest runs on a server failed. Only notes, but they may quote records. */
  public static final String FAILED_RUNS = "failed-runs";

  /** Starts the name of a file that says the same of the last run without a server. */
  public static final String LAST_FAILURE = "last-failure-";

  /** Which workers run each shard of a small run. Only a hint, which no backup has. */
  public static final String PAIRS = "pairs";

  /** The same, where the workers are in Spark's executors. */
  public static final String EXECUTOR_PAIRS = "pairs-of-executors";

  /** The jars of jobs. Never cleaned. */
  public static final String JOBS = "jobs";

  /** Ends the name of a manifest, which lies under {@link #INPUT} whatever it lists. */
  public static final String MANIFEST = ".manifest";

  /** All folders that hold data, which is all but the logs. */
  public static final List<String> DATA = List.of(INBOX, UPLOADS, INPUT, STATE, IDS, JOBS);

  /** The random part always has 13 digits, so a name such as {@code 2024-old} is not ours. */
  private static final Pattern UNIQUE_NAME = Pattern.compile("([0-9]{1,18})-[12][0-9a-z]{12}");

  private static final int REFETCH_DAYS = 30;

  private Folders() {}

  /** Returns the folders of {@link #REFETCH} that are too old on this day since the epoch. */
  public static List<String> expiredRefetchLists(Storage storage, long today) {
    return storage.list(REFETCH).stream()
        .filter(day -> day.matches("\\d{5}") && Long.parseLong(day) < today - REFETCH_DAYS)
        .map(day -> REFETCH + "/" + day)
        .toList();
  }

  /** Returns whether the loss of this file would cost only a full run. */
  public static boolean isDerived(String path) {
    return path.startsWith(STATE + "/");
  }

  /** Returns a name that nobody else will choose, and that tells clean-up its {@code number}. */
  public static String uniqueName(long number) {
    return number + "-" + Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36);
  }

  /** Returns the number in the unique name that ends {@code path}, or -1 if it is no such name. */
  public static long numberIn(String path) {
    Matcher name = UNIQUE_NAME.matcher(nameOf(path));
    return name.matches() ? Long.parseLong(name.group(1)) : -1;
  }

  /** Returns the random part of the unique name that ends {@code path}. */
  public static String randomPartOf(String path) {
    return path.substring(path.lastIndexOf('-') + 1);
  }

  /** Returns {@code path}, or throws if it could lead out of the store. */
  public static String checkInside(String path) {
    if (path.startsWith("/") || ("/" + path + "/").contains("/../")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "The path %s is outside the store.".formatted(path));
    }
    return path;
  }

  /** Returns the folder that holds {@code path}. The store's own is the empty string. */
  public static String parentOf(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  /** Returns the last part of {@code path}. */
  public static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
